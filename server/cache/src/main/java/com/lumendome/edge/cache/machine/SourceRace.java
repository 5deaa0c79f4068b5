package com.lumendome.edge.cache.machine;

import com.lumendome.edge.cache.machine.Answer.Failed;
import com.lumendome.edge.cache.machine.Answer.Reason;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes one fetch to the disk, the stores, the origins and the neighbors in turn. It asks the next
 * when the last has failed or fallen silent. None is cancelled: the first right answer wins.
 *
 * <p>A source that is only slow is waited for, since all sources may share one bucket, where a
 * second request would slow the first. Only base layers are asked for twice: when a viewer waits,
 * and now and then as a trial. They are small, and show whether the slowness is the source's own.
 * {@link SharpLag} covers what they cannot show.
 */
final class SourceRace {
  /** For a source's own work. It is a small part of a player's base buffer. */
  static final long PATIENCE_MS = 200;

  /** Two to open a connection, and then those of the fetch. */
  static final int PATIENCE_ROUND_TRIPS = 2 + SourceDelay.ROUND_TRIPS_A_FETCH;

  /** A viewer who waits for a base layer gives the disk only this long. */
  static final long BASE_DISK_PATIENCE_MS = 50;

  /** What nobody waits for yet is given longer, or busy origins would get every fetch twice. */
  private static final int AHEAD_PATIENCE = 4;

  /** How long sources are asked again, while a slow disk or a lost request may yet answer. */
  private static final long LAST_HOPE_MS = 5_000;

  private static final long NEVER = Long.MAX_VALUE;

  /** What all races share. */
  record Course(
      SourceRequests requests,
      Surplus surplus,
      Remotes remotes,
      DiskTier disk,
      Supply supply,
      CacheTime time) {}

  private final Fetch<?> fetch;
  private final Course course;
  private final Remotes remotes;
  private final CacheTime time;
  private final Consumer<Answer> finish;
  private final OwedAnswers owed;
  private final List<Remote> asked = new ArrayList<>(2);

  /** Those of them that then said nothing at all, and so may never have had the request. */
  private final List<Remote> silent = new ArrayList<>(0);

  private final List<Remote> deniers = new ArrayList<>(0);
  private String denial = "";
  private boolean askedDisk;
  private boolean awaitsDisk;
  private int surplusRequests;
  private String lastFailure = "there is no source";
  private boolean over;

  /** Whom it asked last, or null for the disk. */
  private @Nullable Remote awaited;

  private long askedAtMs;

  /** When the next source is asked too. */
  private long dueAtMs;

  /** {@code finish} takes the first right answer, or the verdict. */
  SourceRace(Fetch<?> fetch, Course course, Consumer<Answer> finish) {
    this.fetch = fetch;
    this.course = course;
    this.finish = finish;
    remotes = course.remotes();
    time = course.time();
    owed = new OwedAnswers(remotes, time);
  }

  /** It never finishes within this call. */
  void start() {
    askNext();
  }

  /** Somebody has come to wait for what was read ahead. */
  void hurry() {
    if (dueAtMs != NEVER) {
      dueAtMs = askedAtMs + patienceMs();
    }
  }

  void tick() {
    if (over) {
      return;
    }
    Remote source = awaited;
    if (source != null && !source.isNeighbor() && time.nowMs() - askedAtMs >= Remotes.NEAR_MS) {
      remotes.pinger(source).fetchWaits();
    }
    if (time.nowMs() >= dueAtMs) {
      overdue(source);
    } else if (source != null && mayAsk() && seemsDead(source) && next(false) != null) {
      askNext();
    } else if (source != null && asked.size() == 1) {
      askSecondIfCheap();
    }
  }

  private boolean seemsDead(Remote source) {
    long sinceMs = time.nowMs() - PATIENCE_MS - remotes.roundTripMs();
    return source.isDown()
        || (fetch.isUrgent()
            && !source.isNeighbor()
            && askedAtMs < sinceMs
            && source.isSilentSince(sinceMs));
  }

  /** From afar a viewer has no time for a second try. */
  private void askSecondIfCheap() {
    Remote second = fetch.isUrgent() && remotes.areFar() ? next(false) : null;
    if (second != null
        && mayAsk()
        && !second.isNeighbor()
        && remotes.pinger(second).idleConnections() > 0) {
      ask(second);
    }
  }

  private void overdue(@Nullable Remote late) {
    if (late != null && hasFallenSilent(late)) {
      late.fellSilent();
      askNext();
    } else if (late == null
        || fetch.isUrgent()
        || (!fetch.sharp && owed.size() == 1 && remotes.takeTrial())) {
      askNext();
    } else {
      tryOriginInPlaceOf(late);
      noteWait(false);
      dueAtMs = time.nowMs() + PATIENCE_MS;
    }
  }

  /**
   * The trial for sharp tiles, which are too large to ask for twice until no lower level is left.
   */
  private void tryOriginInPlaceOf(Remote late) {
    if (fetch.sharp
        && fetch.isOptional()
        && fetch.topLevel() == 1
        && late.kind == Remote.Kind.STORE
        && late.sharpLag.wasLateLately(time.nowMs())
        && time.nowMs() - askedAtMs >= SharpLag.TRIAL_AFTER_MS) {
      Remote origin = originThatIsUp();
      if (origin != null && mayAsk() && remotes.takeSharpTrial()) {
        ask(origin);
      }
    }
  }

  private @Nullable Remote originThatIsUp() {
    return remotes.first(fetch, it -> it.kind == Remote.Kind.ORIGIN && suits(it, false));
  }

  private boolean hasFallenSilent(Remote source) {
    long sinceMs = time.nowMs() - remotes.graceMs(source);
    return askedAtMs <= sinceMs && source.isSilentSince(sinceMs);
  }

  /** Less what the distance explains. Warming fills the sources on purpose, so it is left out. */
  private void noteWait(boolean came) {
    if (fetch.timely != null && fetch.isOptional()) {
      long pathMs = CachedShow.COLD_ROUND_TRIPS * remotes.roundTripMs();
      fetch.timely.waited(fetch, time.nowMs() - askedAtMs - pathMs, came, time.nowMs());
    }
  }

  /**
   * Sources that are down come last. Until then each gets a probe now and then, but only of what it
   * would have been asked for anyway.
   */
  private void askNext() {
    if (!mayAsk()) {
      dueAtMs = time.nowMs() + PATIENCE_MS;
      return;
    }
    if (awaited != null && !owed.isEmpty() && awaited.isSilentSince(askedAtMs)) {
      silent.add(awaited);
    }
    Remote next = nextThatIsUp();
    if (suitsDisk(next)) {
      askDisk();
      // A slow disk gets only copies, by which it can show that it is well again.
      if (!course.disk().isSlow()) {
        await(null);
        return;
      }
    }
    next = next == null ? next(true) : next;
    if (next == null) {
      runOut();
      return;
    }
    Remote lagging = next;
    Remote origin = fetch.sharp && lagging.sharpLag.lags() ? originThatIsUp() : null;
    next = origin == null ? next : origin;
    await(next);
    ask(next);
    if (origin != null && mayAsk() && lagging.sharpLag.takeProbe(time.nowMs())) {
      ask(lagging);
    }
    Remote taken = next;
    Remote probed = remotes.first(fetch, it -> it == taken || (it.isDown() && suits(it, true)));
    if (probed != null && probed != next && mayAsk() && probed.takeProbe()) {
      ask(probed);
    }
  }

  private boolean mayAsk() {
    return course.surplus().allows(fetch, owed.size());
  }

  /** The lane counts one request, until the race is over. */
  private void countSurplus() {
    int requests = over ? owed.size() : Math.max(0, owed.size() - 1);
    course.surplus().add(fetch, requests - surplusRequests);
    surplusRequests = requests;
  }

  /**
   * Stores share a crowd's load, so when one is slow the others mostly are too. A viewer who waits
   * for a base layer has no time to try them all before an origin.
   */
  private @Nullable Remote nextThatIsUp() {
    Remote other =
        fetch.isUrgent() && !owed.isEmpty()
            ? remotes.first(fetch, it -> it.kind != Remote.Kind.STORE && suits(it, false))
            : null;
    return other != null ? other : next(false);
  }

  private @Nullable Remote next(boolean down) {
    return remotes.first(fetch, remote -> suits(remote, down));
  }

  private boolean suits(Remote remote, boolean down) {
    boolean neighbors = fetch.need.asksNeighbors() && !fetch.skipsCopies;
    return remote.isDown() == down
        && (neighbors || !remote.isNeighbor())
        && !asked.contains(remote);
  }

  private boolean suitsDisk(@Nullable Remote otherwise) {
    boolean lastResort = !fetch.sharp && (otherwise == null || otherwise.isNeighbor());
    return !askedDisk
        && !fetch.skipsCopies
        && course.disk().hasRoom(lastResort)
        && course.disk().mayHold(fetch.wanted);
  }

  /** Every source has been asked. */
  private void runOut() {
    awaited = null;
    dueAtMs = NEVER;
    if (fetch.sharp) {
      course.supply().sharpFailed();
    } else if (fetch.isUrgent() && (owed.isEmpty() || remotes.isCutOff()) && !isDenied()) {
      course.supply().baseLacked(fetch.wanted.show());
    }
    boolean hopes = time.nowMs() - fetch.queuedAtMs < LAST_HOPE_MS;
    if (!owed.isEmpty()) {
      // A cut that has healed must not cost a viewer the timeouts of all that it swallowed.
      if (hopes && fetch.isUrgent() && fetch.need.asksNeighbors() && asked.removeAll(silent)) {
        silent.clear();
        dueAtMs = time.nowMs() + 1;
      }
    } else if (hopes && awaitsDisk) {
      asked.clear();
      dueAtMs = time.nowMs() + PATIENCE_MS;
    } else {
      time.after(0, () -> end(verdict()));
    }
  }

  private void await(@Nullable Remote source) {
    awaited = source;
    askedAtMs = time.nowMs();
    dueAtMs = askedAtMs + patienceMs();
  }

  private long patienceMs() {
    if (awaited == null) {
      return fetch.isUrgent() ? BASE_DISK_PATIENCE_MS : course.disk().patienceMs();
    }
    return remotes.patienceMs() * (fetch.need.now() ? 1 : AHEAD_PATIENCE);
  }

  private void askDisk() {
    askedDisk = true;
    awaitsDisk = true;
    course
        .disk()
        .read(
            fetch.wanted,
            answer -> {
              awaitsDisk = false;
              take(null, course.requests().checked(fetch, answer));
            });
  }

  private void ask(Remote remote) {
    asked.add(remote);
    OwedAnswers.Request request = owed.add(remote);
    countSurplus();
    course
        .requests()
        .ask(
            remote,
            fetch,
            answer -> {
              owed.remove(request);
              countSurplus();
              if (answer instanceof Failed failed) {
                note(remote, failed);
              } else {
                owed.served(request, fetch, !over);
              }
              take(remote, answer);
            });
  }

  private void note(Remote remote, Failed failed) {
    lastFailure = remote.name + ": " + failed.cause();
    if (failed.reason() == Reason.MISSING && !remote.isNeighbor() && !deniers.contains(remote)) {
      deniers.add(remote);
      denial = failed.cause();
    }
  }

  private void take(@Nullable Remote from, Answer answer) {
    if (over) {
      return;
    }
    if (!(answer instanceof Failed)) {
      win(from, answer);
    } else if (fetch.wanted instanceof Wanted.ShowFiles && isDenied()) {
      // A neighbor's copy would only bring a deleted show back.
      end(verdict());
    } else if (fetch.isOptional() && time.nowMs() - fetch.queuedAtMs >= LAST_HOPE_MS) {
      // Its segment has been played.
      end(verdict());
    } else if (awaited == from || owed.isEmpty()) {
      askNext();
    }
  }

  private void win(@Nullable Remote from, Answer answer) {
    fetch.fromDisk = from == null;
    noteWait(true);
    if (fetch.isUrgent()) {
      course.supply().baseCame(fetch.wanted.show());
    }
    if (from != null && !from.isNeighbor()) {
      for (Remote denier : deniers) {
        String what = StoredFile.Name.of(fetch.wanted).brief();
        denier.health.failed("it denies " + what + ", which " + from.name + " has: " + denial);
      }
    }
    end(answer);
  }

  private boolean isDenied() {
    return !deniers.isEmpty() && deniers.size() >= remotes.holders();
  }

  private Failed verdict() {
    StoredFile.Name what = StoredFile.Name.of(fetch.wanted);
    return isDenied()
        ? new Failed(Reason.MISSING, "no origin has " + what)
        : new Failed(Reason.REFUSED, "cannot fetch " + what + " (" + lastFailure + ")");
  }

  private void end(Answer answer) {
    if (!over) {
      over = true;
      countSurplus();
      finish.accept(answer);
    }
  }
}
