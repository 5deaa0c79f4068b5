package com.lumendome.origin;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.node.MachineLoop;
import com.lumendome.node.Node;
import com.lumendome.node.catalogue.ShowCatalogue;
import com.lumendome.node.catalogue.ShowEntry;
import com.lumendome.node.config.Settings;
import com.lumendome.node.http.Access;
import com.lumendome.node.http.HttpError;
import com.lumendome.node.http.Response;
import com.lumendome.node.keys.SigningSchedule;
import com.lumendome.node.keys.Ticket;
import com.lumendome.node.keys.TicketIssuer;
import com.lumendome.node.tickets.NodeAccess;
import com.lumendome.node.tickets.SaleOrder;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Issues tickets to the operator's storefront. */
public final class TicketOffice {
  public static final String ISSUE_PATH = "/v1/tickets";

  /** Over a second of signing on one core. */
  public static final int MAX_BATCH = 5_000;

  private static final Duration LONGEST_ADVANCE = Duration.ofDays(366);

  /**
   * A request for tickets, as it was sent.
   *
   * @param show an id, or a title, which stands for its newest version
   * @param lifeS the cluster's {@code ticket_life_s} if absent
   * @param opens when the tickets' life begins; at once if absent
   * @param after ignored. Storefronts for version 0.5.0 name the revocations that a sale follows
   */
  public record Order(
      @Nullable String show,
      @Nullable List<@Nullable String> viewers,
      @Nullable Integer lifeS,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Instant opens,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable Map<String, @Nullable String> after) {
    public Order(String show, List<@Nullable String> viewers, @Nullable Integer lifeS) {
      this(show, viewers, lifeS, null, null);
    }
  }

  /** The show's id, and a ticket for each viewer in the order's order. */
  public record Issued(String show, List<String> tickets) {}

  private record Signing(
      TicketIssuer issuer, Map<String, Digest> passSecrets, SigningSchedule schedule) {}

  private final Node node;
  private final Function<String, Optional<ShowEntry>> shows;
  private final NodeAccess access;
  private final SigningThreads threads;
  private final Counter issued;
  private volatile Signing signing;

  private TicketOffice(Node node, NodeAccess access, Function<String, Optional<ShowEntry>> shows) {
    this.node = node;
    this.shows = shows;
    this.access = access;
    threads = node.own(new SigningThreads(node.metrics()));
    issued = node.metrics().counter("lumen.tickets.issued");
    signing = readKeys(SigningSchedule.atStart(node.keys(), Instant.now(), MachineLoop.nowUs()));
  }

  static void install(Node node, NodeAccess access, Function<String, Optional<ShowEntry>> shows) {
    TicketOffice office = new TicketOffice(node, access, shows);
    node.onChange(_ -> office.followKeys());
    access.shareSecretsOf(() -> office.signing.passSecrets());
    access.routes().reportSigningKeyWith(() -> office.keyId(office.signing));
    node.routes()
        .post(ISSUE_PATH, Access.TICKETS, request -> office.issue(request.json(Order.class)));
  }

  private Signing readKeys(SigningSchedule schedule) {
    TicketIssuer issuer =
        new TicketIssuer(
            node.keys(), InstantSource.system(), AmazonCorrettoCryptoProvider.INSTANCE);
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
    List<String> names =
        viewers.stream()
            .map(name -> Ticket.checkViewer(Objects.requireNonNullElse(name, "")))
            .toList();
    SaleOrder sale = new SaleOrder(access);
    sale.catchUp();
    ShowEntry show =
        shows
            .apply(order.show())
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
    Digest showId = Digest.parse(show.id());
    Signing signer = signing;
    String keyId = keyId(signer);
    Digest secret = Objects.requireNonNull(signer.passSecrets().get(keyId));
    long serial = sale.serialFor(keyId, secret, showId, now, expires, lifeS);
    String cluster = access.log().clusterId();
    Optional<Digest> twin =
        access.log().part(ShowCatalogue.KIND).twinOf(show).map(it -> Digest.parse(it.id()));
    List<Ticket> tickets =
        names.stream()
            .map(
                viewer ->
                    new Ticket(
                        viewer,
                        showId,
                        keyId,
                        node.id(),
                        opens,
                        expires,
                        serial,
                        show.serial(),
                        false,
                        cluster,
                        null,
                        new Ticket.Extras("", "", 0, twin)))
            .toList();
    List<String> signed = threads.sign(signer.issuer(), tickets);
    issued.increment(signed.size());
    return Response.json(new Issued(show.id(), signed));
  }
}
