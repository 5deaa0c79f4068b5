package com.lumendome.lab.scenario;

import com.lumendome.config.SiteSpec;
import com.lumendome.node.NodeLauncher;

/**
 * The limits of one site's cache: the scenario's, or else its cluster's or the usual ones at its
 * byte scale.
 */
public record CacheSizes(int memoryMb, int diskMb) {
  /** Indexes do not shrink with the byte scale, so a cache cannot shrink without end either. */
  private static final int LEAST_MB = 64;

  public static CacheSizes of(Scenario scenario, Scenario.Site site) {
    Scenario.Cache cache = scenario.backend().cache();
    double byteScale = scenario.byteScaleOf(site);
    int memoryMb = scaledMb(SiteSpec.DEFAULT_CACHE_MEMORY_MB, byteScale);
    if (site.deployed().isPresent()) {
      SiteSpec spec = site.deployed().get();
      return new CacheSizes(
          cache.memoryMb().orElse(scaledMb(spec.cacheMemoryMb(), byteScale)),
          cache.diskMb().orElse((int) (spec.cacheDiskMb() * byteScale)));
    }
    // A thin link gets a small cache, and with it a small JVM, so that many fit on a machine.
    if (scenario.scaledMbps(site) <= NodeLauncher.SMALL_LINK_MBPS) {
      memoryMb = Math.min(memoryMb, NodeLauncher.SMALL_CACHE_MB);
    }
    return new CacheSizes(
        cache.memoryMb().orElse(memoryMb),
        cache.diskMb().orElse(scaledMb(SiteSpec.DEFAULT_CACHE_DISK_MB, byteScale)));
  }

  private static int scaledMb(int megabytes, double byteScale) {
    return Math.max(LEAST_MB, (int) (megabytes * byteScale));
  }
}
