package com.lumendome.edge.server;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.EdgeMemory;
import com.lumendome.config.SiteSpec;
import com.lumendome.edge.cache.machine.port.CacheLimits;
import com.lumendome.edge.cache.machine.port.FeedingFleet;
import com.lumendome.edge.site.Shards;
import com.lumendome.edge.site.SiteConfig;
import com.lumendome.routing.FleetMap;
import com.lumendome.seats.SeatMap;
import java.security.SecureRandom;
import java.util.LinkedHashMap;
import java.util.Map;

/** What the cluster file means for one site's edge. */
record SitePlan(ClusterFile cluster, String id) {
  /** What one thread encrypts and sends with about half its time to spare. */
  private static final double MBPS_A_THREAD = 2_500;

  /**
   * A handshake takes about 1 ms whatever the tiles weigh, so a full site joins in half a second.
   */
  private static final double VIEWERS_A_THREAD = 500;

  /**
   * Of the cores, for the site's thread and the collector. Else they would hold up a shard's step.
   */
  private static final double UNSERVING_SHARE = 0.11;

  SiteSpec spec() {
    return cluster.site(id);
  }

  /** Each call makes a new incarnation. */
  SiteConfig config() {
    return new SiteConfig(
        id,
        new SecureRandom().nextLong(),
        linkBytesPerSecond(),
        cluster.bitratesAt(id),
        spec().viewers(),
        neighborUrls(),
        SeatMap.of(cluster),
        cluster.openTraceIds());
  }

  CacheLimits cacheLimits() {
    EdgeMemory memory = EdgeMemory.ofThisProcess(cluster, id);
    return new CacheLimits(
        (long) memory.cacheMb() << 20,
        (long) memory.indexMb() << 20,
        (long) spec().cacheDiskMb() << 20,
        spec().viewers(),
        linkBytesPerSecond());
  }

  /** That serve viewers. As many again take handshakes. */
  int threads() {
    double forBytes = cluster.linkMbpsAt(id) / MBPS_A_THREAD;
    double wanted = Math.ceil(Math.max(forBytes, spec().viewers() / VIEWERS_A_THREAD));
    int cores = Runtime.getRuntime().availableProcessors();
    return Math.clamp((long) wanted, 1, cores - (int) Math.round(cores * UNSERVING_SHARE));
  }

  int shards() {
    return Shards.suit(spec().viewers()) ? threads() : 1;
  }

  /** Where viewers reach each neighbor, by site id. */
  Map<String, String> neighborUrls() {
    Map<String, String> urls = new LinkedHashMap<>();
    spec().neighbors().forEach(site -> urls.put(site, url(site)));
    return urls;
  }

  FeedingFleet feedingFleet() {
    return FeedingFleet.of(
        id, FleetMap.of(cluster), edge -> cluster.site(edge).linkMbps(), cluster.byteScaleAt(id));
  }

  SiteSurroundings surroundings() {
    return new SiteSurroundings(
        id, FleetMap.of(cluster), this::url, cluster.settings().steering(), spec().maxGuests());
  }

  private String url(String edge) {
    return cluster.viewerUrl(cluster.site(edge));
  }

  private double linkBytesPerSecond() {
    return cluster.linkMbpsAt(id) * 1e6 / 8;
  }
}
