package com.lumendome.edge.server.shows;

import com.lumendome.edge.cache.machine.disk.DiskLedger;
import com.lumendome.edge.cache.machine.disk.Pin;
import com.lumendome.edge.server.shows.WarmedShows.Warmed;
import com.lumendome.media.Digest;
import com.lumendome.node.placement.WarmOrder;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Which shows a site keeps whole at one moment. It follows from the standing orders and from what
 * was warmed, so a restart comes to the same plan. An order to replace goes before all that is
 * older. Then come the shows that are warm, in the disk's own order of eviction, and then the
 * others by when they are wanted.
 */
final class WarmPlan {
  /**
   * A show that is ordered, or was warmed.
   *
   * @param bytes what it takes if it is kept
   * @param worthMs by its warming and its viewings, as the disk reckons it
   * @param orders those that stand
   */
  record Claim(
      String show,
      String title,
      long bytes,
      boolean isWhole,
      double worthMs,
      List<WarmOrder> orders,
      @Nullable Warmed warmed) {
    Optional<WarmOrder> latest() {
      return orders.stream().max(Comparator.comparingLong(WarmOrder::sinceMs));
    }

    long byMs() {
      return orders.stream().mapToLong(WarmOrder::byMs).min().orElse(Long.MAX_VALUE);
    }

    /** Whether each of its orders was carried out once, whatever is left of that. */
    boolean wasFulfilled() {
      return warmed != null && orders.stream().allMatch(warmed::fulfils);
    }

    boolean needsWork() {
      return !orders.isEmpty() && !(isWhole && wasFulfilled());
    }

    private long replacesBeforeMs() {
      return orders.stream()
          .filter(WarmOrder::replace)
          .mapToLong(WarmOrder::sinceMs)
          .max()
          .orElse(NEVER);
    }

    /** Since when it has had a right to its room. */
    private long sinceMs(long nowMs) {
      return Math.max(replacesBeforeMs(), warmSinceMs(nowMs));
    }

    private long warmSinceMs(long nowMs) {
      return warmed != null
              && (nowMs - WarmOrder.RECENT.toMillis() < warmed.at().toEpochMilli()
                  || orders.stream().anyMatch(warmed::fulfils))
          ? warmed.sinceMs()
          : NEVER;
    }
  }

  private static final long NEVER = Long.MIN_VALUE;

  private final List<Claim> kept = new ArrayList<>();
  private final List<Claim> leftOut = new ArrayList<>();
  private final long diskBytes;
  private final long lastReplacementMs;

  WarmPlan(Collection<Claim> claims, long diskBytes, long nowMs) {
    this.diskBytes = diskBytes;
    lastReplacementMs = claims.stream().mapToLong(Claim::replacesBeforeMs).max().orElse(NEVER);
    List<Claim> ranked =
        claims.stream()
            .filter(it -> !it.orders.isEmpty() || (it.bytes > 0 && it.warmSinceMs(nowMs) != NEVER))
            .sorted(byRank(nowMs).reversed())
            .toList();
    long freeBytes = roomBytes();
    for (Claim claim : ranked) {
      boolean fits = claim.bytes <= freeBytes;
      (fits ? kept : leftOut).add(claim);
      freeBytes -= fits ? claim.bytes : 0;
    }
  }

  /** The highest first. */
  List<Claim> kept() {
    return kept;
  }

  List<Pin> pins() {
    return kept.stream().map(it -> new Pin(Digest.parse(it.show), displaces(it))).toList();
  }

  Optional<Claim> leftOut(String show) {
    return leftOut.stream().filter(it -> it.show.equals(show)).findFirst();
  }

  /** Whether a later order was allowed to take its room. */
  boolean isReplaced(Claim claim) {
    long sinceMs = claim.latest().map(WarmOrder::sinceMs).orElse(NEVER);
    return claim.bytes <= roomBytes()
        && kept.stream().anyMatch(it -> it.replacesBeforeMs() > sinceMs);
  }

  /** Why a claim is left out. */
  String lackOfRoom(Claim claim) {
    if (claim.bytes > roomBytes()) {
      return "the show takes %d MB, and the disk cache holds %d MB, %.0f%% of it for warmed shows. Raise cache_disk_mb"
          .formatted(claim.bytes >> 20, diskBytes >> 20, 100 * DiskLedger.PINNED_SHARE);
    }
    return "its disk cache of %d MB has no room beside what is ordered or was warmed in the last %d hours (%s). Raise cache_disk_mb, or add --replace"
        .formatted(
            diskBytes >> 20,
            WarmOrder.RECENT.toHours(),
            kept.stream().map(Claim::title).distinct().sorted().collect(Collectors.joining(", ")));
  }

  /** An order that has been carried out loses this right to the next that has it. */
  private boolean displaces(Claim claim) {
    return claim.replacesBeforeMs() != NEVER
        && (claim.replacesBeforeMs() >= lastReplacementMs || !claim.wasFulfilled());
  }

  /** Whether it displaces others, or was warmed after all that do. */
  private boolean leads(Claim claim, long nowMs) {
    return displaces(claim)
        || (lastReplacementMs != NEVER && claim.sinceMs(nowMs) >= lastReplacementMs);
  }

  /** The lowest first. A show that has begun to give way stays last, however much it is watched. */
  private Comparator<Claim> byRank(long nowMs) {
    Predicate<Claim> isWarm = it -> !leads(it, nowMs) && it.sinceMs(nowMs) != NEVER;
    return Comparator.comparing((Claim it) -> leads(it, nowMs))
        .thenComparing(it -> isWarm.test(it) && it.isWhole)
        .thenComparingDouble(it -> isWarm.test(it) ? it.worthMs : Double.NEGATIVE_INFINITY)
        .thenComparingLong(it -> it.sinceMs(nowMs))
        .thenComparing(Claim::isWhole)
        .thenComparing(Claim::byMs, Comparator.reverseOrder());
  }

  private long roomBytes() {
    return (long) (DiskLedger.PINNED_SHARE * diskBytes);
  }
}
