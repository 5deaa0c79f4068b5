package com.lumendome.lab.sim;

import com.lumendome.edge.site.Shards;

/**
 * What an edge's work costs, in microseconds of one core.
 *
 * @param acceptUs taking a TCP connection and closing it again
 * @param handshakeUs TLS, the upgrade and the ticket's signature, besides that
 * @param messageUs reading a viewer's socket, which as a rule holds one message
 * @param burstUs writing one burst, besides its bytes
 * @param byteUs encrypting and sending one byte
 * @param viewerTickUs one viewer's part in the clearings of a long tick
 * @param compileUs what the compiler of an edge with one core has left to do when the first viewer
 *     comes. With more cores it has done more in its rehearsals
 */
public record CpuCosts(
    double acceptUs,
    double handshakeUs,
    double messageUs,
    double burstUs,
    double byteUs,
    double viewerTickUs,
    double compileUs) {
  /** From the threads of real edges of one and two cores; see journal/simulated-cpu.md. */
  static final CpuCosts MEASURED = new CpuCosts(100, 1_200, 35, 45, 0.0005, 4, 12_000_000);

  /** From edges of 12 and 14 cores, on which a message costs less and a byte more. */
  static final CpuCosts SHARDED = new CpuCosts(100, 1_200, 20, 25, 0.00125, 4.5, 12_000_000);

  /** A CPU that can write so many megabits a second, and does everything else at once. */
  static CpuCosts writing(double mbps) {
    return new CpuCosts(0, 0, 0, 0, 8 / mbps, 0, 0);
  }

  static CpuCosts ofEdge(int viewers, int cores) {
    return Shards.suit(viewers) && cores > 1 ? SHARDED : MEASURED;
  }

  CpuCosts times(double factor) {
    return new CpuCosts(
        acceptUs * factor,
        handshakeUs * factor,
        messageUs * factor,
        burstUs * factor,
        byteUs * factor,
        viewerTickUs * factor,
        compileUs);
  }
}
