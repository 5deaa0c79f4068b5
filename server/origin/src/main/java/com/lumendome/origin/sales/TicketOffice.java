package com.lumendome.origin.sales;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.lumendome.config.Settings;
import com.lumendome.keys.SigningSchedule;
import com.lumendome.keys.Terms;
import com.lumendome.keys.Ticket;
import com.lumendome.keys.TicketIssuer;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.node.Node;
import com.lumendome.node.door.FrontDoor;
import com.lumendome.origin.storage.ShowList;
import com.lumendome.routing.ViewerPlace;
import com.lumendome.state.access.KeyLedger;
import com.lumendome.state.catalogue.ShowEntry;
import com.lumendome.state.catalogue.Showing;
import com.lumendome.state.catalogue.Showings;
import com.lumendome.tickets.NodeAccess;
import com.lumendome.tickets.Precedence;
import com.lumendome.tickets.SaleOrder;
import com.lumendome.transport.MachineLoop;
import com.lumendome.transport.http.Access;
import com.lumendome.transport.http.HttpError;
import com.lumendome.transport.http.Request;
import com.lumendome.transport.http.Response;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Issues tickets to the operator's storefront. */
public final class TicketOffice {
  public static final String ISSUE_PATH = "/v1/tickets";

  /** Over a second of signing on one core. */
  public static final int MAX_BATCH = 5_000;

  /** The most that a sale waits for others to share its read with. A lone one does not wait. */
  private static final int READ_PAUSE_MS = 4;

  static final Duration LONGEST_ADVANCE = Duration.ofDays(366);

  /**
   * A request for tickets, as it was sent.
   *
   * @param show an id, or a title, which stands for its newest version
   * @param lifeS the cluster's {@code ticket_life_s} if absent
   * @param opens when the tickets' life begins; at once if absent
   * @param after ignored. Storefronts for version 0.5.0 name the revocations that a sale follows
   * @param showing its name. It gives the show and the tickets' opening, and their life runs from
   *     its end
   * @param location see {@link OrderPlaces}, as for {@code address}
   * @param cameras see {@link OrderTerms}, as for those that follow
   */
  public record Order(
      @Nullable String show,
      @Nullable List<@Nullable String> viewers,
      @Nullable Integer lifeS,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Instant opens,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable Map<String, @Nullable String> after,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String showing,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Object location,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Object address,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<@Nullable String> cameras,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String order,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer fromS,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer untilS,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String song,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Instant ends,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<@Nullable String> countries) {
    /** With no {@link Terms}. */
    public Order(
        @Nullable String show,
        @Nullable List<@Nullable String> viewers,
        @Nullable Integer lifeS,
        @Nullable Instant opens,
        @Nullable String showing,
        @Nullable Object location,
        @Nullable Object address) {
      this(
          show, viewers, lifeS, opens, null, showing, location, address, null, null, null, null,
          null, null, null);
    }

    public Order(String show, List<@Nullable String> viewers, @Nullable Integer lifeS) {
      this(show, viewers, lifeS, null, null, null, null);
    }

    /** For some of its viewers, and for the very shows of an earlier part. */
    public Order part(@Nullable Issued earlier, List<@Nullable String> some) {
      return new Order(
          earlier == null ? show : earlier.show(),
          some,
          lifeS,
          opens,
          after,
          showing,
          location,
          address,
          earlier == null || earlier.cameras() == null
              ? cameras
              : new ArrayList<>(earlier.cameras()),
          order,
          fromS,
          untilS,
          song,
          ends,
          countries);
    }
  }

  /**
   * The show's id, and a ticket for each viewer in the order's order.
   *
   * @param sites for each ticket, the URLs to give its player; an origin of 0.5.0 gives none
   * @param cameras the ids of the further ones, if there are any
   */
  public record Issued(
      String show,
      List<String> tickets,
      @Nullable List<List<String>> sites,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<String> cameras) {}

  private record Sold(String ticket, List<String> sites) {}

  private record Signing(
      TicketIssuer issuer, Map<String, Digest> passSecrets, SigningSchedule schedule) {}

  private final Node node;
  private final ShowList shows;
  private final NodeAccess access;
  private final FrontDoor door;
  private final SigningThreads threads;
  private final AnswerTurns turns = new AnswerTurns();
  private final SharedReads reads;
  private final Counter issued;
  private volatile Signing signing;

  private TicketOffice(Node node, NodeAccess access, FrontDoor door, ShowList shows) {
    this.node = node;
    this.shows = shows;
    this.access = access;
    this.door = door;
    threads = node.own(new SigningThreads());
    reads =
        new SharedReads(
            access.log()::read,
            CompletableFuture.delayedExecutor(READ_PAUSE_MS, TimeUnit.MILLISECONDS, Runnable::run));
    issued = node.metrics().counter("lumen.tickets.issued");
    signing = readKeys(SigningSchedule.atStart(node.keys(), Instant.now(), MachineLoop.nowUs()));
  }

  public static void install(Node node, NodeAccess access, FrontDoor door, ShowList shows) {
    TicketOffice office = new TicketOffice(node, access, door, shows);
    node.onChange(_ -> office.followKeys());
    access.shareSecretsOf(() -> office.signing.passSecrets());
    access.keepChecking(office::reportKey);
    access.keepAfterRestore(
        () -> List.copyOf(office.signing.passSecrets().keySet()),
        () -> office.keyId(office.signing));
    access.routes().reportSigningKeyWith(() -> office.keyId(office.signing));
    OrderRoom room = new OrderRoom(node.metrics());
    node.routes()
        .post(
            ISSUE_PATH,
            Access.TICKETS,
            request -> room.admit(request, makeRoom -> office.issue(request, makeRoom)));
  }

  private Signing readKeys(SigningSchedule schedule) {
    TicketIssuer issuer = new TicketIssuer(node.keys(), InstantSource.system());
    return new Signing(issuer, issuer.passSecrets(), schedule);
  }

  private void followKeys() {
    signing = readKeys(signing.schedule().updated(node.keys(), MachineLoop.nowUs()));
  }

  private String keyId(Signing signer) {
    return signer
        .schedule()
        .keyId(MachineLoop.nowUs(), key -> access.state().use(key).lastExpiryS() > 0);
  }

  private Optional<String> faultOf(String keyId) {
    KeyLedger ledger = access.state().keys();
    return ledger.isRetired(keyId) || ledger.rulesOut(keyId, node.tickets())
        ? Optional.of(
            "the cluster has retired the key "
                + keyId
                + ". Copy the present keys here, or run 'lumen keys rotate-tickets --after-s 0'")
        : Optional.empty();
  }

  /** Another node may have read the new keys a moment before this one. */
  private Signing soundSigning() {
    long untilNs = System.nanoTime() + Node.REFRESH_PERIOD.multipliedBy(3).toNanos();
    while (faultOf(keyId(signing)).isPresent() && System.nanoTime() - untilNs < 0) {
      LockSupport.parkNanos(Node.REFRESH_PERIOD.dividedBy(20).toNanos());
    }
    return signing;
  }

  private void reportKey() {
    String part = "the signing of tickets";
    faultOf(keyId(signing))
        .ifPresentOrElse(
            why -> node.parts().failsAndStopsNode(part, why), () -> node.parts().works(part));
  }

  public static void checkLife(int lifeS) {
    if (lifeS < Settings.MIN_TICKET_LIFE_S || lifeS > Settings.MAX_TICKET_LIFE_S) {
      throw new BadInputException(
          "a ticket lasts %d to %d s, not %d"
              .formatted(Settings.MIN_TICKET_LIFE_S, Settings.MAX_TICKET_LIFE_S, lifeS));
    }
  }

  private Response issue(Request request, IntConsumer makeRoom) {
    Order order = request.json(Order.class);
    List<@Nullable String> viewers = order.viewers();
    if ((order.show() == null && order.showing() == null)
        || viewers == null
        || viewers.isEmpty()
        || viewers.size() > MAX_BATCH) {
      throw new BadInputException("name a show, and 1 to " + MAX_BATCH + " viewers");
    }
    int lifeS = Objects.requireNonNullElse(order.lifeS(), node.cluster().settings().ticketLifeS());
    checkLife(lifeS);
    makeRoom.accept(viewers.size());
    List<String> names =
        viewers.stream()
            .map(name -> Ticket.checkViewer(Objects.requireNonNullElse(name, "")))
            .toList();
    List<ViewerPlace> places = OrderPlaces.of(order, names.size(), door);
    SaleOrder sale = new SaleOrder(access);
    sale.catchUp(reads.read());
    Optional<Showing> showing =
        Optional.ofNullable(order.showing())
            .map(name -> ShowingOffice.find(access.log().part(Showings.KIND), name));
    ShowEntry show =
        showing
            .map(Showing::show)
            .or(() -> Optional.ofNullable(order.show()))
            .flatMap(shows::find)
            .orElseThrow(() -> new HttpError(404, "no show has this id or title"));
    Optional<ShowEntry> heldTwin = shows.twinOf(show);
    if (showing.isPresent()
        && (order.opens() != null
            || !Arrays.asList(null, show.id(), show.title(), heldTwin.orElse(show).id())
                .contains(order.show()))) {
      throw new BadInputException(
          "a showing has its own show, and its tickets open with its lobby");
    }
    String clock = showing.map(Showing::clock).orElse(node.id());
    Instant now = showing.map(access::timeOf).orElseGet(access::now);
    Instant opens =
        showing
            .map(it -> it.start().minusSeconds(it.lobbyS()))
            .orElse(Objects.requireNonNullElse(order.opens(), Ticket.OPEN));
    if (opens.isAfter(now.plus(LONGEST_ADVANCE))) {
      throw new BadInputException("a ticket opens within " + LONGEST_ADVANCE.toDays() + " days");
    }
    OrderTerms asked = new OrderTerms(order, shows, access.log(), door.ranges());
    List<ShowEntry> cameras = asked.cameras(show);
    Terms terms = asked.terms(cameras, opens.isAfter(now) ? opens : now);
    Instant lifeEnds =
        showing
            .map(it -> it.start().plusSeconds(show.seconds()))
            .orElse(order.opens() == null ? now : opens)
            .plusSeconds(lifeS);
    Instant expires = terms.ends().filter(lifeEnds::isAfter).orElse(lifeEnds);
    if (expires.isBefore(now)) {
      throw new BadInputException("those tickets would have expired at " + expires);
    }
    Digest showId = Digest.parse(show.id());
    Signing signer = soundSigning();
    String keyId = keyId(signer);
    Optional<String> fault = faultOf(keyId);
    if (fault.isPresent()) {
      throw new HttpError(503, "no ticket was sold: " + fault.get());
    }
    Digest secret = Objects.requireNonNull(signer.passSecrets().get(keyId));
    List<Digest> ids = cameras.stream().map(it -> Digest.parse(it.id())).toList();
    long showSerial = cameras.stream().mapToLong(ShowEntry::serial).max().orElseThrow();
    long serial = sale.serialFor(keyId, secret, ids, now, expires, lifeS);
    String cluster = access.log().clusterId();
    String showingName = showing.map(Showing::name).orElse("");
    long startMs = showing.map(Showing::startMs).orElse(0L);
    Optional<Digest> twin = heldTwin.map(it -> Digest.parse(it.id()));
    List<Ticket> unnamed =
        IntStream.range(0, names.size())
            .mapToObj(
                i ->
                    new Ticket(
                        names.get(i),
                        showId,
                        keyId,
                        clock,
                        opens,
                        expires,
                        serial,
                        showSerial,
                        false,
                        cluster,
                        null,
                        List.of(),
                        new Ticket.Extras(places.get(i).text(), showingName, startMs, twin, terms),
                        null))
            .toList();
    List<Ticket> tickets = Precedence.name(unnamed, access.log());
    IntFunction<Sold> signOne =
        i -> {
          request.requireCaller();
          return new Sold(
              signer.issuer().sign(tickets.get(i)),
              door.sitesFor(places.get(i), showId, opens.isAfter(now) ? opens : null));
        };
    return turns.inTurn(
        tickets.size(),
        () -> signer.issuer().sign(tickets.getFirst()).length(),
        () -> answer(show, ids, threads.sign(tickets.size(), signOne)));
  }

  private Response answer(ShowEntry show, List<Digest> ids, List<Sold> sold) {
    issued.increment(sold.size());
    return Response.json(
        new Issued(
            show.id(),
            sold.stream().map(Sold::ticket).toList(),
            sold.stream().map(Sold::sites).toList(),
            ids.size() == 1 ? null : ids.stream().skip(1).map(Digest::toString).toList()));
  }
}
