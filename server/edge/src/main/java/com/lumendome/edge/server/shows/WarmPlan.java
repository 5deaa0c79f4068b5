package com.lumendome.edge.server.shows;

import com.lumendome.edge.cache.machine.disk.DiskLedger;
import com.lumendome.edge.cache.machine.disk.Pin;
import com.lumendome.edge.server.shows.WarmedShows.Warmed;
import com.lumendome.media.Digest;
import com.lumendome.node.placement.WarmOrder;
import java.time.Instant;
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
 * others by when they are wanted. A show that was warm once never displaces one that is warm now.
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
      return orders.stream().max(WarmOrder.OLDEST_FIRST);
    }

    long byMs() {
      return orders.stream().mapToLong(WarmOrder::byMs).min().orElse(Long.MAX_VALUE);
    }

    /** Whether each of its orders was carried out once, whatever is left of that. */
    boolean wasFulfilled() {
      return warmed != null && orders.stream().allMatch(warmed::fulfils);
    }

    /** The operator's last word, since a showing has no rate of its own. */
    double mbps() {
      return orders.stream()
          .filter(it -> !it.servesShowing())
          .max(WarmOrder.OLDEST_FIRST)
          .map(WarmOrder::mbps)
          .orElse(0.0);
    }

    /** Whether it is whole, or is still ordered and has lost a part only by accident. */
    boolean hasItsRoom() {
      return isWhole
          || (!orders.isEmpty() && warmed != null && Boolean.TRUE.equals(warmed.hasRoom()));
    }

    boolean needsWork() {
      return !orders.isEmpty() && !(isWhole && wasFulfilled());
    }

    Claim with(List<WarmOrder> others) {
      return new Claim(show, title, bytes, isWhole, worthMs, others, warmed);
    }

    Claim carriedOut(long atMs) {
      Warmed note =
          Warmed.after(warmed, latest().orElseThrow(), title, bytes, Instant.ofEpochMilli(atMs));
      return new Claim(show, title, bytes, true, Double.MAX_VALUE, orders, note);
    }

    Claim evicted() {
      Warmed note = warmed == null ? null : warmed.withRoom(false);
      return new Claim(show, title, bytes, false, Double.NEGATIVE_INFINITY, orders, note);
    }

    private long replacesBeforeMs() {
      return replacement().map(WarmOrder::sinceMs).orElse(NEVER);
    }

    /** Of two orders to replace that begin together, the one given last wins. */
    private long replacementGivenMs() {
      return replacement().map(WarmOrder::givenMs).orElse(NEVER);
    }

    private Optional<WarmOrder> replacement() {
      return orders.stream().filter(WarmOrder::replace).max(WarmOrder.OLDEST_FIRST);
    }

    private boolean hasYetToReplace() {
      return replacement().filter(it -> warmed == null || !warmed.fulfils(it)).isPresent();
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
  private final List<String> lastReplacers;
  private final long firstUnmetReplacementMs;

  WarmPlan(Collection<Claim> claims, long diskBytes, long nowMs) {
    this.diskBytes = diskBytes;
    lastReplacementMs = claims.stream().mapToLong(Claim::replacesBeforeMs).max().orElse(NEVER);
    lastReplacers =
        claims.stream()
            .filter(it -> it.replacesBeforeMs() == lastReplacementMs)
            .map(Claim::show)
            .toList();
    firstUnmetReplacementMs =
        claims.stream()
            .filter(Claim::hasYetToReplace)
            .mapToLong(Claim::replacesBeforeMs)
            .min()
            .orElse(Long.MAX_VALUE);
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

  Optional<Claim> kept(String show) {
    return kept.stream().filter(it -> it.show.equals(show)).findFirst();
  }

  List<Pin> pins() {
    return kept.stream().map(it -> new Pin(Digest.parse(it.show), displaces(it))).toList();
  }

  List<Claim> leftOut() {
    return leftOut;
  }

  Optional<Claim> leftOut(String show) {
    return leftOut.stream().filter(it -> it.show.equals(show)).findFirst();
  }

  /** Whether a later order was allowed to take its room. A showing needs its show all the same. */
  boolean isReplaced(Claim claim) {
    Predicate<WarmOrder> overrules =
        later -> claim.orders.stream().allMatch(it -> !it.servesShowing() && later.isLaterThan(it));
    return claim.bytes <= roomBytes()
        && kept.stream().flatMap(it -> it.replacement().stream()).anyMatch(overrules);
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

  /** An order that has been carried out loses this right to the next command that has it. */
  private boolean displaces(Claim claim) {
    return claim.hasYetToReplace()
        || claim
            .replacement()
            .filter(
                it ->
                    it.sinceMs() >= lastReplacementMs
                        || lastReplacers.stream().anyMatch(it::goesWith))
            .isPresent();
  }

  /** Whether it displaces others, or was warmed after all that do. */
  private boolean leads(Claim claim, long nowMs) {
    return displaces(claim)
        || (lastReplacementMs != NEVER && claim.sinceMs(nowMs) >= lastReplacementMs);
  }

  /**
   * Whether it goes before the shows that have their room. One that has lost its own does so only
   * to stay ahead of an older order to replace.
   */
  private boolean goesFirst(Claim claim, long nowMs) {
    return leads(claim, nowMs)
        && (claim.hasItsRoom() || claim.sinceMs(nowMs) >= firstUnmetReplacementMs);
  }

  /** The lowest first. A show that has begun to give way stays last, however much it is watched. */
  private Comparator<Claim> byRank(long nowMs) {
    Predicate<Claim> isWarm = it -> !goesFirst(it, nowMs) && it.sinceMs(nowMs) != NEVER;
    return Comparator.comparing((Claim it) -> goesFirst(it, nowMs))
        .thenComparing(it -> isWarm.test(it) && it.hasItsRoom())
        .thenComparing(it -> leads(it, nowMs))
        .thenComparingDouble(it -> isWarm.test(it) ? it.worthMs : Double.NEGATIVE_INFINITY)
        .thenComparingLong(it -> it.sinceMs(nowMs))
        .thenComparingLong(Claim::replacementGivenMs)
        .thenComparing(Claim::isWhole)
        .thenComparing(Claim::byMs, Comparator.reverseOrder());
  }

  private long roomBytes() {
    return (long) (DiskLedger.PINNED_SHARE * diskBytes);
  }
}
