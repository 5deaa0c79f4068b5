package com.lumendome.edge.cache.machine.placement;

import com.lumendome.edge.cache.machine.port.CacheLimits;
import com.lumendome.edge.cache.machine.port.ListedShow;
import com.lumendome.edge.cache.machine.show.BaseMirror;
import com.lumendome.edge.cache.machine.show.ShowLoader;
import com.lumendome.edge.cache.machine.show.ShowTable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * Runs the jobs that place shows. When no order is left and the base layers are mirrored, it places
 * the sharp tiles that this edge keeps for the fleet, and then the popular shows. See
 * journal/placement.md and kept-tiles.md.
 */
public final class Placer {
  /** Four segments at real size, which keep the path busy while one is written. */
  private static final double MOST_HELD_BYTES = 64 << 20;

  private static final int MOST_SEGMENTS = 16;

  /** Of the site's link, for what nobody has ordered: 200 Mbps, or a show in 90 minutes. */
  private static final double UNORDERED_SHARE = 0.02;

  private final List<ShowPlacement> running = new ArrayList<>();
  private final Queue<PlacementJob> pass = new ArrayDeque<>();
  private final CacheLimits limits;
  private final ShowTable shows;
  private final ShowLoader.Tools tools;
  private final BaseMirror mirror;
  private final long firstPassAtMs;
  private List<ListedShow> catalogue = List.of();
  private long passAtMs;
  private boolean keeps;
  private double keptRoomBytes;

  public Placer(CacheLimits limits, ShowTable shows, ShowLoader.Tools tools, BaseMirror mirror) {
    this.mirror = mirror;
    this.limits = limits;
    this.shows = shows;
    this.tools = tools;
    firstPassAtMs = tools.time().nowMs() + BaseMirror.FIRST_PASS_MS;
    passAtMs = firstPassAtMs;
  }

  public void start(PlacementJob job) {
    running.add(new ShowPlacement(job, shows, tools, this::takeKeptRoom));
    running.sort(
        Comparator.comparing((ShowPlacement it) -> !it.job.isOrdered())
            .thenComparingLong(it -> it.job.precedence));
  }

  /** Takes the shows on sale, the most watched first. */
  public void useCatalogue(List<ListedShow> latest) {
    if (!Set.copyOf(latest).equals(Set.copyOf(catalogue))) {
      passAtMs = firstPassAtMs;
    }
    catalogue = latest;
  }

  public void tick() {
    running.removeIf(it -> it.job.hasEnded());
    if (!keeps && isKeepingWorthwhile()) {
      passAtMs = firstPassAtMs;
    }
    if (tools.time().nowMs() >= passAtMs) {
      passAtMs = tools.time().nowMs() + BaseMirror.PASS_EVERY_MS;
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
    return mirror.isDone() && tools.disk().takesBackfill() && tools.fetcher().hasTimeToSpare();
  }

  private boolean hasRoom() {
    return running.stream().mapToDouble(ShowPlacement::heldBytes).sum() < MOST_HELD_BYTES
        && running.stream().mapToInt(ShowPlacement::underWay).sum() < MOST_SEGMENTS;
  }

  private void planPass() {
    pass.clear();
    double bytesPerSecond = UNORDERED_SHARE * limits.linkBytesPerSecond();
    BiConsumer<ListedShow, PlacementJob.Kind> add =
        (it, kind) -> pass.add(new PlacementJob(it.show(), kind, 0, bytesPerSecond, _ -> {}));
    keeps = isKeepingWorthwhile();
    keptRoomBytes = BaseMirror.DISK_SHARE * tools.disk().unpinnedBytes();
    if (keeps) {
      catalogue.forEach(it -> add.accept(it, PlacementJob.Kind.KEPT));
    }
    catalogue.stream()
        .filter(ListedShow::popular)
        .forEach(it -> add.accept(it, PlacementJob.Kind.POPULAR));
  }

  /** Behind wide origins nobody would ask for kept tiles, and a bucket would bill for them all. */
  private boolean isKeepingWorthwhile() {
    return tools.remotes().owners.hasRegions()
        && (Double.isFinite(tools.remotes().statedBytesPerSecond()) || tools.remotes().areNarrow());
  }

  /** As in the mirror, the first show that does not fit ends the pass. */
  private boolean takeKeptRoom(double bytes) {
    keptRoomBytes -= bytes;
    if (keptRoomBytes < 0) {
      pass.removeIf(it -> it.kind == PlacementJob.Kind.KEPT);
    }
    return keptRoomBytes >= 0;
  }
}
