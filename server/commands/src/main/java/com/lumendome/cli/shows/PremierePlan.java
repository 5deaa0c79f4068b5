package com.lumendome.cli.shows;

import static java.lang.String.format;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.SiteSpec;
import com.lumendome.edge.site.link.LinkBudget;
import com.lumendome.media.Bitrates;
import com.lumendome.routing.FleetMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What a premiere needs of a fleet, by arithmetic on its map. Rates are before the byte scale.
 *
 * @param places for newcomers, at all sites
 * @param edgesNeeded of the usual size, for a fleet that has only this audience
 * @param originsBytes what the origins send to warm the fleet
 * @param warmSeconds the least time for that, on idle links
 * @param shortfalls empty if the premiere fits
 */
record PremierePlan(
    int viewers,
    long places,
    double linkMbps,
    double linkMbpsNeeded,
    int edges,
    int edgesNeeded,
    Loss lostSite,
    @Nullable Loss lostRegion,
    long originsBytes,
    long warmSeconds,
    String warmLimit,
    long viewersBytes,
    List<String> shortfalls) {

  /** What four cores serve. */
  private static final int VIEWERS_AN_EDGE = 2_000;

  /** The largest site or region, and how many viewers the rest admit with their reserve. */
  record Loss(String of, long places) {
    /** Null if it is the only one. */
    static @Nullable Loss ofLargest(List<SiteSpec> sites, Function<SiteSpec, String> name) {
      Map<String, Long> sizes =
          sites.stream()
              .collect(Collectors.groupingBy(name, Collectors.summingLong(SiteSpec::viewers)));
      Map.Entry<String, Long> largest =
          sizes.entrySet().stream()
              .max(Map.Entry.<String, Long>comparingByValue().thenComparing(Map.Entry::getKey))
              .orElseThrow();
      long rest = sites.stream().mapToLong(SiteSpec::viewers).sum() - largest.getValue();
      return rest == 0
          ? null
          : new Loss(largest.getKey(), Math.round(rest * (1 + SiteSpec.FAILOVER_RESERVE)));
    }
  }

  /** {@code show} has the show's rates as it is stored, at the cluster's byte scale. */
  static PremierePlan of(ClusterFile cluster, Bitrates show, int seconds, int viewers) {
    List<SiteSpec> sites = cluster.wholeSites();
    FleetMap fleet = FleetMap.of(cluster);
    long places = sites.stream().mapToLong(SiteSpec::viewers).sum();
    double linkMbps = sites.stream().mapToDouble(SiteSpec::linkMbps).sum();
    long showBytes = Math.round(show.segmentBytes() * seconds);
    Loss lostSite = Loss.ofLargest(sites, SiteSpec::id);
    Loss lostRegion = Loss.ofLargest(sites, it -> fleet.regionOf(it.machines().ids().getFirst()));

    List<String> shortfalls = new ArrayList<>();
    if (viewers > places) {
      shortfalls.add(format("the sites have places for only %,d viewers", places));
    } else if (lostSite == null) {
      shortfalls.add("there is only one site, so its viewers have nowhere to go if it fails");
    } else if (viewers > lostSite.places) {
      shortfalls.add(
          format(
              "without %s, the other sites have places for only %,d",
              lostSite.of, lostSite.places));
    }
    List<String> small =
        cluster.sites().stream()
            .filter(edge -> ((long) edge.cacheDiskMb() << 20) < showBytes)
            .map(SiteSpec::id)
            .toList();
    if (!small.isEmpty()) {
      shortfalls.add(
          format(
              "%d of the edges, such as %s, need a cache_disk_mb of %,d or more to be warmed",
              small.size(), small.getFirst(), Math.ceilDiv(showBytes, 1 << 20)));
    }

    SiteSpec slowest =
        sites.stream().min(Comparator.comparingDouble(PremierePlan::fillMbps)).orElseThrow();
    double originsMbps = cluster.origins().stream().mapToDouble(it -> it.linkMbps()).sum();
    double bytesAMbps = 1e6 / 8 * cluster.settings().byteScale() * LinkBudget.PAYLOAD_SHARE;
    double needed = viewers * SiteSpec.MBPS_A_VIEWER;
    return new PremierePlan(
        viewers,
        places,
        linkMbps,
        needed,
        cluster.sites().size(),
        Math.ceilDiv(viewers, VIEWERS_AN_EDGE),
        lostSite == null ? new Loss(sites.getFirst().id(), 0) : lostSite,
        lostRegion,
        showBytes,
        (long) Math.ceil(showBytes / (Math.min(originsMbps, fillMbps(slowest)) * bytesAMbps)),
        originsMbps < fillMbps(slowest) ? "the origins' links" : "the link of " + slowest.id(),
        Math.round(Math.min(needed, linkMbps) * bytesAMbps * seconds),
        shortfalls);
  }

  private static double fillMbps(SiteSpec site) {
    return site.place().fillMbps().orElse(site.linkMbps());
  }

  String describe() {
    List<String> lines = new ArrayList<>();
    lines.add(format("Places:   %,d viewers, and the sites have %,d places.", viewers, places));
    lines.add(
        format(
            "Links:    they need %,.0f Mbps, and the sites have %,.0f. That sends them %s.",
            linkMbpsNeeded, linkMbps, size(viewersBytes)));
    lines.add(
        format(
            "Machines: they need %d of four cores and 10 Gbps, and the fleet has %d edges.",
            edgesNeeded, edges));
    lines.add(format("Failure:  without the site %s, %,d fit.", lostSite.of, lostSite.places));
    if (lostRegion != null) {
      lines.add(
          format(
              "          Without the region %s, %,d fit. More get little beyond the base layer.",
              lostRegion.of, lostRegion.places));
    }
    lines.add(format("Origins:  they send the show about once, which is %s.", size(originsBytes)));
    lines.add(format("Warming:  it takes at least %s, for %s.", duration(warmSeconds), warmLimit));
    lines.add(shortfalls.isEmpty() ? "The premiere fits." : "The premiere does not fit yet.");
    return String.join("\n", lines);
  }

  private static String size(long bytes) {
    return bytes < 1e9 ? format("%,.1f MB", bytes / 1e6) : format("%,.1f GB", bytes / 1e9);
  }

  private static String duration(long seconds) {
    return seconds < 120 ? seconds + " s" : format("%,d min", Math.ceilDiv(seconds, 60));
  }
}
