package com.lumendome.edge.server;

import static com.lumendome.node.MachineLoop.nowUs;

import com.lumendome.edge.server.port.TicketCheck;
import com.lumendome.edge.server.port.TicketWatch;
import com.lumendome.node.Node;
import com.lumendome.node.keys.Ticket;
import com.lumendome.node.tickets.Denial;
import com.lumendome.node.tickets.SharedAccess;
import com.lumendome.node.tickets.TicketJudge;
import com.lumendome.node.tickets.TicketJudge.Admitted;
import com.lumendome.protocol.SiteMessage.Neighbor;
import com.lumendome.protocol.SiteMessage.Neighbors;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/** Checks tickets by the node's keys and access rules, and goes on checking those it let in. */
final class NodeTickets implements TicketCheck, AutoCloseable {
  /** An eighth of the shortest ticket. A review of a full site takes well under a millisecond. */
  private static final Duration REVIEW_PERIOD = Duration.ofMillis(250);

  private final Node node;
  private final SharedAccess access;
  private final OriginRenewals renewals;

  /** One for each connection. */
  private final Set<TicketWatch> watches = ConcurrentHashMap.newKeySet();

  private final Thread reviewer =
      Thread.ofPlatform().name("tickets").daemon().unstarted(this::keepReviewing);

  NodeTickets(Node node, SharedAccess access) {
    this.node = node;
    this.access = access;
    renewals = new OriginRenewals(node);
    access.countConnectionsWith(
        change -> (int) watches.stream().filter(watch -> watch.isEndedBy(change)).count());
    reviewer.start();
  }

  @Override
  public Holder check(String text) {
    access.caughtUpRules();
    // Before the judge takes its copy of the rules, which is then at least as new.
    Admitted admitted = admit(text, access.judgeable());
    access.learnFrom(admitted.ticket());
    return new Holder(
        admitted.ticket().viewer(),
        admitted.ticket().show(),
        admitted.passed() ? Optional.empty() : Optional.of(admitted.toExpiry()),
        (renewed, ended) -> {
          TicketWatch watch =
              new TicketWatch(admitted, text, renewals::renew, renewed, ended, nowUs());
          watches.add(watch);
          return () -> watches.remove(watch);
        });
  }

  /** A site that is not informed can still tell that a ticket is bad. */
  private Admitted admit(String text, Predicate<Ticket> judgeable) {
    Optional<Ticket> ticket;
    try {
      Admitted admitted = TicketJudge.of(node.tickets(), access).admit(text);
      if (judgeable.test(admitted.ticket())) {
        return admitted;
      }
      ticket = Optional.of(admitted.ticket());
    } catch (Denial denial) {
      if (denial.kind() != Denial.Kind.SITE || denial.ticket().map(judgeable::test).orElse(true)) {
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

  private void keepReviewing() {
    try {
      while (true) {
        TicketJudge judge = TicketJudge.of(node.tickets(), access);
        boolean oldSites = access.hasOldSite();
        long nowUs = nowUs();
        watches.removeIf(watch -> !watch.review(judge, oldSites, nowUs));
        Thread.sleep(REVIEW_PERIOD);
      }
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }
}
