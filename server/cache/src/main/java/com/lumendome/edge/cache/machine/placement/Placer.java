package com.lumendome.edge.cache.machine.placement;

import com.lumendome.edge.cache.machine.disk.DiskLedger;
import com.lumendome.edge.cache.machine.port.CacheLimits;
import com.lumendome.edge.cache.machine.show.ShowLoader;
import com.lumendome.edge.cache.machine.show.ShowTable;
import com.lumendome.media.Digest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;

/**
 * Runs the jobs that place shows. When no order is left, it goes through the catalogue: first the
 * base layers that this edge owns for its region, and then the popular shows, whole. See
 * journal/placement.md.
 */
public final class Placer {
  /** Four segments at real size, which keep the path busy while one is written. */
  private static final double MOST_HELD_BYTES = 64 << 20;

  private static final int MOST_SEGMENTS = 16;

  /** A site that has just started is taking its viewers back. */
  static final long FIRST_PASS_MS = 60_000;

  /** A pass mends what was evicted or has failed since the last. */
  static final long PASS_EVERY_MS = 3_600_000;

  /** Of the site's link, for what nobody has ordered: 200 Mbps, or a show in 90 minutes. */
  private static final double UNORDERED_SHARE = 0.02;

  /** Of the disk. Base layers that are being watched need the rest of their share. */
  private static final double OWNED_BASES_SHARE = DiskLedger.BASE_SHARE / 2;

  /** A show of the catalogue. */
  public record Listed(Digest show, double baseBytes, boolean popular) {}

  private final List<ShowPlacement> running = new ArrayList<>();
  private final Queue<PlacementJob> pass = new ArrayDeque<>();
  private final CacheLimits limits;
  private final ShowTable shows;
  private final ShowLoader.Tools tools;
  private final long firstPassAtMs;
  private List<Listed> catalogue = List.of();
  private long passAtMs;

  public Placer(CacheLimits limits, ShowTable shows, ShowLoader.Tools tools) {
    this.limits = limits;
    this.shows = shows;
    this.tools = tools;
    firstPassAtMs = tools.time().nowMs() + FIRST_PASS_MS;
    passAtMs = firstPassAtMs;
  }

  public void start(PlacementJob job) {
    running.add(new ShowPlacement(job, shows, tools));
    running.sort(
        Comparator.comparing((ShowPlacement it) -> !it.job.isOrdered())
            .thenComparingLong(it -> it.job.precedence));
  }

  /** Takes the shows on sale, the most watched first. */
  public void useCatalogue(List<Listed> latest) {
    if (!latest.equals(catalogue)) {
      catalogue = latest;
      passAtMs = firstPassAtMs;
    }
  }

  public void tick() {
    running.removeIf(it -> it.job.hasEnded());
    if (tools.time().nowMs() >= passAtMs) {
      passAtMs = tools.time().nowMs() + PASS_EVERY_MS;
      planPass();
    }
    if (running.isEmpty() && !pass.isEmpty() && hasTimeToSpare()) {
      start(pass.remove());
    }
    for (ShowPlacement placement : running) {
      boolean goesOn = placement.job.isOrdered() || hasTimeToSpare();
      while (goesOn && hasRoom()) {
        goesOn = placement.step();
      }
    }
  }

  private boolean hasTimeToSpare() {
    return tools.disk().takesBackfill() && tools.fetcher().hasTimeToSpare();
  }

  private boolean hasRoom() {
    return running.stream().mapToDouble(ShowPlacement::heldBytes).sum() < MOST_HELD_BYTES
        && running.stream().mapToInt(ShowPlacement::underWay).sum() < MOST_SEGMENTS;
  }

  private void planPass() {
    pass.clear();
    double bytesPerSecond = UNORDERED_SHARE * limits.linkBytesPerSecond();
    double roomBytes = OWNED_BASES_SHARE * tools.disk().unpinnedBytes();
    for (Listed listed : catalogue) {
      roomBytes -= listed.baseBytes * tools.remotes().owners.shareOfRegion();
      if (roomBytes >= 0) {
        pass.add(
            new PlacementJob(
                listed.show, PlacementJob.Kind.OWNED_BASES, 0, bytesPerSecond, _ -> {}));
      }
    }
    catalogue.stream()
        .filter(Listed::popular)
        .forEach(
            it ->
                pass.add(
                    new PlacementJob(
                        it.show, PlacementJob.Kind.POPULAR, 0, bytesPerSecond, _ -> {})));
  }
}
