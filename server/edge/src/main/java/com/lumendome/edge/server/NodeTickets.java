package com.lumendome.edge.server;

import static com.lumendome.transport.MachineLoop.nowUs;

import com.lumendome.edge.server.about.AboutDesk;
import com.lumendome.edge.server.port.TicketCheck;
import com.lumendome.edge.server.port.TicketWatch;
import com.lumendome.edge.site.link.Sale;
import com.lumendome.keys.Ticket;
import com.lumendome.media.Digest;
import com.lumendome.node.Node;
import com.lumendome.node.door.FrontDoor;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.SiteMessage.Neighbor;
import com.lumendome.protocol.SiteMessage.Neighbors;
import com.lumendome.routing.AddressRanges;
import com.lumendome.routing.ViewerPlace;
import com.lumendome.state.access.AccessState;
import com.lumendome.state.catalogue.Showing;
import com.lumendome.tickets.AccessRoutes;
import com.lumendome.tickets.Denial;
import com.lumendome.tickets.NodeAccess;
import com.lumendome.tickets.TicketJudge;
import com.lumendome.tickets.TicketJudge.Admitted;
import java.net.InetAddress;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Checks tickets by the node's keys and control state, and goes on checking those it let in. */
final class NodeTickets implements TicketCheck, AutoCloseable {
  /** An eighth of the shortest ticket. A review of a full site takes well under a millisecond. */
  private static final Duration REVIEW_PERIOD = Duration.ofMillis(250);

  /** A site that has just started is likely to catch up within this time, so viewers wait. */
  private static final long START_WAIT_US = 2_000_000;

  /** A command asks for a count within seconds, and others are never asked for. */
  private static final int COUNTS_KEPT = 4_096;

  private final Node node;
  private final NodeAccess access;
  private final FrontDoor door;
  private final AboutDesk notes;
  private final long startedUs = nowUs();

  /** How many connections each revocation's serial, and each show's id, has lately ended. */
  private final SequencedMap<String, Integer> ended = new LinkedHashMap<>();

  /** One for each connection. */
  private final Set<TicketWatch> watches = ConcurrentHashMap.newKeySet();

  private final Thread reviewer =
      Thread.ofPlatform().name("tickets").daemon().unstarted(this::keepReviewing);

  NodeTickets(Node node, NodeAccess access, FrontDoor door) {
    this.door = door;
    this.node = node;
    this.access = access;
    notes = new AboutDesk(node, access.log());
    access.routes().endConnectionsWith(this::endConnections);
    reviewer.start();
  }

  @Override
  public boolean isStarting() {
    return !access.hasAskedForClocks() || (nowUs() < startedUs + START_WAIT_US && isCatchingUp());
  }

  @Override
  public Holder check(Caller caller) {
    Admitted admitted = admit(caller);
    Ticket sold = admitted.sold();
    Sale sale =
        new Sale(
            Optional.of(sold.show()).filter(_ -> !sold.terms().cameras().isEmpty()),
            sold.terms().range(),
            sold.terms().order(),
            checkCountry(sold, caller.from()));
    return holder(admitted, sold.cameras().get(caller.camera()).show(), sale);
  }

  @Override
  public AboutDesk.Page about(Caller caller, String path, int atS) {
    Ticket ticket;
    boolean open = true;
    try {
      try {
        ticket = admit(caller).sold();
      } catch (Denial denial) {
        // A page shows the title and the poster while it counts down.
        ticket =
            denial
                .ticket()
                .filter(_ -> denial.kind() == Denial.Kind.EARLY)
                .orElseThrow(() -> denial);
        open = false;
      }
      checkCountry(ticket, caller.from());
    } catch (Denial denial) {
      throw denial.overHttp();
    }
    return notes.answer(
        new AboutDesk.Question(path, caller.ticket(), ticket, open, caller.camera(), atS));
  }

  private Holder holder(Admitted admitted, Digest camera, Sale sale) {
    long checkedUs = nowUs();
    return new Holder(
        admitted.ticket().viewer(),
        admitted.ticket().show(),
        admitted.passed() ? Optional.empty() : Optional.of(admitted.toExpiry()),
        (notices, goodbye) -> {
          TicketWatch watch = new TicketWatch(admitted, notices, goodbye, checkedUs);
          watch.tellStart(access.judge(), this::startUs);
          watches.add(watch);
          // A revocation that was confirmed since the ticket's check did not find this connection.
          watch.endIfDenied(access.judge());
          return () -> watches.remove(watch);
        },
        ViewerPlace.parse(admitted.ticket().extras().near()),
        sale,
        admitted.ticket().show().equals(camera)
            ? Optional.empty()
            : Optional.of(holder(admitted.watching(camera, camera), camera, sale)));
  }

  /** An address that the table does not list is in none of a ticket's countries. */
  private String checkCountry(Ticket ticket, InetAddress from) {
    AddressRanges table = door.ranges();
    String country = table.countryOf(from);
    List<String> allowed = ticket.terms().countries();
    if (allowed.isEmpty() || allowed.contains(country)) {
      return country;
    }
    throw table.hasCountries()
        ? new Denial(
            Denial.Kind.TICKET,
            "the ticket does not hold in " + (country.isEmpty() ? "the viewer's country" : country),
            ticket)
        : new Denial(Denial.Kind.SITE, "this site has no table of countries", ticket);
  }

  @Override
  public Optional<SiteMessage.Directions> direct(Holder holder, InetAddress from) {
    FrontDoor.SiteUrls to =
        door.direct(
            holder.viewer(), door.placeOf(holder.place(), Optional.of(from)), holder.show());
    return Optional.of(new SiteMessage.Directions(to.sites(), to.refuges(), to.far(), to.close()));
  }

  /** Whether it cannot judge yet, and so admits nobody. */
  boolean isCatchingUp() {
    return !access.informed();
  }

  /** A site that is not informed can still tell that a ticket is forged, or out of its time. */
  private Admitted admit(Caller caller) {
    boolean informed = access.informed();
    Optional<Ticket> ticket;
    try {
      Admitted admitted =
          access
              .judge()
              .admit(caller.ticket(), caller.camera(), caller.prefersTwin(), caller.waited());
      if (informed) {
        return admitted;
      }
      ticket = Optional.of(admitted.ticket());
    } catch (Denial denial) {
      boolean fromTheTicket =
          denial.kind() == Denial.Kind.EARLY
              || (denial.kind() == Denial.Kind.TICKET && denial.serial() == 0);
      if (informed || fromTheTicket) {
        throw denial;
      }
      ticket = denial.ticket();
    }
    throw new Denial(
        Denial.Kind.SITE,
        "this site has heard no other node that is up to date since it started",
        ticket.orElse(null));
  }

  /** Their room is not known on this thread. */
  @Override
  public List<Neighbor> neighbors() {
    return new SitePlan(node.cluster(), node.id())
        .neighborUrls().values().stream()
            .limit(Neighbors.MAX)
            .map(url -> new Neighbor(url, 1))
            .toList();
  }

  @Override
  public void close() {
    reviewer.interrupt();
  }

  private synchronized List<Integer> endConnections(List<AccessRoutes.Commit> commits) {
    review();
    return commits.stream().map(this::takeCount).toList();
  }

  private int takeCount(AccessRoutes.Commit commit) {
    List<String> causes =
        commit.shows().isEmpty()
            ? List.of(String.valueOf(AccessState.serialAt(commit.index())))
            : commit.shows();
    return causes.stream()
        .mapToInt(cause -> Objects.requireNonNullElse(ended.remove(cause), 0))
        .sum();
  }

  private synchronized void review() {
    TicketJudge judge = access.judge();
    long nowUs = nowUs();
    watches.removeIf(
        watch -> {
          Optional<Denial> end = watch.review(judge, nowUs);
          watch.tellStart(judge, this::startUs);
          end.ifPresent(this::count);
          return end.isPresent();
        });
  }

  private long startUs(Showing showing) {
    return TimeUnit.MICROSECONDS.convert(access.untilStartOf(showing)) + nowUs();
  }

  private void count(Denial end) {
    String cause =
        end.kind() == Denial.Kind.SHOW
            ? end.ticket().orElseThrow().show().toString()
            : String.valueOf(end.serial());
    ended.merge(cause, 1, Integer::sum);
    if (ended.size() > COUNTS_KEPT) {
      ended.pollFirstEntry();
    }
  }

  private void keepReviewing() {
    try {
      while (true) {
        review();
        Thread.sleep(REVIEW_PERIOD);
      }
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }
}
