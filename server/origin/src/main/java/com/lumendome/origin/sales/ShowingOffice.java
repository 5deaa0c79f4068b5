package com.lumendome.origin.sales;

import com.lumendome.control.ChangeId;
import com.lumendome.control.Format;
import com.lumendome.control.FormatGate;
import com.lumendome.control.LogUnavailableException;
import com.lumendome.control.Outcome;
import com.lumendome.control.Proposer;
import com.lumendome.host.Causes;
import com.lumendome.media.BadInputException;
import com.lumendome.state.catalogue.ShowCatalogue;
import com.lumendome.state.catalogue.ShowEntry;
import com.lumendome.state.catalogue.Showing;
import com.lumendome.state.catalogue.Showings;
import com.lumendome.tickets.NodeAccess;
import com.lumendome.tickets.SaleOrder;
import com.lumendome.transport.http.Access;
import com.lumendome.transport.http.HttpError;
import com.lumendome.transport.http.Request;
import com.lumendome.transport.http.Response;
import com.lumendome.transport.http.Routes;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Schedules and cancels showings. The storefront may schedule private ones, for its customers. */
public final class ShowingOffice {
  public static final String PATH = "/v1/showings";
  public static final String PRIVATE_PATH = "/v1/private-showings";

  /** Waiting players spread their dials over 2 s, and then fill their buffers. */
  private static final int LEAST_LOBBY_S = 5;

  /** Requests that are under way together all find the same room in the schedule. */
  private static final int MOST_PRIVATE_AT_ONCE = 1_000;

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

  private final String origin;
  private final NodeAccess access;
  private final Function<String, Optional<ShowEntry>> shows;
  private final Semaphore privateAtOnce = new Semaphore(MOST_PRIVATE_AT_ONCE);

  public ShowingOffice(
      String origin, NodeAccess access, Function<String, Optional<ShowEntry>> shows) {
    this.origin = origin;
    this.access = access;
    this.shows = shows;
  }

  public void addTo(Routes routes) {
    routes
        .post(PATH, Access.OPERATOR, request -> schedule(request, false))
        .post(PRIVATE_PATH, Access.TICKETS, this::schedulePrivate)
        .get(PATH, Access.TICKETS, _ -> Response.json(current().toPlace()))
        .get(
            PATH + "/{name}",
            Access.TICKETS,
            request -> Response.json(find(current(), request.path("name"))))
        .delete(PATH + "/{name}", Access.OPERATOR, this::cancel);
  }

  static Showing find(Showings showings, String name) {
    return showings.named(name).orElseThrow(ShowingOffice::noSuchShowing);
  }

  private static HttpError noSuchShowing() {
    return new HttpError(404, "no showing has this name");
  }

  private Showings current() {
    new SaleOrder(access).catchUp();
    return access.log().part(Showings.KIND);
  }

  private Response schedulePrivate(Request request) {
    if (!privateAtOnce.tryAcquire()) {
      throw new HttpError(503, "this origin has too many showings to schedule; ask again later");
    }
    try {
      return schedule(request, true);
    } finally {
      privateAtOnce.release();
    }
  }

  private Response schedule(Request request, boolean unlisted) {
    Plan plan = request.json(Plan.class);
    Optional<ChangeId> id = ChangeId.of(request);
    Showing showing;
    try {
      showing = planned(plan, unlisted);
    } catch (BadInputException | HttpError refusal) {
      boolean goesOn = refusal instanceof HttpError error && error.status() == 503;
      if (goesOn || id.isEmpty() || !anotherTryActed(id.get())) {
        throw refusal;
      }
      return Response.json(
          current()
              .named(String.valueOf(plan.name))
              .orElseThrow(
                  () -> new HttpError(409, "it was scheduled, and has been cancelled since")));
    }
    long index =
        decided(Showings.schedule(proposerFor(id), showing, access.now())).orThrow().index();
    return Response.json(asScheduled(showing, index));
  }

  /** An earlier try leaves the showing with the start and the clock of its own origin. */
  private Showing asScheduled(Showing planned, long index) {
    access.log().await(index).exceptionally(_ -> index).join();
    Showings showings = access.log().part(Showings.KIND);
    return showings
        .named(planned.name())
        .filter(it -> showings.indexOf(it) <= index)
        .orElse(planned);
  }

  private Showing planned(Plan plan, boolean unlisted) {
    if (plan.show == null || (plan.starts == null) == (plan.inS == null)) {
      throw new BadInputException("name a show, and give either starts or in_s");
    }
    int lobbyS = Objects.requireNonNullElse(plan.lobbyS, Showing.USUAL_LOBBY_S);
    if (lobbyS < LEAST_LOBBY_S || lobbyS > Showing.MAX_LOBBY_S) {
      throw new BadInputException(
          "a lobby lasts %d to %d s, not %d".formatted(LEAST_LOBBY_S, Showing.MAX_LOBBY_S, lobbyS));
    }
    Showings showings = current();
    if (!unlisted && !access.log().has(Format.OF_0_7)) {
      throw new HttpError(503, Causes.describe(FormatGate.closedTo("a public showing")));
    }
    Optional<Showing> earlier = Optional.ofNullable(plan.name).flatMap(showings::named);
    if (unlisted && earlier.isPresent() && repeats(plan, lobbyS, earlier.get())) {
      return earlier.get();
    }
    ShowEntry show =
        shows
            .apply(plan.show)
            .orElseThrow(() -> new HttpError(404, "no show has this id or title"));
    Instant now = access.now();
    Instant start =
        plan.inS != null ? now.plusSeconds(plan.inS) : Objects.requireNonNull(plan.starts);
    if (start.isBefore(now.minusSeconds(show.seconds()))) {
      throw new BadInputException("a showing from " + start + " would be over already");
    }
    if (start.isAfter(now.plus(TicketOffice.LONGEST_ADVANCE))) {
      throw new BadInputException(
          "a showing starts within " + TicketOffice.LONGEST_ADVANCE.toDays() + " days");
    }
    if (unlisted && !showings.hasRoomForPrivate(now)) {
      throw new HttpError(
          503, "the cluster holds at most " + Showings.MAX_PRIVATE + " private showings");
    }
    return new Showing(
        Objects.requireNonNullElseGet(plan.name, () -> UUID.randomUUID().toString()),
        show.id(),
        start.toEpochMilli(),
        origin,
        lobbyS,
        unlisted);
  }

  /** The title may have got a newer version since the storefront first asked. */
  private boolean repeats(Plan plan, int lobbyS, Showing earlier) {
    return earlier.unlisted()
        && earlier.lobbyS() == lobbyS
        && plan.starts != null
        && plan.starts
            .truncatedTo(ChronoUnit.MILLIS)
            .equals(Instant.ofEpochMilli(earlier.startMs()))
        && access.log().part(ShowCatalogue.KIND).named(String.valueOf(plan.show)).stream()
            .anyMatch(version -> version.sellable() && version.id().equals(earlier.show()));
  }

  /** A showing that was scheduled after the command began is not the one that it means. */
  private Response cancel(Request request) {
    String name = request.path("name");
    Optional<ChangeId> id = ChangeId.of(request);
    long begunAt = id.map(ChangeId::after).orElse(Long.MAX_VALUE);
    Showings showings = current();
    Optional<Showing> showing = showings.named(name).filter(it -> showings.indexOf(it) <= begunAt);
    boolean cancelled =
        showing.isPresent()
            ? decided(Showings.cancel(proposerFor(id), name)) instanceof Outcome.Committed
            : id.isPresent() && anotherTryActed(id.get());
    if (!cancelled) {
      throw noSuchShowing();
    }
    return Response.json(showing.isPresent() ? showing.get() : Map.of("name", name));
  }

  /**
   * For a try that is about to be refused. It spends the id on a cancel that no showing matches. So
   * it hears if an earlier try has acted, and otherwise no later one will.
   */
  private boolean anotherTryActed(ChangeId id) {
    return decided(Showings.cancel(proposerFor(Optional.of(id)), "")) instanceof Outcome.Committed;
  }

  /** One origin cannot tell that a command's other tries will never act. */
  private Proposer proposerFor(Optional<ChangeId> id) {
    return id.isEmpty()
        ? access.log()
        : (part, change) ->
            access
                .log()
                .propose(id.get(), part, change)
                .thenApply(
                    it ->
                        it instanceof Outcome.NotCommitted(String why)
                            ? new Outcome.Unknown(why)
                            : it);
  }

  /** A commit or a refusal. Anything else is status 503. */
  private static Outcome decided(CompletableFuture<Outcome> change) {
    Outcome outcome = change.join();
    try {
      return outcome instanceof Outcome.Refused ? outcome : outcome.orThrow();
    } catch (LogUnavailableException e) {
      throw new HttpError(503, String.valueOf(e.getMessage()));
    }
  }
}
