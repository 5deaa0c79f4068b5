package com.lumendome.player.connection;

import static com.lumendome.media.Numbers.clamp;

import com.lumendome.protocol.LinkReport;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Measures the viewer's own link. A burst leaves its site in one write, so the time from its beat
 * to its last piece is the time that the link needed for it. With TLS the beat comes only with its
 * whole record, so that time is for the bytes after the first record.
 */
public final class LinkMeter {
  private static final int BURSTS = 8;

  /** A burst that arrives in no measurable time shows this much: 2 Gbps. */
  private static final double MAX_BYTES_PER_SECOND = 250e6;

  /** Less than two packets say nothing of a rate. */
  private static final int LEAST_TIMED_BYTES = 3_000;

  /** With no burst long enough to time for this long, the link may be faster than it was. */
  private static final long PROBE_US = 1_000_000;

  /** A segment comes in one go, so the load is averaged over a few. */
  private static final double LOAD_MEMORY_US = 3e6;

  private Rates reported = new Rates();
  private final Rates timed = new Rates();
  private long roundTripUs;
  private long sampledAtUs;
  private double recentBytes;
  private double loadBytesPerSecond;
  private long loadAtUs = Long.MIN_VALUE / 2;

  /** What one connection has brought since its last beat. */
  static final class Burst {
    private final long atUs;
    private long bytes;

    Burst(long atUs) {
      this.atUs = atUs;
    }
  }

  /** The rates of the last few bursts. */
  private static final class Rates {
    private final List<Burst> bursts = new ArrayList<>();
    private final double[] rates = new double[BURSTS];
    private final double[] sorted = new double[BURSTS];

    /** The upper quartile: others' bursts stretch many samples, and a busy reader shrinks few. */
    private int bytesPerSecond;

    void put(Burst burst, double rate) {
      if (bursts.lastIndexOf(burst) < 0) {
        bursts.add(burst);
      }
      if (bursts.size() > BURSTS) {
        bursts.remove(0);
        System.arraycopy(rates, 1, rates, 0, BURSTS - 1);
      }
      rates[bursts.lastIndexOf(burst)] = Math.min(rate, MAX_BYTES_PER_SECOND);
      int count = bursts.size();
      System.arraycopy(rates, 0, sorted, 0, count);
      Arrays.sort(sorted, 0, count);
      bytesPerSecond = (int) sorted[count * 3 / 4 - (count == BURSTS ? 1 : 0)];
    }
  }

  /** Any message after the beat; only media makes a burst long enough to time. */
  public void message(Burst burst, int bytes, boolean media, int recordBytes, long nowUs) {
    burst.bytes += bytes;
    recentBytes += bytes;
    if (!media) {
      return;
    }
    long timedBytes = burst.bytes - recordBytes;
    boolean everTimed = !timed.bursts.isEmpty();
    if (recordBytes == 0 || timedBytes >= LEAST_TIMED_BYTES) {
      double rate = timedBytes * 1e6 / Math.max(1, nowUs - burst.atUs);
      reported = everTimed ? reported : new Rates();
      timed.put(burst, rate);
      sample(burst, rate, nowUs);
    } else if (!everTimed) {
      // Too high a figure brings longer bursts, which correct it.
      sample(burst, MAX_BYTES_PER_SECOND, nowUs);
    } else if (nowUs - sampledAtUs >= PROBE_US) {
      sample(burst, 2.0 * bytesPerSecond(), nowUs);
    }
  }

  /** Follows a fall at once and a rise slowly, since most rises are passing queues. */
  public void roundTrip(long sampleUs) {
    long boundedUs = clamp(sampleUs, 1, LinkReport.MAX_ROUND_TRIP_MS * 1_000L);
    boolean rises = roundTripUs > 0 && boundedUs > roundTripUs;
    roundTripUs = rises ? roundTripUs + (boundedUs - roundTripUs) / 32 : boundedUs;
  }

  public long roundTripUs() {
    return roundTripUs;
  }

  /** How long the link needs for a second of what it has lately carried. It is 0 if unknown. */
  public long sendingUs(long nowUs) {
    double kept = Math.exp((loadAtUs - nowUs) / LOAD_MEMORY_US);
    loadBytesPerSecond = kept * loadBytesPerSecond + recentBytes * 1e6 / LOAD_MEMORY_US;
    loadAtUs = nowUs;
    recentBytes = 0;
    return bytesPerSecond() == 0
        ? 0
        : (long) (1e6 * Math.min(1, loadBytesPerSecond / bytesPerSecond()));
  }

  /** What the site is told, which may be a guess. It is 0 until a burst has come. */
  public int bytesPerSecond() {
    return reported.bytesPerSecond;
  }

  /** What the link has shown, with no guess in it. It is 0 until a burst has been timed. */
  int timedBytesPerSecond() {
    return timed.bytesPerSecond;
  }

  public LinkReport report(long receivedBytes) {
    return new LinkReport(bytesPerSecond(), (int) (roundTripUs / 1_000), receivedBytes);
  }

  private void sample(Burst burst, double rate, long nowUs) {
    sampledAtUs = nowUs;
    reported.put(burst, rate);
  }
}
