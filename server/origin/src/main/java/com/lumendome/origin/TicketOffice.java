package com.lumendome.origin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.node.MachineLoop;
import com.lumendome.node.Node;
import com.lumendome.node.config.Settings;
import com.lumendome.node.http.Access;
import com.lumendome.node.http.HttpError;
import com.lumendome.node.http.Request;
import com.lumendome.node.http.Response;
import com.lumendome.node.keys.SigningSchedule;
import com.lumendome.node.keys.Ticket;
import com.lumendome.node.keys.TicketIssuer;
import com.lumendome.node.tickets.AccessRules;
import com.lumendome.node.tickets.AccessRules.KeyUse;
import com.lumendome.node.tickets.Denial;
import com.lumendome.node.tickets.Receipt;
import com.lumendome.node.tickets.SharedAccess;
import com.lumendome.node.tickets.TicketJudge;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Issues tickets to the operator's storefront, and renews them for sites of version 0.2. */
public final class TicketOffice {
  public static final String ISSUE_PATH = "/v1/tickets";
  public static final String RENEW_PATH = "/v1/tickets/renew";

  /** About six seconds of signing on one core. */
  public static final int MAX_BATCH = 5_000;

  private static final Duration LONGEST_ADVANCE = Duration.ofDays(366);
  private static final int SAVE_WAIT_MS = 500;

  /**
   * Each change of a show's record sends all rules to every node, and there may be hundreds of
   * shows.
   */
  private static final Duration SHOW_LEAD = Duration.ofHours(6);

  /**
   * A request for tickets, as it was sent.
   *
   * @param show an id, or a title, which stands for its newest version
   * @param lifeS the cluster's {@code ticket_life_s} if absent
   * @param opens when the tickets' life begins; at once if absent
   * @param after by viewer, the {@link Receipt} of a revocation that this sale follows
   */
  public record Order(
      @Nullable String show,
      @Nullable List<@Nullable String> viewers,
      @Nullable Integer lifeS,
      // An origin of an earlier version refuses a name that it does not know.
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Instant opens,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable Map<String, @Nullable String> after) {
    public Order(String show, List<@Nullable String> viewers, @Nullable Integer lifeS) {
      this(show, viewers, lifeS, null, null);
    }

    Order withoutReceipts() {
      return new Order(show, viewers, lifeS, opens, null);
    }

    /** Each receipt's serial, by viewer. */
    private Map<String, Long> receipts() {
      Map<String, Long> serials = new HashMap<>();
      if (after != null) {
        after.forEach(
            (viewer, text) ->
                serials.put(
                    viewer, Receipt.parse(viewer, Objects.requireNonNullElse(text, "")).serial()));
      }
      return serials;
    }
  }

  /** The show's id, and a ticket for each viewer in the order's order. */
  public record Issued(String show, List<String> tickets) {}

  private record Signing(TicketIssuer issuer, SigningSchedule schedule) {
    String keyId() {
      return schedule.keyId(MachineLoop.nowUs());
    }
  }

  private final Node node;
  private final ShowList shows;
  private final SharedAccess access;
  private final Counter issued;
  private final Counter renewed;
  private volatile Signing signing;

  private TicketOffice(Node node, ShowList shows, SharedAccess access) {
    this.node = node;
    this.shows = shows;
    this.access = access;
    issued = node.metrics().counter("lumen.tickets.issued");
    renewed = node.metrics().counter("lumen.tickets.renewed");
    signing =
        new Signing(
            readKeys(node, access),
            SigningSchedule.atStart(
                node.keys(),
                key -> access.rules().keyUse(key).lastExpiryS() > 0,
                Instant.now(),
                MachineLoop.nowUs()));
  }

  private void followKeys() {
    signing =
        new Signing(
            readKeys(node, access), signing.schedule().updated(node.keys(), MachineLoop.nowUs()));
  }

  static void install(Node node, ShowList shows, SharedAccess access) {
    TicketOffice office = new TicketOffice(node, shows, access);
    node.onChange(_ -> office.followKeys());
    access.reportSigningKeyWith(() -> office.signing.keyId());
    node.routes()
        .post(ISSUE_PATH, Access.TICKETS, request -> office.issue(request.json(Order.class)))
        .post(RENEW_PATH, Access.NODE, office::renew);
  }

  private static TicketIssuer readKeys(Node node, SharedAccess access) {
    TicketIssuer issuer = new TicketIssuer(node.keys(), InstantSource.system());
    Map<String, KeyUse> uses = new HashMap<>();
    issuer.passSecrets().forEach((id, secret) -> uses.put(id, new KeyUse(secret.toString(), 0)));
    access.merge(AccessRules.ofKeys(uses));
    return issuer;
  }

  static void checkLife(int lifeS) {
    if (lifeS < Settings.MIN_TICKET_LIFE_S || lifeS > Settings.MAX_TICKET_LIFE_S) {
      throw new BadInputException(
          "a ticket lasts %d to %d s, not %d"
              .formatted(Settings.MIN_TICKET_LIFE_S, Settings.MAX_TICKET_LIFE_S, lifeS));
    }
  }

  private Response issue(Order order) {
    List<@Nullable String> viewers = order.viewers();
    if (order.show() == null
        || viewers == null
        || viewers.isEmpty()
        || viewers.size() > MAX_BATCH) {
      throw new BadInputException("name a show, and 1 to " + MAX_BATCH + " viewers");
    }
    int lifeS = Objects.requireNonNullElse(order.lifeS(), node.cluster().settings().ticketLifeS());
    checkLife(lifeS);
    Map<String, Long> receipts = order.receipts();
    Digest show =
        shows
            .find(order.show())
            .map(found -> Digest.parse(found.id()))
            .orElseThrow(() -> new HttpError(404, "no show has this id or title"));
    Instant now = Instant.now();
    Instant opens = Objects.requireNonNullElse(order.opens(), Ticket.OPEN);
    if (opens.isAfter(now.plus(LONGEST_ADVANCE))) {
      throw new BadInputException("a ticket opens within " + LONGEST_ADVANCE.toDays() + " days");
    }
    Instant expires = (order.opens() == null ? now : opens).plusSeconds(lifeS);
    if (expires.isBefore(now)) {
      throw new BadInputException("those tickets would have expired at " + expires);
    }
    Signing signer = signing;
    String keyId = signer.keyId();
    Ticket.SaleDate sold = saleDate();
    AccessRules rules = access.rules();
    long showSerial = rules.listing(show.toString()).serial();
    List<Ticket> tickets = new ArrayList<>();
    long unheardSerial = 0;
    for (String name : viewers) {
      String viewer = Objects.requireNonNullElse(name, "");
      long serial = rules.viewerSerial(AccessRules.revocationKey(viewer), show.toString());
      long receipt = receipts.getOrDefault(viewer, 0L);
      if (receipt > serial) {
        serial = receipt;
        unheardSerial = Math.max(unheardSerial, receipt);
      }
      tickets.add(
          new Ticket(
              viewer,
              show,
              keyId,
              node.id(),
              opens,
              expires,
              serial,
              showSerial,
              false,
              access.run(),
              sold));
    }
    if (unheardSerial > 0) {
      keepRevocationsAbove(unheardSerial);
    }
    recordUse(keyId, expires, Duration.ofSeconds(lifeS / 8));
    recordUse(show.toString(), expires, SHOW_LEAD);
    List<String> signed = tickets.parallelStream().map(signer.issuer()::sign).toList();
    issued.increment(signed.size());
    return Response.json(new Issued(show.toString(), signed));
  }

  /**
   * A revocation that this origin has missed would end a ticket that is sold after it. Serials are
   * the operator's clock, so such an origin dates its tickets, and notes that for later revocations
   * to go above.
   */
  private Ticket.@Nullable SaleDate saleDate() {
    access.caughtUpRules();
    if (!access.mayBeBehind()) {
      return null;
    }
    Ticket.SaleDate date = access.saleDate();
    keepRevocationsAbove(date.wallMs());
    return date;
  }

  private void keepRevocationsAbove(long serial) {
    recordUse(AccessRules.DATED_SALES, Instant.ofEpochMilli(serial).plusSeconds(1), Duration.ZERO);
  }

  /**
   * Takes a ticket or a pass, and asks nothing of the storage. The new ticket has the old one's key
   * and serials, so that it escapes neither a retirement nor a revocation.
   */
  private Response renew(Request request) {
    Ticket old;
    try {
      old =
          TicketJudge.of(node.tickets(), access).admit(new String(request.body(), UTF_8)).ticket();
    } catch (Denial denial) {
      throw new BadInputException(String.valueOf(denial.getMessage()), denial);
    }
    int lifeS = node.cluster().settings().ticketLifeS();
    Instant expires = Instant.now().plusSeconds(lifeS);
    String fresh =
        signing
            .issuer()
            .sign(
                new Ticket(
                    old.viewer(),
                    old.show(),
                    old.keyId(),
                    node.id(),
                    Ticket.OPEN,
                    expires,
                    old.viewerSerial(),
                    old.showSerial(),
                    false,
                    old.run(),
                    old.sold()));
    recordUse(old.keyId(), expires, Duration.ofSeconds(lifeS / 8));
    renewed.increment();
    return Response.bytes("application/jwt", fresh.getBytes(UTF_8));
  }

  /**
   * Keeps the key from being retired under these tickets, and their show from being left cold. The
   * record runs a little ahead, so that it seldom changes. Other nodes copy it, so a disk that
   * fails here stops no sale.
   */
  private void recordUse(String keyOrShow, Instant expires, Duration lead) {
    if (access.rules().keyUse(keyOrShow).lastExpiryS() < expires.getEpochSecond()) {
      KeyUse use = new KeyUse("", expires.plus(lead).getEpochSecond());
      access
          .merge(AccessRules.ofKeys(Map.of(keyOrShow, use)))
          .orTimeout(SAVE_WAIT_MS, TimeUnit.MILLISECONDS)
          .exceptionally(_ -> null)
          .join();
    }
  }
}
