package com.lumendome.edge.server.port;

import com.lumendome.node.keys.Ticket;
import com.lumendome.node.tickets.AccessRules;
import com.lumendome.node.tickets.Denial;
import com.lumendome.node.tickets.TicketJudge;
import com.lumendome.node.tickets.TicketJudge.Admitted;
import com.lumendome.protocol.SiteMessage.Goodbye;
import com.lumendome.protocol.SiteMessage.Reason;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One connection's ticket: hands the viewer its pass, and says when the viewing must end. Its times
 * are monotonic. One thread at a time.
 *
 * <p>A site of version 0.2 refuses a pass, so while the cluster has one, the ticket is renewed at
 * an origin as that version does. The viewer then gets a pass only if that fails.
 */
public final class TicketWatch {
  /** The first seconds of a viewing need all of the viewer's link. */
  private static final long PASS_DELAY_US = 3_000_000;

  /** Viewers who joined together renew over this share of a life, and not all at once. */
  private static final double SPREAD = 0.1;

  /** A viewing that the site cannot judge goes on for two rounds of gossip, which may tell. */
  private static final long DOUBT_US = 5_000_000;

  private static final long MIN_RETRY_US = 200_000;
  private static final long MAX_RETRY_US = 10_000_000;

  private final Function<String, CompletableFuture<Admitted>> origins;
  private final Consumer<String> renewed;
  private final Consumer<Goodbye> ended;
  private volatile Admitted held;

  /** The pass, once the viewer has it. */
  private Optional<String> pass;

  private long lifeUs;
  private long passAtUs;
  private long renewAtUs;
  private long endAtUs;
  private long doubtedSinceUs = Long.MAX_VALUE;
  private @Nullable CompletableFuture<Admitted> renewal;

  /** {@code origins} turns a ticket or a pass into a fresh ticket. */
  public TicketWatch(
      Admitted admitted,
      String shown,
      Function<String, CompletableFuture<Admitted>> origins,
      Consumer<String> renewed,
      Consumer<Goodbye> ended,
      long nowUs) {
    this.origins = origins;
    this.renewed = renewed;
    this.ended = ended;
    held = admitted;
    pass = admitted.passed() ? Optional.of(shown) : Optional.empty();
    schedule(nowUs);
  }

  static Goodbye goodbye(Denial denial) {
    Reason reason =
        switch (denial.kind()) {
          case TICKET -> Reason.BAD_TICKET;
          case SHOW -> Reason.UNKNOWN_SHOW;
          // The one refusal after which every client tries another site.
          case SITE -> Reason.FULL;
        };
    return Goodbye.of(reason, String.valueOf(denial.getMessage()));
  }

  /** Any thread. */
  public boolean isEndedBy(AccessRules change) {
    return held.deniedBy(change).isPresent();
  }

  /** Returns whether the viewing goes on. */
  public boolean review(TicketJudge judge, boolean oldSites, long nowUs) {
    Optional<Denial> objection = judge.objection(held);
    boolean inDoubt = objection.filter(Denial::awaitsWitness).isPresent();
    doubtedSinceUs = inDoubt ? Math.min(doubtedSinceUs, nowUs) : Long.MAX_VALUE;
    if (objection.isPresent() && (!inDoubt || nowUs - doubtedSinceUs >= DOUBT_US)) {
      ended.accept(goodbye(objection.get()));
      return false;
    }
    if (nowUs >= endAtUs) {
      ended.accept(Goodbye.of(Reason.BAD_TICKET, "the ticket's viewing has ended"));
      return false;
    }
    if (renewal != null && renewal.isDone()) {
      finish(renewal, judge, nowUs);
      renewal = null;
    }
    if (!oldSites && nowUs >= passAtUs) {
      handPass(judge);
    }
    // With no secret for passes, the origins are of version 0.2.
    if ((oldSites || pass.isEmpty()) && renewal == null && nowUs >= renewAtUs) {
      renewal = origins.apply(pass.orElse(held.signed()));
    }
    return true;
  }

  private void finish(CompletableFuture<Admitted> done, TicketJudge judge, long nowUs) {
    if (done.isCompletedExceptionally()) {
      handPass(judge);
      renewAtUs = nowUs + Math.clamp(Math.abs(lifeUs) / 10, MIN_RETRY_US, MAX_RETRY_US);
    } else {
      held = done.join();
      pass = Optional.empty();
      renewed.accept(held.signed());
      schedule(nowUs);
    }
  }

  private void handPass(TicketJudge judge) {
    if (pass.isEmpty()) {
      pass = judge.pass(held);
      pass.ifPresent(renewed);
    }
  }

  private void schedule(long nowUs) {
    lifeUs = held.toExpiry().toSeconds() * 1_000_000 + held.toExpiry().toNanosPart() / 1_000;
    double share = 0.5 + ThreadLocalRandom.current().nextDouble(SPREAD);
    passAtUs = nowUs + Math.min(PASS_DELAY_US, lifeUs / 4);
    renewAtUs = pass.isPresent() ? nowUs : nowUs + (long) (lifeUs * share);
    endAtUs = nowUs + lifeUs + Ticket.VIEWING.toSeconds() * 1_000_000;
  }
}
