package com.lumendome.node.control.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.lumendome.media.BadInputException;
import com.lumendome.node.Causes;
import com.lumendome.node.control.LogUnavailableException;
import com.lumendome.node.control.PartKind;
import com.lumendome.node.control.Proposer;
import com.lumendome.node.control.history.ControlState;
import com.lumendome.node.control.history.DiskTrust;
import com.lumendome.node.control.history.LogChange;
import com.lumendome.node.control.history.LogDisk;
import com.lumendome.node.control.history.LogHistory;
import com.lumendome.node.control.history.LogPosition;
import com.lumendome.node.control.history.LogSnapshot;
import com.lumendome.node.control.wire.FeedPage;
import com.lumendome.node.control.wire.LogCall;
import com.lumendome.node.control.wire.LogFeed;
import com.lumendome.node.control.wire.LogHost;
import com.lumendome.node.control.wire.LogStanding;
import com.lumendome.node.control.wire.RaftLetter;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A registrar's share of the control log. It votes only after it has <em>joined</em>: asked the
 * other members, copied the best log among them, and passed the {@link JoinRule}. It joins at every
 * start, and again whenever it has fallen far behind or its disk has failed.
 */
public final class LogMember extends LogReplica {
  private static final int CENSUS_MS = 700;
  private static final int RETRY_MS = 300;
  private static final int SEAL_CHECK_MS = 250;

  /** The library finds a member's last entry by going back one for each round trip. */
  private static final int FAR_BEHIND = 32;

  /**
   * Followers should leave a member that has not applied a commit this long after hearing of it.
   */
  private static final int LAG_MS = 400;

  private static final Logger LOG = LoggerFactory.getLogger(LogMember.class);

  private final LogDisk disk;
  private final RaftStorage storage;
  private final LogFeed feed;
  private final LogRebuild rebuild;
  private DiskTrust trust;
  private @Nullable RaftVoter voter;

  /** Counts the tries to join, so that a late answer to an earlier one does nothing. */
  private int attempt;

  /** The try that is a rebuild, for which the other members wait. */
  private int rebuildAttempt = -1;

  private boolean hasVoted;
  private volatile boolean startedCold;
  private volatile boolean startedUnsure;

  private String waitsBecause = "it is starting";
  private boolean logExists;
  private @Nullable String diskFailure;
  private long fedIndex;
  private long owedIndex;
  private long owedSinceMs;
  private @Nullable String knownLeader;
  private long leaderLostMs;
  private boolean catchingUp;

  public LogMember(
      String self, LogHost host, LogDisk disk, LogDisk.Found found, List<PartKind<?>> kinds) {
    super(self, host, kinds, new ControlState(kinds, found.history().snapshot()));
    this.disk = disk;
    storage = new RaftStorage(disk, found.history(), found.term());
    trust = found.trust();
    logExists = !standing().unused();
    leaderLostMs = host.nowMs();
    feed = new LogFeed(host, () -> storage.history().snapshot(), this::page);
    host.serve(LogCall.STANDING, _ -> completedFuture(standing()));
    host.serve(LogCall.RAFT, letter -> completedFuture(receive(letter)));
    host.serve(LogCall.READ, this::serveRead);
    host.serve(LogCall.VIEW, asked -> read().thenApply(_ -> state.excerpt(asked.parts())));
    host.serve(LogCall.PROPOSE, this::serveProposal);
    rebuild = new LogRebuild(this, host);
    host.serve(LogCall.REBUILD, rebuild::forOperator);
    host.serve(LogCall.HALT, _ -> halt());
    host.serve(LogCall.ADOPT, this::adopt);
  }

  @Override
  public void start() {
    joinAfter(0);
    keepSealed();
  }

  @Override
  public boolean startedCold() {
    return startedCold;
  }

  @Override
  public boolean startedUnsure() {
    return startedUnsure;
  }

  @Override
  public LogHealth health() {
    boolean lasting = knownLeader == null && host.nowMs() - leaderLostMs > LogHealth.QUIET_MS;
    boolean refuses = diskFailure != null || !wasLatelyFit();
    String trouble =
        knownLeader == null
            ? whyNoLeader()
            : "it cannot reach, or has not caught up with, the leader " + knownLeader;
    return new LogHealth(
        index(),
        knownLeader != null,
        self.equals(knownLeader),
        lasting || refuses ? trouble : null,
        refuses,
        diskFailure);
  }

  private String whyNoLeader() {
    return voter == null ? waitsBecause : "it finds no majority of the first registrar group";
  }

  private LogStanding standing() {
    boolean rebuilding = voter == null && attempt == rebuildAttempt;
    return LogStanding.of(
        storage.history(), storage.term(), trust, knownLeader, state.lastEntry(), rebuilding);
  }

  private boolean lags() {
    return index() < owedIndex && host.nowMs() - owedSinceMs > LAG_MS;
  }

  private void noteCommit(long index) {
    if (index() >= owedIndex) {
      owedIndex = index;
      owedSinceMs = host.nowMs();
      if (index > index()) {
        host.after(LAG_MS + 1, this::wakeIfLagging);
      }
    }
  }

  private void wakeIfLagging() {
    if (lags()) {
      feed.wake();
    }
  }

  private FeedPage page(LogCall.Feed asked) {
    LogHistory history = storage.history();
    long end = asked.uncommitted() ? history.last().index() : index();
    List<String> via = knownLeader == null || lags() ? List.of() : List.of(self);
    return FeedPage.of(history, end, asked.after(), via, false);
  }

  private CompletableFuture<LogPosition> serveRead(LogCall.Read asked) {
    return atLeader(RaftVoter::read, LogCall.READ, new LogCall.Read(0), asked.hops());
  }

  private CompletableFuture<ControlState.Applied> serveProposal(LogCall.Propose asked) {
    LogChange change = asked.change();
    if (change.part().isEmpty()
        || change.part().length() > Byte.MAX_VALUE
        || change.bytes().length > Proposer.MAX_CHANGE_BYTES) {
      return failedFuture(new BadInputException("a change names no part, or is too large"));
    }
    LogCall.Propose passedOn = new LogCall.Propose(change, 0);
    return atLeader(leader -> leader.propose(change), LogCall.PROPOSE, passedOn, asked.hops());
  }

  private <Q, A> CompletableFuture<A> atLeader(
      Function<RaftVoter, CompletableFuture<A>> here, LogCall<Q, A> call, Q passedOn, int hops) {
    if (voter != null && self.equals(knownLeader)) {
      return here.apply(voter);
    }
    return knownLeader != null && hops > 0
        ? host.ask(knownLeader, call, passedOn, READ_MS)
        : failedFuture(
            new LogUnavailableException(knownLeader == null ? whyNoLeader() : "it does not lead"));
  }

  private boolean receive(RaftLetter letter) {
    LogPosition last = storage.history().last();
    if (voter == null
        || !host.members().contains(letter.from())
        || letter.base().isForeignTo(last)
        || letter.base().generation() < last.generation()) {
      return false;
    }
    if (letter.base().generation() > last.generation()) {
      joinAfter(0);
    } else if (isFarBehind(letter)) {
      // The leader's log will do, and if the third member is silent, every commit waits for this.
      joinAfter(0, trust == DiskTrust.OWN ? List.of(letter.from()) : host.members());
    } else {
      noteCommit(letter.commit());
      voter.receive(letter);
    }
    return true;
  }

  /** Whether to fetch the leader's log by the feed, where the library would take long or fail. */
  private boolean isFarBehind(RaftLetter letter) {
    boolean offer = letter.kind() == RaftLetter.Kind.SNAPSHOT;
    LogPosition base = letter.base();
    return (offer || letter.kind() == RaftLetter.Kind.APPEND)
        && letter.term() >= storage.term()
        && lacks(letter.index(), letter.indexTerm())
        && (offer
            || lacks(base.index(), base.term())
            || letter.index() > storage.history().last().index() + FAR_BEHIND);
  }

  private boolean lacks(long index, int term) {
    LogHistory history = storage.history();
    return index > index()
        && (index > history.last().index() || history.entry(index).term() != term);
  }

  private void afterStep() {
    String leader = voter == null ? null : voter.leader();
    if (!Objects.equals(leader, knownLeader) || index() != fedIndex) {
      if (leader != null && !leader.equals(knownLeader)) {
        LOG.info("{} leads the control log in term {}", leader, storage.term());
      } else if (leader == null && knownLeader != null) {
        leaderLostMs = host.nowMs();
      }
      knownLeader = leader;
      fedIndex = index();
      feed.wake();
      changed();
    }
    if (leader != null && !caughtUp() && !catchingUp) {
      catchingUp = true;
      read().whenComplete((_, _) -> host.after(RETRY_MS, () -> catchingUp = false));
    }
    // Not sooner: the others must see how many disks were lost until two members have joined.
    if (leader != null && trust != DiskTrust.OWN) {
      seal();
    }
    if (doesItsPart()) {
      noteFit();
    }
  }

  /**
   * Whether another member may be taken down. One that has joined an empty log only waits for a
   * second to found it with, as the first does in an upgrade from a release without a log.
   */
  private boolean doesItsPart() {
    return voter != null
        && (storage.history().last().index() == 0
            || (knownLeader != null
                && caughtUp()
                && !lags()
                && (self.equals(knownLeader) || voter.reaches(knownLeader))));
  }

  private void seal() {
    try {
      disk.seal();
      trust = DiskTrust.OWN;
    } catch (IOException e) {
      diskFailed(e);
    }
  }

  /** A member that runs knows that its files are its own, whatever happens beside them. */
  private void keepSealed() {
    if (voter != null && disk.sealIsBroken()) {
      seal();
    }
    host.after(SEAL_CHECK_MS, this::keepSealed);
  }

  private void diskFailed(Throwable failure) {
    diskFailure = Causes.describe(failure);
    waitsBecause = "it cannot write to its disk";
    joinAfter(LogHealth.QUIET_MS);
  }

  /** Stops voting, and then tries to join until it has. */
  private void joinAfter(int delayMs) {
    joinAfter(delayMs, host.members());
  }

  private void joinAfter(int delayMs, List<String> askedFirst) {
    int mine = stepOut();
    host.after(delayMs, () -> join(mine, askedFirst));
  }

  private int stepOut() {
    if (voter != null) {
      voter.stop();
      voter = null;
      waitsBecause = "it is catching up";
      afterStep();
    }
    return ++attempt;
  }

  private void join(int mine, List<String> asked) {
    if (mine == attempt) {
      ask(asked, CENSUS_MS)
          .thenCompose(members -> act(mine, members, null))
          .whenComplete((_, failure) -> retryIfFailed(mine, failure));
    }
  }

  void retryIfFailed(int mine, @Nullable Throwable failure) {
    if (failure != null && mine == attempt) {
      waitsBecause = Causes.describe(failure);
      joinAfter(mine == rebuildAttempt ? LogHealth.QUIET_MS : RETRY_MS);
    }
  }

  CompletableFuture<LogCensus> askMembers(int timeoutMs) {
    return ask(host.members(), timeoutMs);
  }

  private CompletableFuture<LogCensus> ask(List<String> members, int timeoutMs) {
    List<String> others = members.stream().filter(other -> !other.equals(self)).toList();
    return LogCensus.take(host, others, timeoutMs)
        .thenApply(census -> census.and(new LogCensus(Map.of(self, standing()))));
  }

  List<String> followers() {
    return Stream.concat(host.origins().stream(), host.sites().stream()).toList();
  }

  private CompletableFuture<String> act(
      int mine, LogCensus members, @Nullable LogCensus followers) {
    logExists |= members.where(other -> !other.unused()).count() > 0;
    if (!logExists) {
      noteFitIfClusterIsNew();
    }
    return switch (JoinRule.judge(self, host, members, followers)) {
      case JoinRule.Wait(String why) -> failedFuture(new LogUnavailableException(why));
      case JoinRule.AskFollowers() ->
          LogCensus.take(host, followers(), CENSUS_MS)
              .thenCompose(census -> act(mine, members, census));
      case JoinRule.Renumber() -> mine == attempt ? rebuild.unasked() : completedFuture(self);
      case JoinRule.Join() -> {
        LogPosition own = storage.history().last();
        LogCensus kin = members.where(other -> !other.last().isForeignTo(own));
        String best = kin.of(kin.best()).last().compareTo(own) > 0 ? kin.best() : self;
        yield copyOf(best, kin).thenApply(history -> vote(mine, history, kin));
      }
    };
  }

  CompletableFuture<LogHistory> copyOf(String node, LogCensus census) {
    LogHistory own = storage.history().copy();
    return node.equals(self) ? completedFuture(own) : feed.copy(node, own, census.of(node).last());
  }

  /**
   * Begins to vote with this log, unless that would drop what one of {@code asked} has committed.
   */
  String vote(int mine, LogHistory history, LogCensus asked) {
    if (mine != attempt) {
      throw new LogUnavailableException("it began to join again meanwhile");
    }
    if (history.has(state.at()) && index() > history.snapshot().at().index()) {
      // The library applies all that follows the snapshot.
      history.compact(state.snapshot());
    }
    ControlState next = stateAt(history.snapshot());
    LogCensus losers = asked.losersTo(next.ancestry().after(history.entries()));
    if (losers.count() > 0) {
      throw new LogUnavailableException(LogRebuild.parted(losers, asked.best()));
    }
    store(history, asked.highestTerm(), next);
    if (!hasVoted) {
      hasVoted = true;
      startedCold = index() > 0 && asked.where(node -> node.leader() != null).count() == 0;
      startedUnsure =
          startedCold
              && trust != DiskTrust.OWN
              && asked.where(node -> node.trust() == DiskTrust.OWN).count() < 2;
    }
    voter = new RaftVoter(self, host, storage, state, this::afterStep, this::diskFailed);
    return self;
  }

  private ControlState stateAt(LogSnapshot snapshot) {
    return state.at().equals(snapshot.at()) ? state : new ControlState(kinds, snapshot);
  }

  private void store(LogHistory history, int term, ControlState next) {
    try {
      storage.replace(history, term);
    } catch (IOException e) {
      diskFailed(e);
      throw new LogUnavailableException("it cannot write to its disk: " + diskFailure);
    }
    diskFailure = null;
    owedIndex = 0;
    if (!next.at().equals(state.at())) {
      accept();
      state = next;
    }
  }

  /** Stops voting, and returns the try for which {@link #halt halted} members wait. */
  int beginRebuild() {
    rebuildAttempt = stepOut();
    return rebuildAttempt;
  }

  /**
   * Stops voting, and no longer trusts its disk. So it joins again only once both others answer
   * that they are not rebuilding, even if it restarts meanwhile.
   */
  private CompletableFuture<Boolean> halt() {
    joinAfter(RETRY_MS);
    if (trust == DiskTrust.OWN) {
      try {
        disk.unseal();
        storage.replace(storage.history(), 0);
        trust = DiskTrust.UNSURE;
      } catch (IOException e) {
        diskFailed(e);
        return failedFuture(e);
      }
    }
    return completedFuture(true);
  }

  /** Gives up another cluster's log, which joining never does. */
  private CompletableFuture<Boolean> adopt(LogCall.Adopt asked) {
    LogPosition own = storage.history().last();
    if (!own.isForeignTo(asked.first()) || own.generation() >= asked.first().generation()) {
      return completedFuture(false);
    }
    int mine = stepOut();
    return feed.copy(asked.member(), new LogHistory(LogSnapshot.NONE), asked.first())
        .thenApply(
            history -> {
              if (mine == attempt) {
                store(history, 0, stateAt(history.snapshot()));
                joinAfter(0);
              }
              return true;
            })
        .whenComplete((_, failure) -> retryIfFailed(mine, failure));
  }
}
