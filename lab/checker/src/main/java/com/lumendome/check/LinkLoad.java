package com.lumendome.check;

import static com.lumendome.check.Promise.LINK_CAPACITY;

import com.lumendome.check.record.Incarnation;
import com.lumendome.check.record.Run;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Adds up the rates that are promised on one link, and holds them to what it can carry. */
final class LinkLoad {
  /**
   * A full Ethernet frame takes 1,538 bytes of the wire for 1,448 of TCP payload, and a full TLS
   * 1.3 record 16,406 of those for 16,384: 94.0% in all.
   */
  private static final double PAYLOAD_SHARE = 1448.0 / 1538 * 16_384 / 16_406;

  /** Absorbs rounding in the running sum. */
  private static final double TOLERANCE = 1e-9;

  private final TreeMap<Long, Double> stepsMbps = new TreeMap<>();

  void add(long fromUs, long untilUs, long bytes) {
    double mbps = 8.0 * bytes / (untilUs - fromUs);
    stepsMbps.merge(fromUs, mbps, Double::sum);
    stepsMbps.merge(untilUs, -mbps, Double::sum);
  }

  static double capacityMbps(Run.Site site, double byteScale) {
    return site.linkMbps() * byteScale * PAYLOAD_SHARE;
  }

  static boolean exceeds(double mbps, double capacityMbps) {
    return mbps > capacityMbps * (1 + TOLERANCE);
  }

  static boolean isInUse(double mbps, double capacityMbps) {
    return mbps > capacityMbps * TOLERANCE;
  }

  /** The sum, from each time at which it changes. */
  SortedMap<Long, Double> ratesMbps() {
    TreeMap<Long, Double> rates = new TreeMap<>();
    double mbps = 0;
    for (Map.Entry<Long, Double> step : stepsMbps.entrySet()) {
      mbps += step.getValue();
      rates.put(step.getKey(), mbps);
    }
    return rates;
  }

  /** Judges each stretch of time in which the sum is constant. */
  void judge(Incarnation site, double byteScale, Findings findings) {
    double capacityMbps = capacityMbps(site.site(), byteScale);
    for (Map.Entry<Long, Double> step : ratesMbps().entrySet()) {
      double mbps = step.getValue();
      if (exceeds(mbps, capacityMbps)) {
        findings.broken(
            LINK_CAPACITY,
            String.format(
                Locale.ROOT,
                "%s had promised %.3f Mbps at %d, on a link that carries %.3f",
                site,
                mbps,
                step.getKey(),
                capacityMbps));
      } else if (isInUse(mbps, capacityMbps)) {
        findings.kept(LINK_CAPACITY);
      }
    }
  }
}
