package com.lumendome.edge.server.port;

import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.SiteMessage.Goodbye;
import com.lumendome.protocol.SiteMessage.Reason;
import com.lumendome.state.catalogue.Showing;
import com.lumendome.tickets.Denial;
import com.lumendome.tickets.TicketJudge;
import com.lumendome.tickets.TicketJudge.Admitted;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/**
 * One connection's ticket: hands the viewer its pass, and says when the viewing must end. Its times
 * are monotonic. One thread at a time.
 */
public final class TicketWatch {
  /** The first seconds of a viewing need all of the viewer's link. */
  private static final long PASS_DELAY_US = 3_000_000;

  /** A smaller change in the reckoning of a showing's start is not worth a message. */
  private static final long START_NEWS_US = 5_000;

  private final Admitted held;
  private final Consumer<SiteMessage> notices;
  private final Consumer<Goodbye> ended;
  private final long passAtUs;
  private final long endAtUs;
  private boolean hasPass;
  private long toldStartUs = Long.MIN_VALUE / 2;

  public TicketWatch(
      Admitted admitted, Consumer<SiteMessage> notices, Consumer<Goodbye> ended, long nowUs) {
    this.notices = notices;
    this.ended = ended;
    held = admitted;
    hasPass = admitted.passed();
    long lifeUs = TimeUnit.MICROSECONDS.convert(admitted.toExpiry());
    passAtUs = nowUs + Math.min(PASS_DELAY_US, lifeUs / 4);
    endAtUs = nowUs + TimeUnit.MICROSECONDS.convert(admitted.toEnd());
  }

  static Goodbye goodbye(Denial denial) {
    Reason reason =
        switch (denial.kind()) {
          case TICKET, EARLY -> Reason.BAD_TICKET;
          case SHOW -> Reason.UNKNOWN_SHOW;
          // The one refusal after which every client tries another site.
          case SITE -> Reason.FULL;
        };
    long untilOpenMs = denial.kind() == Denial.Kind.EARLY ? denial.untilOpen().toMillis() + 1 : 0;
    return new Goodbye(reason, untilOpenMs, String.valueOf(denial.getMessage()));
  }

  /** Tells the viewer of a showing when that starts, on the site's clock, if this is news. */
  public void tellStart(TicketJudge judge, ToLongFunction<Showing> startUsOf) {
    long startUs = judge.showingOf(held.ticket()).map(startUsOf::applyAsLong).orElse(toldStartUs);
    if (Math.abs(startUs - toldStartUs) > START_NEWS_US) {
      toldStartUs = startUs;
      notices.accept(new SiteMessage.ShowingStart(startUs));
    }
  }

  /** Unlike a review, it may be called beside another thread's. */
  public void endIfDenied(TicketJudge judge) {
    judge.objection(held).map(TicketWatch::goodbye).ifPresent(ended);
  }

  /** Returns why the viewing has ended, if it has. */
  public Optional<Denial> review(TicketJudge judge, long nowUs) {
    Optional<Denial> end =
        nowUs < endAtUs
            ? judge.objection(held)
            : Optional.of(new Denial(Denial.Kind.TICKET, "the ticket's viewing has ended"));
    if (end.isPresent()) {
      ended.accept(goodbye(end.get()));
    } else if (!hasPass && nowUs >= passAtUs) {
      Optional<String> pass = judge.pass(held);
      hasPass = pass.isPresent();
      pass.map(SiteMessage.Renewed::new).ifPresent(notices);
    }
    return end;
  }
}
