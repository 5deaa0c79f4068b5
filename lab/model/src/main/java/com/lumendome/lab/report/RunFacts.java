package com.lumendome.lab.report;

import com.lumendome.lab.scenario.Fault;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.media.Decimals;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What the runner or the simulator knows of a run, and its viewers do not.
 *
 * @param mode {@code run} or {@code simulate}
 * @param slowdown how many seconds each of a real run's seconds took
 * @param faults as they happened, with the times at which they took effect
 * @param sites by id; a site may be missing
 * @param origins null if they were not measured
 */
public record RunFacts(
    Scenario scenario,
    String mode,
    String policy,
    String network,
    double linkScale,
    double slowdown,
    List<Fault> faults,
    Map<String, Site> sites,
    @Nullable OriginLoad origins) {

  /**
   * One site's own figures, each null if it was not measured.
   *
   * @param sentGbps the mean rate on the wire, over the whole run
   * @param fillGbps the same of shows, from the origins and to and from other sites
   * @param overload how many viewers it admitted as a last resort, past its limit
   */
  public record Site(
      @Nullable Integer peakViewers,
      @Nullable Double sentGbps,
      @Nullable Double fillGbps,
      @Nullable Double cpuCores,
      @Nullable Double peakRssMb,
      @Nullable Percentiles clearingMs,
      @Nullable Percentiles regrantInSiteMs,
      @Nullable Long overload,
      @Nullable WireLoad wire) {
    static final Site UNKNOWN = new Site(null, null, null, null, null, null, null, null, null);

    /** With another machine of the site: amounts add up, and of two times the longer counts. */
    Site beside(Site other) {
      return new Site(
          both(peakViewers, other.peakViewers, Integer::sum),
          both(sentGbps, other.sentGbps, (a, b) -> Decimals.rounded(a + b, 6)),
          both(fillGbps, other.fillGbps, (a, b) -> Decimals.rounded(a + b, 6)),
          both(cpuCores, other.cpuCores, (a, b) -> Decimals.rounded(a + b, 2)),
          both(peakRssMb, other.peakRssMb, Double::sum),
          both(clearingMs, other.clearingMs, Percentiles::orLonger),
          both(regrantInSiteMs, other.regrantInSiteMs, Percentiles::orLonger),
          both(overload, other.overload, Long::sum),
          both(wire, other.wire, (shared, _) -> shared));
    }

    private static <T> @Nullable T both(
        @Nullable T one, @Nullable T other, BinaryOperator<T> merge) {
      return one == null ? other : other == null ? one : merge.apply(one, other);
    }
  }
}
