package com.lumendome.edge.server.shows;

import com.lumendome.edge.cache.Cache;
import com.lumendome.edge.cache.machine.placement.OwnPart;
import com.lumendome.edge.server.shows.WarmPlan.Claim;
import com.lumendome.edge.server.shows.WarmedShows.Warmed;
import com.lumendome.media.Digest;
import com.lumendome.media.Manifest;
import com.lumendome.node.placement.WarmOrder;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** Finds out what ordered and warmed shows take, and what the disks have of them. */
final class WarmClaims {
  /** One small record for each published show that was ever ordered here. */
  private final Map<String, Manifest> manifests = new ConcurrentHashMap<>();

  private final Cache cache;
  private final WarmedShows warmed;

  WarmClaims(Cache cache, WarmedShows warmed) {
    this.cache = cache;
    this.warmed = warmed;
  }

  boolean knows(String show) {
    return manifests.containsKey(show);
  }

  /** Of a show that it knows. */
  Manifest manifest(String show) {
    return Objects.requireNonNull(manifests.get(show));
  }

  /** Learns a show's size, which may take an origin. Throws as {@link Answers#await} does. */
  Manifest learn(String show) {
    Manifest manifest = Answers.await(cache.catalog(Digest.parse(show))).manifest();
    manifests.put(show, manifest);
    return manifest;
  }

  /** One for each of the orders' shows, and for each that was ever warmed. It waits for no disk. */
  List<Claim> of(List<WarmOrder> orders) {
    Map<String, List<WarmOrder>> byShow = new LinkedHashMap<>();
    warmed.all().forEach(it -> byShow.put(it.id(), List.of()));
    byShow.putAll(
        orders.stream()
            .collect(
                Collectors.groupingBy(WarmOrder::show, LinkedHashMap::new, Collectors.toList())));
    Map<Digest, Long> onDisk = Answers.await(cache.showBytesOnDisk(List.of()));
    List<Claim> claims = new ArrayList<>();
    byShow.forEach(
        (show, its) -> claims.add(claim(show, its, onDisk.getOrDefault(Digest.parse(show), 0L))));
    return claims;
  }

  /** A show that will not be fetched takes only what is left of it. */
  private Claim claim(String show, List<WarmOrder> orders, long bytesOnDisk) {
    Warmed before = warmed.find(show).orElse(null);
    Manifest manifest = manifests.get(show);
    double worthMs =
        bytesOnDisk == 0
            ? Double.NEGATIVE_INFINITY
            : Answers.await(cache.worthOnDiskMs(Digest.parse(show)));
    if (manifest != null && !orders.isEmpty()) {
      OwnPart own = Answers.await(cache.ownPart(manifest));
      long bytes = Cache.diskBytes(manifest, own.segments());
      long had = before == null ? 0 : before.bytes();
      // A file that is cut short still says that it is full. A sibling's part may be evicted.
      long least = own.segments() == manifest.segments() ? had : Math.min(had, bytes);
      return new Claim(
          show,
          manifest.title(),
          bytes,
          own.isWhole() && bytesOnDisk >= least,
          worthMs,
          orders,
          before);
    }
    return before == null
        ? new Claim(show, "?", 0, false, worthMs, orders, null)
        : new Claim(
            show,
            before.title(),
            Math.min(before.bytes(), bytesOnDisk),
            orders.isEmpty() && bytesOnDisk >= before.bytes(),
            worthMs,
            orders,
            before);
  }
}
