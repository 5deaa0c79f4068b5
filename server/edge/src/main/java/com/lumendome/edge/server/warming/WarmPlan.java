package com.lumendome.edge.server.warming;

import com.lumendome.edge.cache.machine.disk.DiskLedger;
import com.lumendome.edge.cache.machine.disk.Pin;
import com.lumendome.edge.server.warming.WarmSchedule.Claim;
import com.lumendome.edge.server.warming.WarmSchedule.Ground;
import com.lumendome.media.Digest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Which shows a site keeps whole at one moment. It follows from the orders in force, the shows'
 * sizes and the disk's, and never from what the disk holds. So neither a restart nor a lost file
 * changes it.
 *
 * <p>The show that is wanted first gets its room first. An order to replace goes before all the
 * earlier ones, and takes its room from the least watched of them.
 */
final class WarmPlan {
  private final Map<String, List<Claim>> byShow;

  /** By show, the highest first, with the claim that has won its room. */
  private final Map<String, Claim> kept = new LinkedHashMap<>();

  /** Those that no later order was allowed to push out. A showing needs its show all the same. */
  private final Set<String> insisting = new HashSet<>();

  private final ToLongFunction<String> bytes;
  private final long diskBytes;
  private long freeBytes;

  /** {@code inForce} is in the order of a {@link WarmSchedule}. */
  WarmPlan(List<Claim> inForce, ToLongFunction<String> bytes, long diskBytes) {
    this.bytes = bytes;
    this.diskBytes = diskBytes;
    freeBytes = roomBytes();
    byShow =
        inForce.stream()
            .collect(Collectors.groupingBy(Claim::show, LinkedHashMap::new, Collectors.toList()));
    List<Claim> waiting = new ArrayList<>();
    for (List<Claim> ofOrder :
        inForce.stream()
            .filter(it -> it.ground() != Ground.REVIVED_ORDER)
            .collect(Collectors.groupingBy(Claim::source, LinkedHashMap::new, Collectors.toList()))
            .values()) {
      if (ofOrder.getFirst().order().replace()) {
        admit(waiting);
        waiting.clear();
        replaceWith(ofOrder);
      } else {
        waiting.addAll(ofOrder);
      }
    }
    admit(waiting);
    // What has lost its room gets only what is left over.
    inForce.forEach(this::keep);
  }

  /** Every show that is wanted. */
  Set<String> shows() {
    return byShow.keySet();
  }

  /** The highest first. */
  Set<String> kept() {
    return kept.keySet();
  }

  List<Pin> pins() {
    return kept.values().stream()
        .map(it -> new Pin(Digest.parse(it.show()), it.order().replace()))
        .toList();
  }

  String title(String show) {
    return claims(show).findFirst().orElseThrow().title();
  }

  long byMs(String show) {
    return claims(show).mapToLong(it -> it.order().byMs()).min().orElseThrow();
  }

  /** Its part of the rate of the order that began last, since a showing has no rate of its own. */
  double mbps(String show) {
    return claims(show)
        .filter(it -> it.ground() != Ground.SHOWING)
        .map(Claim::order)
        .reduce(
            BinaryOperator.maxBy(
                Comparator.comparingLong(it -> Math.max(it.givenMs(), it.fromMs()))))
        .map(it -> it.mbps() / it.shows().size())
        .orElse(0.0);
  }

  /** For a show that is left out: whether the operator has allowed that. */
  boolean isReplaced(String show) {
    return !insisting.contains(show)
        && bytes.applyAsLong(show) <= roomBytes()
        && claims(show).noneMatch(it -> it.ground() != Ground.ORDER);
  }

  /** Why a show is left out. */
  String lackOfRoom(String show) {
    if (bytes.applyAsLong(show) > roomBytes()) {
      return "the show takes %d MB, and the disk cache holds %d MB, %.0f%% of it for warmed shows. Raise cache_disk_mb"
          .formatted(bytes.applyAsLong(show) >> 20, diskBytes >> 20, 100 * DiskLedger.PINNED_SHARE);
    }
    return "its disk cache of %d MB has no room beside what is ordered (%s). Raise cache_disk_mb, or add --replace"
        .formatted(
            diskBytes >> 20,
            kept.values().stream()
                .map(Claim::title)
                .distinct()
                .sorted()
                .collect(Collectors.joining(", ")));
  }

  private void admit(List<Claim> waiting) {
    waiting.forEach(it -> insisting.add(it.show()));
    waiting.stream().sorted(Comparator.comparingLong(it -> it.order().byMs())).forEach(this::keep);
  }

  private void replaceWith(List<Claim> replacing) {
    List<String> spared = replacing.getFirst().order().spared();
    List<Claim> earlier =
        kept.values().stream()
            .sorted(
                Comparator.comparing(
                        (Claim it) ->
                            claims(it.show()).noneMatch(other -> other.ground() == Ground.SHOWING))
                    .thenComparingInt(
                        it ->
                            spared.contains(it.show()) ? spared.indexOf(it.show()) : spared.size())
                    .thenComparingLong(it -> -it.source().index()))
            .toList();
    kept.clear();
    freeBytes = roomBytes();
    replacing.forEach(this::keep);
    if (!kept.isEmpty()) {
      insisting.clear();
    }
    replacing.forEach(it -> insisting.add(it.show()));
    earlier.forEach(this::keep);
  }

  private void keep(Claim claim) {
    long needed = bytes.applyAsLong(claim.show());
    if (needed <= freeBytes && kept.putIfAbsent(claim.show(), claim) == null) {
      freeBytes -= needed;
    }
  }

  private Stream<Claim> claims(String show) {
    return byShow.getOrDefault(show, List.of()).stream();
  }

  private long roomBytes() {
    return (long) (DiskLedger.PINNED_SHARE * diskBytes);
  }
}
