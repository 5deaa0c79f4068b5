package com.lumendome.edge.cache.machine.fetch;

import static com.lumendome.edge.cache.machine.source.Remotes.PATIENCE_MS;

import com.lumendome.edge.cache.machine.disk.DiskTier;
import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.edge.cache.machine.port.Answer.Failed;
import com.lumendome.edge.cache.machine.port.Answer.Reason;
import com.lumendome.edge.cache.machine.port.CacheTime;
import com.lumendome.edge.cache.machine.port.SegmentKey;
import com.lumendome.edge.cache.machine.port.Wanted;
import com.lumendome.edge.cache.machine.source.OwnerRank;
import com.lumendome.edge.cache.machine.source.Remote;
import com.lumendome.edge.cache.machine.source.Remotes;
import com.lumendome.edge.cache.machine.source.SourceDelay;
import com.lumendome.media.Grid;
import com.lumendome.transport.pacing.FetchClass;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Takes one fetch to the disk, and then to each source of its {@link SourceOrder}. It asks the next
 * when the last has failed or fallen silent. None is cancelled: the first right answer wins.
 *
 * <p>A source that is only slow is waited for, since all sources may share one bucket, where a
 * second request would slow the first. Only the lowest levels are asked for twice: a base layer
 * when a viewer waits, and each layer now and then as a trial, which shows whether the slowness is
 * the source's own.
 */
public final class SourceRace {

  /** A viewer who waits for a base layer gives the disk only this long. */
  public static final long BASE_DISK_PATIENCE_MS = 50;

  /** What nobody waits for yet is given longer, or busy origins would get every fetch twice. */
  private static final int AHEAD_PATIENCE = 4;

  /** How long sources are asked again, while a slow disk or a lost request may yet answer. */
  private static final long LAST_HOPE_MS = 5_000;

  /** A crowded path loses pings, and TCP takes this long to send one for the third time. */
  private static final long CROWDED_SILENCE_MS = 1_000;

  /** An owner is pinged while a fetch waits. A viewer's base layer goes round it after so long. */
  private static final long OWNER_SILENCE_MS = 150;

  /** Its stand-in fetches all anew, so other fetches wait so many times as long. */
  private static final int OWNER_GRACE = 4;

  /** A crowd's tiles are asked for three seconds ahead, and others' later. */
  private static final long SHARP_TRIAL_AFTER_MS = 2_000;

  private static final long NEVER = Long.MAX_VALUE;

  /** What all races share. {@code queue} takes a fetch that must wait its turn for the sources. */
  record Shared(
      SourceRequests requests,
      ExtraRequests surplus,
      Remotes remotes,
      DiskTier disk,
      SourceSupply supply,
      CacheTime time,
      Consumer<Fetch<?>> queue) {}

  private final Fetch<?> fetch;
  private final Shared shared;
  private final Remotes remotes;
  private final CacheTime time;
  private final Consumer<Answer> finish;
  private final OwedAnswers owed;
  private final SourceOrder order;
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

  private OwnerRank awaitedRank = OwnerRank.NONE;
  private long askedAtMs;

  /** When the next source is asked too. */
  private long dueAtMs = NEVER;

  /** While it waits to ask again. If its class rises meanwhile, it asks at once. */
  private @Nullable FetchClass refusedAs;

  private boolean queued;
  private boolean hurried;

  /** {@code finish} takes the first right answer, or the verdict. */
  SourceRace(Fetch<?> fetch, Shared shared, Consumer<Answer> finish) {
    this.fetch = fetch;
    this.shared = shared;
    this.finish = finish;
    remotes = shared.remotes();
    time = shared.time();
    owed = new OwedAnswers(remotes, time);
    order = new SourceOrder(fetch, remotes);
  }

  /** Starts it, or goes on once it has been admitted. It never finishes within this call. */
  void goOn() {
    hurried = isWaitedFor();
    askNext();
  }

  void tick() {
    if (over) {
      return;
    }
    if (!hurried && isWaitedFor()) {
      hurried = true;
      dueAtMs = dueAtMs == NEVER ? NEVER : askedAtMs + patienceMs();
    }
    if (refusedAs != null && refusedAs != fetch.classAt(time.nowMs())) {
      dueAtMs = time.nowMs();
    }
    Remote source = awaited;
    if (source != null && awaitsOwner()) {
      order.waitsForOwner(source, time.nowMs());
    }
    if (source != null && isTimeToPing(source)) {
      remotes.fetchWaitsFor(source, fetch.need.hasDeadline() || fetch.waiters.isEmpty());
    }
    if (source != null && !source.isDown() && isSilentOwner(source)) {
      source.fellSilent();
    }
    if (!fetch.sharp) {
      noteWait(false);
    }
    if (time.nowMs() >= dueAtMs) {
      overdue(source);
    } else if (source != null
        && mayAsk()
        && (seemsDead(source) || (awaitsOwner() && !order.mayWaitFor(awaitedRank, time.nowMs())))
        && next(false) != null) {
      askNext();

    } else if (source != null && asked.size() == 1 && shared.requests().mayRush(fetch)) {
      askSecondIfCheap();
    }
  }

  /** From afar a viewer has no time for a second try. */
  private void askSecondIfCheap() {
    Remote second = next(false);
    if (second != null
        && awaitedRank == OwnerRank.NONE
        && !remotes.areNarrow()
        && mayAsk()
        && !second.isSite()
        && remotes.pinger(second).idleConnections() > 0) {
      ask(second);
    }
  }

  private boolean isUrgent() {
    return fetch.isUrgent(time.nowMs());
  }

  private boolean isWaitedFor() {
    return fetch.sharp ? fetch.need.dueAtMs() <= time.nowMs() : isUrgent();
  }

  private boolean awaitsOwner() {
    return awaited != null && awaited.isSite() && awaitedRank != OwnerRank.LAST_RESORT;
  }

  /** A crowd's site waits for twenty owners at once, and their pings would outnumber its calls. */
  private boolean isTimeToPing(Remote source) {
    long sinceMs = time.nowMs() - OWNER_SILENCE_MS;
    return (awaitsOwner() && !mayStall())
        ? askedAtMs <= sinceMs && source.isSilentSince(sinceMs)
        : time.nowMs() - askedAtMs >= Remotes.NEAR_MS;
  }

  private boolean mayStall() {
    return !fetch.sharp && fetch.need.hasDeadline();
  }

  private boolean isSilentOwner(Remote source) {
    int grace = mayStall() ? 1 : OWNER_GRACE;
    long sinceMs = time.nowMs() - grace * (OWNER_SILENCE_MS + source.delay.roundTripMs());
    return awaitsOwner()
        && askedAtMs < sinceMs
        && source.isSilentSince(sinceMs)
        && !time.wasHeldUpSince(sinceMs);
  }

  private boolean seemsDead(Remote source) {
    long sinceMs = time.nowMs() - PATIENCE_MS - remotes.roundTripMs();
    return source.isDown()
        || (isUrgent()
            && !source.isSite()
            && askedAtMs < sinceMs
            && source.isSilentSince(sinceMs)
            && !isHeldUpByLoad(source));
  }

  private void overdue(@Nullable Remote late) {
    if (late == null && awaitsDisk && shared.disk().isQuick(fetch.wanted)) {
      dueAtMs = time.nowMs() + 1;
    } else if (late != null && hasFallenSilent(late)) {
      late.fellSilent();
      askNext();
    } else if (late == null || (!isHeldUpByLoad(late) && (isUrgent() || takesTrial(late)))) {
      askNext();
    } else {
      noteWait(false);

      dueAtMs = time.nowMs() + PATIENCE_MS;
    }
  }

  /**
   * Whether the source is only as slow as its load makes it. A second request would then add to the
   * load, whichever source got it.
   */
  private boolean isHeldUpByLoad(Remote source) {
    long nowMs = time.nowMs();
    if (source.isSite()) {
      return false;
    }
    boolean losesPings = source.delay.wasQueuedSince(nowMs - FillWindow.CROWDED_MS);
    long silenceMs = losesPings ? CROWDED_SILENCE_MS : PATIENCE_MS;
    return shared.requests().isBacklogged()
        && !source.isSilentSince(nowMs - silenceMs - remotes.roundTripMs());
  }

  private boolean takesTrial(Remote late) {
    // A cache may have base layers at hand and take seconds for all else, so they cannot tell.
    boolean suits =
        !fetch.sharp
            || (fetch.isOptional()
                && late.kind == Remote.Kind.STORE
                && time.nowMs() - askedAtMs
                    >= (isWaitedFor() ? remotes.graceMs(late) : SHARP_TRIAL_AFTER_MS));
    return suits && fetch.topLevel() <= 1 && owed.size() == 1 && remotes.takeTrial(fetch.sharp);
  }

  private @Nullable Remote originThatIsUp() {
    return first(it -> it.kind == Remote.Kind.ORIGIN && suits(it, false));
  }

  private boolean hasFallenSilent(Remote source) {
    long sinceMs = time.nowMs() - remotes.graceMs(source);
    return askedAtMs <= sinceMs && source.isSilentSince(sinceMs) && !isHeldUpByLoad(source);
  }

  /** Less what the distance explains. Warming fills the sources on purpose, so it is left out. */
  private void noteWait(boolean came) {
    if (fetch.storeLevel != null
        && (fetch.sharp ? fetch.isOptional() : fetch.need.hasDeadline())
        && awaited != null) {
      // In slow start, each lower level takes a round trip less.
      int roundTrips = SourceDelay.COLD_ROUND_TRIPS - (Grid.TOP_LEVEL - fetch.topLevel());
      long pathMs = roundTrips * remotes.roundTripMs();
      if (remotes.leadsToStore(awaited)) {
        fetch.storeLevel.waited(fetch, time.nowMs() - askedAtMs - pathMs, came, time.nowMs());
      }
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
    if (suitsDisk()) {
      askDisk();
      // A slow disk gets only copies, by which it can show that it is well again.
      if (!shared.disk().isSlow(fetch.wanted)) {
        await(null);
        return;
      }
    }
    if (!fetch.admitted) {
      awaited = null;
      dueAtMs = NEVER;
      if (!queued) {
        queued = true;
        shared.queue().accept(fetch);
      }
      return;
    }
    Remote next = nextThatIsUp();
    next = next == null ? first(it -> !it.isSite() && suits(it, true)) : next;
    next = next == null ? next(true) : next;
    if (next == null) {
      runOut();
      return;
    }
    await(next);
    ask(next);
    Remote taken = next;
    Remote probed = first(it -> it == taken || suits(it, true));
    if (probed != null && probed != next && mayAsk() && probed.takeProbe()) {
      ask(probed);
    }
  }

  private boolean mayAsk() {
    return shared.surplus().allows(fetch, isUrgent(), owed.size());
  }

  /** One request is no surplus, until the race is over. */
  private void countSurplus() {
    int requests = over ? owed.size() : Math.max(0, owed.size() - 1);
    shared.surplus().add(fetch, requests - surplusRequests);
    surplusRequests = requests;
  }

  /**
   * Stores share a crowd's load, so when one is slow the others mostly are too. A viewer who waits
   * for a base layer has no time to try them all, or every owner, before an origin, unless the
   * origins are narrow.
   */
  private @Nullable Remote nextThatIsUp() {
    boolean staysWithOwners = awaitsOwner() && remotes.areNarrow();
    Remote other = isUrgent() && !owed.isEmpty() && !staysWithOwners ? originThatIsUp() : null;
    return other != null ? other : next(false);
  }

  private @Nullable Remote first(Predicate<Remote> suits) {
    return order.first(time.nowMs(), suits);
  }

  private @Nullable Remote next(boolean down) {
    return first(remote -> suits(remote, down));
  }

  private boolean suits(Remote remote, boolean down) {
    return remote.isDownFor(fetch.sharp) == down && !asked.contains(remote);
  }

  private boolean suitsDisk() {
    boolean lastResort =
        !fetch.sharp && remotes.first(fetch.wanted, fetch.forCrowd, it -> suits(it, false)) == null;
    return !askedDisk
        && !fetch.skipsCopies
        && shared.disk().hasRoom(fetch.wanted, lastResort)
        && shared.disk().mayHold(fetch.wanted);
  }

  /** Every source has been asked. */
  private void runOut() {
    awaited = null;
    dueAtMs = NEVER;
    if (fetch.sharp) {
      shared.supply().sharpFailed();
    } else if (isUrgent() && (owed.isEmpty() || remotes.isCutOff()) && !isDenied()) {
      shared.supply().baseLacked(fetch.wanted.show());
    }
    boolean hopes = time.nowMs() - fetch.queuedAtMs < LAST_HOPE_MS;
    if (!owed.isEmpty()) {
      // A cut that has healed must not cost a viewer the timeouts of all that it swallowed.
      if (hopes && isUrgent() && fetch.need.hasLastResort() && asked.removeAll(silent)) {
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
    refusedAs = null;
    awaited = source;
    awaitedRank = source == null ? OwnerRank.NONE : order.rankOf(source);
    askedAtMs = time.nowMs();

    dueAtMs = awaitsOwner() ? NEVER : askedAtMs + patienceMs();
    if (source != null && awaitsOwner()) {
      order.waitsForOwner(source, askedAtMs);
    } else {
      order.leavesOwners(askedAtMs);
    }
  }

  private long patienceMs() {
    if (awaited == null) {
      return isUrgent() ? BASE_DISK_PATIENCE_MS : shared.disk().patienceMs();
    }
    return remotes.patienceMs() * (isWaitedFor() ? 1 : AHEAD_PATIENCE);
  }

  private void askDisk() {
    askedDisk = true;
    awaitsDisk = true;
    shared
        .disk()
        .read(
            fetch.wanted,
            isUrgent(),
            answer -> {
              awaitsDisk = false;
              take(null, shared.requests().checked(fetch, answer));
            });
  }

  private void ask(Remote remote) {
    asked.add(remote);
    if (remote.isSite()) {
      remotes.askedOwner(remote);
    }
    OwedAnswers.Request request = owed.add(remote);
    countSurplus();
    shared
        .requests()
        .ask(
            remote,
            order.rankOf(remote),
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
    if (remote.isSite()) {
      order.failedAt(remote, failed.reason(), time.nowMs());
    }
    lastFailure = remote.name + ": " + failed.cause();
    if (failed.reason() == Reason.MISSING && !remote.isSite() && !deniers.contains(remote)) {
      deniers.add(remote);
      denial = failed.cause();
    }
  }

  private void take(@Nullable Remote from, Answer answer) {
    if (over) {
      return;
    }
    if (!(answer instanceof Failed failed)) {
      win(from, answer);
    } else if (fetch.wanted instanceof Wanted.ShowFiles && isDenied()) {
      // Another site's copy would only bring a deleted show back.
      end(verdict());
    } else if (fetch.isOptional() && time.nowMs() - fetch.queuedAtMs >= LAST_HOPE_MS) {
      // Its segment has been played.
      end(verdict());
    } else if (from != null
        && (from.isSite()
            ? order.staysWith(from, failed.reason(), time.nowMs())
            : failed.reason() == Reason.CROWDED_OUT)) {
      crowdedOut(from, failed);
    } else if (awaited == from || owed.isEmpty()) {
      askNext();
    }
  }

  /** Tiles for viewers are bought anew, at the price that now holds. All else asks again. */
  private void crowdedOut(Remote by, Failed failed) {
    if (!fetch.isOptional()) {
      asked.remove(by);
      awaited = null;
      refusedAs = fetch.classAt(time.nowMs());
      dueAtMs =
          time.nowMs() + PATIENCE_MS * (refusedAs == FetchClass.BACKGROUND ? AHEAD_PATIENCE : 1);
    } else if (owed.isEmpty()) {
      end(new Failed(Reason.CROWDED_OUT, failed.cause()));
    }
  }

  private void win(@Nullable Remote from, Answer answer) {
    fetch.fromDisk = from == null;
    noteWait(true);

    if (isUrgent()) {
      shared.supply().baseCame(fetch.wanted.show());
    }
    if (from != null && !from.isSite()) {
      for (Remote denier : deniers) {
        String what = SegmentKey.of(fetch.wanted).brief();
        denier.health.failed("it denies " + what + ", which " + from.name + " has: " + denial);
      }
    }
    end(answer);
  }

  private boolean isDenied() {
    return !deniers.isEmpty() && deniers.size() >= remotes.holders();
  }

  private Failed verdict() {
    SegmentKey what = SegmentKey.of(fetch.wanted);
    return isDenied()
        ? new Failed(Reason.MISSING, "no origin has " + what)
        : new Failed(Reason.REFUSED, "cannot fetch " + what + " (" + lastFailure + ")");
  }

  void end(Answer answer) {
    if (!over) {
      over = true;
      countSurplus();
      finish.accept(answer);
    }
  }
}
