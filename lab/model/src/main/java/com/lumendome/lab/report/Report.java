package com.lumendome.lab.report;

import com.lumendome.check.Tally;
import com.lumendome.check.Verdict;
import com.lumendome.lab.scenario.MachineSpread;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.media.Lens;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/**
 * A run's {@code report.json}, as docs/reference/measures.md describes it. What was not measured is
 * null.
 *
 * @param overload viewers admitted as a last resort, over all sites
 * @param promises null if the run kept no record
 */
public record Report(
    String mode,
    String policy,
    String network,
    double byteScale,
    int viewers,
    String scenario,
    long seed,
    double durationS,
    double linkScale,
    double slowdown,
    Lens headset,
    @Nullable Quality quality,
    @Nullable Quality slowLinkQuality,
    @Nullable Percentiles saleMs,
    SiteTally.@Nullable Ready readyMs,
    SiteTally.@Nullable Regrant regrantMs,
    SiteTally.@Nullable RegrantParts regrantPartsMs,
    @Nullable Long overload,
    Map<String, Site> sites,
    @Nullable OriginLoad origins,
    FailoverTimes failover,
    SteeringTally.Figures steering,
    Map<String, ShowingTally.Figures> showings,
    TraceTally.@Nullable Figures traces,
    @Nullable Map<String, Tally> promises,
    List<Share> distribution,
    List<Timeline.Point> timeline) {

  /** One site's figures, and those of the viewers whose home it is. */
  public record Site(
      @Nullable Quality quality,
      ViewTally.@Nullable Seconds guestQuality,
      @Nullable Integer peakViewers,
      @Nullable Double sentGbps,
      @Nullable Double fillGbps,
      @Nullable Double cpuCores,
      @Nullable Double peakRssMb,
      @Nullable Percentiles clearingMs,
      SiteTally.@Nullable Regrant regrantMs,
      @Nullable Percentiles regrantInSiteMs,
      @Nullable Long overload,
      @Nullable WireLoad wire) {}

  /** This percentage of the viewer-seconds scored {@code db} or less. */
  public record Share(double percent, double db) {}

  /** Takes a null verdict if the run was not checked. */
  public static Report of(RunFacts facts, Scores scores, @Nullable Verdict verdict) {
    Scenario scenario = facts.scenario();
    Map<String, Site> sites = new LinkedHashMap<>();
    for (Scenario.Site site : MachineSpread.wholeSites(scenario)) {
      RunFacts.Site own = RunFacts.Site.UNKNOWN;
      SiteTally viewers = new SiteTally();
      for (String machine : site.machines().ids()) {
        own = own.beside(facts.sites().getOrDefault(machine, RunFacts.Site.UNKNOWN));
        viewers.add(scores.site(machine));
      }
      sites.put(site.id(), site(own, viewers));
    }
    SiteTally all = scores.allSites();
    return new Report(
        facts.mode(),
        facts.policy(),
        facts.network(),
        scenario.byteScale(),
        scenario.viewers().size(),
        scenario.name(),
        scenario.seed(),
        scenario.durationUs() / 1e6,
        facts.linkScale(),
        facts.slowdown(),
        scenario.headset().lens(),
        all.quality().quality(),
        all.slowLinkQuality().quality(),
        scores.sales(),
        all.ready(),
        all.regrant(),
        all.regrantParts(),
        sites.values().stream()
            .map(Site::overload)
            .filter(Objects::nonNull)
            .reduce(Long::sum)
            .orElse(null),
        sites,
        facts.origins(),
        FailoverTimes.of(scores, facts.faults()),
        scores.steering().figures(),
        scores.showings(),
        scores.traces().figures(),
        verdict == null ? null : verdict.promises(),
        distribution(all.quality().view()),
        scores.timeline().points());
  }

  public void write(Path runFolder) throws IOException {
    String json = ReportJson.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(this);
    Files.writeString(Files.createDirectories(runFolder).resolve("report.json"), json + "\n");
  }

  /** The main figures, as lines for a terminal. The verdict has a summary of its own. */
  public String summary() {
    return new Summary(this).text();
  }

  private static Site site(RunFacts.Site own, SiteTally viewers) {
    return new Site(
        viewers.quality().quality(),
        viewers.guestSeconds().ofSeconds(),
        own.peakViewers(),
        own.sentGbps(),
        own.fillGbps(),
        own.cpuCores(),
        own.peakRssMb(),
        own.clearingMs(),
        viewers.regrant(),
        own.regrantInSiteMs(),
        own.overload(),
        own.wire());
  }

  private static List<Share> distribution(ViewTally view) {
    if (view.seconds() == 0) {
      return List.of();
    }
    return DoubleStream.concat(
            DoubleStream.of(0.1, 0.2, 0.5), DoubleStream.iterate(1, p -> p <= 100, p -> p + 1))
        .mapToObj(percent -> new Share(percent, view.secondAt(percent)))
        .toList();
  }
}
