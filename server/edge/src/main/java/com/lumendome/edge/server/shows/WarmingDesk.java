package com.lumendome.edge.server.shows;

import com.lumendome.edge.cache.Cache;
import com.lumendome.edge.server.shows.WarmPlan.Claim;
import com.lumendome.edge.server.shows.WarmedShows.Warmed;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Catalog;
import com.lumendome.media.Digest;
import com.lumendome.node.http.Access;
import com.lumendome.node.http.Request;
import com.lumendome.node.http.Response;
import com.lumendome.node.http.Routes;
import com.lumendome.node.placement.WarmOrder;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Answers the operator's requests about warming. */
record WarmingDesk(Warmer warmer, Cache cache, WarmedShows warmed, LongSupplier wallClockMs) {
  /** A line of the list. See {@link Warmer.Standing}. */
  record Held(
      String id,
      String title,
      Instant warmed,
      int percent,
      boolean underWay,
      @Nullable String hindrance,
      boolean lacksRoom) {}

  void addTo(Routes routes) {
    routes
        .get("/v1/warm", Access.OPERATOR, _ -> Response.json(list()))
        .post(
            "/v1/warm/{show}",
            Access.OPERATOR,
            request ->
                Response.json(
                    warmer.progress(order(request), request.query("given_ms").isPresent())))
        .get(
            "/v1/warm/{show}/room",
            Access.OPERATOR,
            request -> Response.json(warmer.foresee(order(request))))
        .post(
            "/v1/warm/{show}/cancel",
            Access.OPERATOR,
            request -> Response.json(warmer.cancel(show(request))));
  }

  private static String show(Request request) {
    return Digest.parse(request.path("show")).toString();
  }

  /** The command names the order that it has given the log too, so that it is carried out once. */
  private WarmOrder order(Request request) {
    long nowMs = wallClockMs.getAsLong();
    try {
      return new WarmOrder(
          show(request),
          List.of(),
          request.query("given_ms").map(Long::parseLong).orElse(nowMs),
          request.query("from_ms").map(Long::parseLong).orElse(0L),
          request.query("by_ms").map(Long::parseLong).orElse(nowMs),
          request.query("mbps").map(Double::parseDouble).orElse(0.0),
          request.query("spare_recent").isEmpty());
    } catch (NumberFormatException e) {
      throw new BadInputException("given_ms, from_ms, by_ms and mbps take numbers");
    }
  }

  private List<Held> list() {
    // A folder may have been emptied a moment ago.
    Answers.await(
        cache.showBytesOnDisk(warmed.all().stream().map(it -> Digest.parse(it.id())).toList()));
    List<Warmer.Standing> standings = warmer.standings();
    Map<Digest, Long> onDisk = Answers.await(cache.showBytesOnDisk(List.of()));
    List<Held> lines = new ArrayList<>();
    for (Warmer.Standing standing : standings) {
      Claim claim = standing.claim();
      long bytes = onDisk.getOrDefault(Digest.parse(claim.show()), 0L);
      boolean underWay = standing.progress() != null;
      if (bytes > 0 || underWay || standing.hindrance() != null) {
        lines.add(
            new Held(
                claim.show(),
                claim.title(),
                claim.warmed() != null
                    ? claim.warmed().at()
                    : Instant.ofEpochMilli(wallClockMs.getAsLong()),
                percent(standing, bytes),
                underWay,
                standing.hindrance(),
                standing.lacksRoom()));
      }
    }
    return lines;
  }

  private int percent(Warmer.Standing standing, long bytesOnDisk) {
    Claim claim = standing.claim();
    if (standing.progress() != null) {
      return 100 * standing.progress().done() / standing.progress().total();
    }
    long wholeBytes = claim.warmed() != null ? wholeBytes(claim.warmed()) : claim.bytes();
    int most = claim.orders().isEmpty() || claim.isWhole() ? 100 : 99;
    return (int) Math.min(most, 100 * bytesOnDisk / Math.max(1, wholeBytes));
  }

  /** An estimate if its warming was not checked, or all that is known if no source has the show. */
  private long wholeBytes(Warmed show) {
    if (Boolean.TRUE.equals(show.whole())) {
      return show.bytes();
    }
    return Answers.await(
        cache
            .catalog(Digest.parse(show.id()))
            .thenApply(Catalog::manifest)
            .thenApply(it -> Math.max(show.bytes(), Cache.diskBytes(it, it.segments())))
            .exceptionally(_ -> show.bytes()));
  }
}
