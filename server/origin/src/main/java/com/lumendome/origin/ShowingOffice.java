package com.lumendome.origin;

import com.lumendome.media.BadInputException;
import com.lumendome.node.catalogue.ShowEntry;
import com.lumendome.node.control.LogUnavailableException;
import com.lumendome.node.control.Outcome;
import com.lumendome.node.http.Access;
import com.lumendome.node.http.HttpError;
import com.lumendome.node.http.Response;
import com.lumendome.node.http.Routes;
import com.lumendome.node.showings.Showing;
import com.lumendome.node.showings.Showings;
import com.lumendome.node.tickets.NodeAccess;
import com.lumendome.node.tickets.SaleOrder;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Schedules and cancels showings. The storefront may schedule private ones, for its customers. */
public record ShowingOffice(
    String origin, NodeAccess access, Function<String, Optional<ShowEntry>> shows) {
  public static final String PATH = "/v1/showings";
  public static final String PRIVATE_PATH = "/v1/private-showings";

  /** Four times as long as the command waits for one origin. */
  private static final Duration REPEATED_WITHIN = Duration.ofMinutes(1);

  /**
   * A request for a showing, as it was sent.
   *
   * @param show an id, or a title, which stands for its newest version
   * @param name a random one if absent
   * @param starts give this or {@code inS}
   * @param inS the seconds from now until it starts
   */
  public record Plan(
      @Nullable String show,
      @Nullable String name,
      @Nullable Instant starts,
      @Nullable Integer inS,
      @Nullable Integer lobbyS) {}

  void addTo(Routes routes) {
    routes
        .post(PATH, Access.OPERATOR, request -> schedule(request.json(Plan.class), false))
        .post(PRIVATE_PATH, Access.TICKETS, request -> schedule(request.json(Plan.class), true))
        .get(PATH, Access.TICKETS, _ -> Response.json(current().toPlace()))
        .get(
            PATH + "/{name}",
            Access.TICKETS,
            request -> Response.json(find(current(), request.path("name"))))
        .delete(PATH + "/{name}", Access.OPERATOR, request -> cancel(request.path("name")));
  }

  static Showing find(Showings showings, String name) {
    return showings.named(name).orElseThrow(() -> new HttpError(404, "no showing has this name"));
  }

  private Showings current() {
    new SaleOrder(access).catchUp();
    return access.log().part(Showings.KIND);
  }

  private Response schedule(Plan plan, boolean unlisted) {
    if (plan.show == null || (plan.starts == null) == (plan.inS == null)) {
      throw new BadInputException("name a show, and give either starts or in_s");
    }
    new SaleOrder(access).catchUp();
    ShowEntry show =
        shows
            .apply(plan.show)
            .orElseThrow(() -> new HttpError(404, "no show has this id or title"));
    Instant now = Instant.now();
    Instant start =
        plan.inS != null
            ? startOf(plan.name, now.plusSeconds(plan.inS))
            : Objects.requireNonNull(plan.starts);
    if (start.isBefore(now.minusSeconds(show.seconds()))) {
      throw new BadInputException("a showing from " + start + " would be over already");
    }
    if (start.isAfter(now.plus(TicketOffice.LONGEST_ADVANCE))) {
      throw new BadInputException(
          "a showing starts within " + TicketOffice.LONGEST_ADVANCE.toDays() + " days");
    }
    Showing showing =
        new Showing(
            Objects.requireNonNullElseGet(plan.name, () -> UUID.randomUUID().toString()),
            show.id(),
            start.toEpochMilli(),
            origin,
            Objects.requireNonNullElse(plan.lobbyS, Showing.USUAL_LOBBY_S),
            unlisted);
    commit(Showings.schedule(access.log(), showing, now));
    // A repeated request leaves the showing with the first origin's clock.
    return Response.json(access.log().part(Showings.KIND).named(showing.name()).orElse(showing));
  }

  /** A request that is repeated, as after a lost answer, means the start that it got before. */
  private Instant startOf(@Nullable String name, Instant byNow) {
    return Optional.ofNullable(name)
        .flatMap(access.log().part(Showings.KIND)::named)
        .map(Showing::start)
        .filter(earlier -> Duration.between(earlier, byNow).abs().compareTo(REPEATED_WITHIN) <= 0)
        .orElse(byNow);
  }

  private Response cancel(String name) {
    Showing showing = find(current(), name);
    commit(Showings.cancel(access.log(), name));
    return Response.json(showing);
  }

  private static void commit(CompletableFuture<Outcome> change) {
    try {
      change.join().orThrow();
    } catch (LogUnavailableException e) {
      throw new HttpError(503, String.valueOf(e.getMessage()));
    }
  }
}
