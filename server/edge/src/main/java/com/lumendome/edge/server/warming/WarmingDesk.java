package com.lumendome.edge.server.warming;

import com.lumendome.control.ControlLog;
import com.lumendome.control.Format;
import com.lumendome.control.LogUnavailableException;
import com.lumendome.control.Outcome;
import com.lumendome.edge.server.shows.Answers;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.state.placement.PlacementState;
import com.lumendome.state.placement.WarmForecast;
import com.lumendome.state.placement.WarmOrder;
import com.lumendome.state.placement.WarmProgress;
import com.lumendome.transport.http.Access;
import com.lumendome.transport.http.HttpError;
import com.lumendome.transport.http.Request;
import com.lumendome.transport.http.Response;
import com.lumendome.transport.http.Routes;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Answers the operator's requests about warming. A request that would change something goes to the
 * log.
 */
record WarmingDesk(Warmer warmer, ControlLog log, String edge) {
  /** In segments. */
  record Segments(int done, int total) {}

  void addTo(Routes routes) {
    String ofShow = WarmProgress.PATH + "/{show}";
    routes
        .get(WarmProgress.PATH, Access.OPERATOR, request -> Response.json(list(request)))
        .post(
            WarmForecast.PATH,
            Access.OPERATOR,
            request -> Response.json(warmer.foresee(request.json(WarmOrder.class))))
        .post(ofShow, Access.OPERATOR, request -> Response.json(warm(order(request))))
        .get(ofShow + "/room", Access.OPERATOR, request -> Response.json(rivalsOf(order(request))))
        .post(ofShow + "/cancel", Access.OPERATOR, request -> Response.json(cancel(show(request))));
  }

  private List<WarmProgress> list(Request request) {
    request.query("index").map(index -> log.await((long) number(index))).ifPresent(Answers::await);
    Optional<List<String>> shows = request.query("shows").map(ids -> List.of(ids.split(",")));
    return warmer.progress(show -> shows.map(it -> it.contains(show)).orElse(true));
  }

  /** Orders the show for this edge alone, unless an order of it stands. */
  private Segments warm(WarmOrder order) {
    String show = order.shows().getFirst();
    Optional<WarmProgress> known =
        progressOf(show).filter(it -> !WarmProgress.REPLACED.equals(it.hindrance()));
    if (known.isEmpty()) {
      WarmForecast forecast = requireRoom(order);
      commit(() -> PlacementState.order(log, order.sparing(List.of(forecast))));
    }
    WarmProgress now =
        known
            .or(() -> progressOf(show))
            .orElseThrow(() -> new HttpError(404, "the show has been taken down"));
    if (now.stopped()) {
      throw new HttpError(now.lacksRoom() ? 507 : 503, String.valueOf(now.hindrance()));
    }
    return new Segments(
        now.isWhole() ? now.total() : Math.min(now.done(), now.total() - 1), now.total());
  }

  /** The titles that would not fit beside it. */
  private List<String> rivalsOf(WarmOrder order) {
    WarmForecast forecast = requireRoom(order);
    return Stream.concat(forecast.evicted().stream(), forecast.unmet().stream())
        .distinct()
        .toList();
  }

  /** Throws status 507 if it would not fit. */
  private WarmForecast requireRoom(WarmOrder order) {
    WarmForecast forecast = warmer.foresee(order);
    if (!forecast.noRoom().isEmpty()) {
      throw new HttpError(507, String.join("; ", forecast.noRoom().values()));
    }
    return forecast;
  }

  /** Returns whether it was under way. */
  private boolean cancel(String show) {
    boolean underWay = progressOf(show).filter(WarmProgress::underWay).isPresent();
    commit(() -> PlacementState.cancel(log, show, edge));
    warmer.follow();
    return underWay;
  }

  private Optional<WarmProgress> progressOf(String show) {
    return warmer.progress(show::equals).stream().findFirst();
  }

  private void commit(Supplier<CompletableFuture<Outcome>> change) {
    try {
      log.require(Format.OF_0_7, "warming");
      Answers.await(log.await(change.get().join().orThrow().index()));
    } catch (LogUnavailableException e) {
      throw new HttpError(503, String.valueOf(e.getMessage()));
    }
  }

  private static String show(Request request) {
    return Digest.parse(request.path("show")).toString();
  }

  private WarmOrder order(Request request) {
    long nowMs = warmer.nowMs();
    return new WarmOrder(
        List.of(show(request)),
        List.of(edge),
        List.of(),
        nowMs,
        0,
        nowMs,
        request.query("mbps").map(WarmingDesk::number).orElse(0.0),
        request.query("spare_recent").isEmpty());
  }

  private static double number(String text) {
    try {
      return Double.parseDouble(text);
    } catch (NumberFormatException e) {
      throw new BadInputException("index and mbps take numbers", e);
    }
  }
}
