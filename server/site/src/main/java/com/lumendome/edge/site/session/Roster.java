package com.lumendome.edge.site.session;

import com.lumendome.edge.site.link.LinkBudget;
import com.lumendome.edge.site.link.ViewerPath;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.SiteMessage.Goodbye;
import com.lumendome.protocol.SiteMessage.Reason;
import com.lumendome.seats.Seat;
import com.lumendome.seats.SeatKeeper;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The site's sessions, one for a viewer, and what each holds until it ends. */
public final class Roster {
  /** Players bid twice a second, even when paused. */
  private static final long IDLE_US = 4_000_000;

  /**
   * A player need say nothing before its welcome, but one that has died must not keep its place.
   */
  private static final long IDLE_WAITING_US = 60_000_000;

  /** Viewers whose allowances are remembered after they leave, so reconnecting gains nothing. */
  private static final int MAX_REMEMBERED = 100_000;

  private final LinkBudget budget;
  private final SeatKeeper seats;
  private final Map<String, Session> byViewer = new HashMap<>();
  private final List<Session> sessions = new ArrayList<>();
  private final int sampleStride;
  private final List<Session> sampled = new ArrayList<>();
  private final List<MediaSession> streams = new ArrayList<>();
  private final LinkedHashMap<String, Allowances> allowances = new LinkedHashMap<>();
  private final HeldGoodbyes goodbyes = new HeldGoodbyes();
  private final Ledger ledger;
  private boolean untidy;

  /** Hears of each session that comes and goes, so no way in or out can pass the books by. */
  public interface Ledger {
    void book(Session session, long nowUs);

    void release(Session session);
  }

  public record Allowances(BaseAllowance base, UploadAllowance uploads) {}

  /** One viewer in {@code sampleStride} is among the {@link #sampledPaths}. */
  public Roster(LinkBudget budget, SeatKeeper seats, int sampleStride, Ledger ledger) {
    this.ledger = ledger;
    this.sampleStride = sampleStride;
    this.budget = budget;
    this.seats = seats;
  }

  public int size() {
    return byViewer.size();
  }

  public @Nullable Session of(String viewer) {
    return byViewer.get(viewer);
  }

  public void add(Session session, AdmissionState place, long nowUs) {
    session.admit(place);
    ledger.book(session, nowUs);
    byViewer.put(session.viewer, session);
    sessions.add(session);
    if (session.viewer.hashCode() % sampleStride == 0) {
      sampled.add(session);
    }
    session.visitBy(Long.MIN_VALUE);
  }

  public Allowances allowances(Session session, long nowUs) {
    Allowances known = allowances.get(session.viewer);
    Allowances held =
        known == null
            ? new Allowances(new BaseAllowance(nowUs), new UploadAllowance(nowUs))
            : known;
    allowances.putLast(session.viewer, held);
    if (allowances.size() > MAX_REMEMBERED) {
      allowances.pollFirstEntry();
    }
    return held;
  }

  public void startStream(Session session, TileSource.Show show, long nowUs) {
    BaseAllowance allowance = allowances(session, nowUs).base();
    if (!session.rested()) {
      allowance.connected(session.show, session.playhead(), nowUs);
    }
    MediaSession stream = session.startStream(show, allowance);
    streams.add(stream);
    stream.base.fetchNext(nowUs);
    stream.advance(nowUs);
  }

  /** Why an open session has to end, or null. It changes nothing, so any shard may ask. */
  public static @Nullable Goodbye goodbyeFor(Session session, long nowUs) {
    Seat seat = session.seat();
    if (seat != null && hasLostItsSeat(session)) {
      return displaced(seat.supersededBy(), seat.isOutlasted());
    }
    if (hasFallenSilent(session, nowUs)) {
      return Goodbye.of(Reason.IDLE, "nothing was heard for " + idleUs(session) / 1_000_000 + " s");
    }
    return session.stream() != null && session.stream().show.gone() ? unknownShow(session) : null;
  }

  public static boolean hasFallenSilent(Session session, long nowUs) {
    long excusedAtUs = session.stream() == null ? session.reportedAtUs : session.keptWaitingAtUs;
    return Math.min(session.clock.silentUs(nowUs), nowUs - excusedAtUs) > idleUs(session);
  }

  private static long idleUs(Session session) {
    return session.stream() == null ? IDLE_WAITING_US : IDLE_US;
  }

  /** Ends a session that the tick has visited, or sets its next visit. */
  public void review(Session session, long nowUs) {
    Goodbye goodbye = goodbyeFor(session, nowUs);
    if (goodbye == null) {
      session.review(nowUs);
      return;
    }
    if (hasLostItsSeat(session)) {
      handOver(session);
    }
    dismiss(session, goodbye);
  }

  /** Asks so many more viewers to move to another site. */
  public void askToLeave(int count) {
    sessions().stream()
        .filter(session -> !session.askedToLeave())
        .limit(count)
        .forEach(Session::askToLeave);
  }

  /** Ends a session whose connection has ended. */
  public void release(Session session) {
    if (isSent(session)) {
      handOver(session);
    }
    end(session);
  }

  /** Ends a session that its viewer has given up, to bid elsewhere. */
  public void rest(Session session) {
    session.outbox.sendConfirmations();
    handOver(session);
    end(session);
  }

  public void dismiss(Session session, Goodbye goodbye) {
    if (session.open()) {
      session.outbox.sendConfirmations();
      session.sayGoodbye(goodbye);
      end(session);
    }
  }

  /** Ends up to so many sessions that had reached the show's end by then. */
  public void dismissFinished(int most, long byUs) {
    for (Session session :
        sessions().stream().filter(it -> it.hadFinishedBy(byUs)).limit(most).toList()) {
      // After a counter that is not its own, a player stays away until it needs something.
      long rival = session.hello.counter() % Hello.MAX_COUNTER + 1;
      dismiss(session, new Goodbye(Reason.IDLE, rival, "the show has ended, and others wait"));
    }
  }

  /** Ends a session for another of its viewer, which has just come. */
  public void displace(Session loser, Session winner, long nowUs) {
    loser.outbox.sendConfirmations();
    end(loser);
    goodbyes.add(loser, winner, nowUs);
  }

  public void tick(long nowUs) {
    goodbyes.tick(nowUs);
  }

  private void end(Session session) {
    if (!session.open()) {
      return;
    }
    session.end();
    untidy = true;
    if (byViewer.remove(session.viewer, session)) {
      ledger.release(session);
    }
    if (session.seat() != null) {
      seats.drop(session.seat());
    }
  }

  /** The open sessions, oldest first. Ending one does not disturb a walk over this list. */
  public List<Session> sessions() {
    tidy();
    return sessions;
  }

  public List<ViewerPath> sampledPaths() {
    tidy();
    return sampled.stream().map(session -> session.path).toList();
  }

  public List<MediaSession> streams() {
    tidy();
    return streams;
  }

  public static Goodbye unknownShow(Session session) {
    return Goodbye.of(Reason.UNKNOWN_SHOW, "the origins have no show " + session.show);
  }

  /** A player stops when it is superseded, so that is said only of a winner that is watched. */
  public static Goodbye displaced(long winningCounter, boolean watched) {
    return watched
        ? new Goodbye(Reason.SUPERSEDED, winningCounter, "this viewer has a newer connection")
        : new Goodbye(Reason.IDLE, winningCounter, "this viewer has another connection");
  }

  private static boolean hasLostItsSeat(Session session) {
    Seat seat = session.seat();
    return seat != null && seat.supersededBy() >= 0 && (seat.isOutlasted() || isSent(session));
  }

  /** Whether the site has asked it to go elsewhere. */
  private static boolean isSent(Session session) {
    return session.askedToLeave() || session.residence().isMoving();
  }

  /**
   * A viewer that goes to another site need not wait for its seat to lapse. The tick's margin after
   * its last grant lets a viewer's record show that two sites' grants were apart.
   */
  private void handOver(Session session) {
    if (session.open() && session.seat() != null) {
      seats.handOver(session.seat(), budget.untilUs() + LinkBudget.TICK_US / 2);
    }
  }

  private void tidy() {
    if (untidy) {
      sampled.removeIf(session -> !session.open());
      sessions.removeIf(session -> !session.open());
      streams.removeIf(stream -> !stream.session.open());
      untidy = false;
    }
  }
}
