package com.lumendome.lab.report;

import com.lumendome.lab.scenario.Fault;
import com.lumendome.lab.scenario.Scenario;
import java.util.List;
import java.util.Map;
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
  }
}
