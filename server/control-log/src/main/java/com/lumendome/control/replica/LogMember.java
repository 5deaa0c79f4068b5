package com.lumendome.control.replica;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.lumendome.control.LogUnavailableException;
import com.lumendome.control.Outcome;
import com.lumendome.control.PartKind;
import com.lumendome.control.Proposer;
import com.lumendome.control.history.ControlState;
import com.lumendome.control.history.Generation;
import com.lumendome.control.history.LogChange;
import com.lumendome.control.history.LogDisk;
import com.lumendome.control.history.LogHistory;
import com.lumendome.control.history.LogPosition;
import com.lumendome.control.history.LogSnapshot;
import com.lumendome.control.history.LoggedChange;
import com.lumendome.control.history.MemberDisks;
import com.lumendome.control.wire.FeedPage;
import com.lumendome.control.wire.LogCall;
import com.lumendome.control.wire.LogExcerpt;
import com.lumendome.control.wire.LogFeed;
import com.lumendome.control.wire.LogHost;
import com.lumendome.control.wire.LogStanding;
import com.lumendome.control.wire.LogStanding.Trait;
import com.lumendome.control.wire.RaftLetter;
import com.lumendome.host.Causes;
import com.lumendome.media.BadInputException;
import java.io.IOException;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A registrar's share of the control log. It votes only after it has <em>joined</em>: asked the
 * other members, copied the best log among them, and passed the {@link JoinRule}. It joins at every
 * start, and again whenever it has fallen far behind, its disk has failed or it finds no leader.
 */
public final class LogMember extends LogReplica {
  private static final int CENSUS_MS = 700;
  private static final int RETRY_MS = 300;

  /** Many elections. The others may have begun another generation, whose letters it ignores. */
  private static final int LEADERLESS_MS = 5_000;

  /** The library finds a member's last entry by going back one for each round trip. */
  private static final int FAR_BEHIND = 32;

  /**
   * Followers should leave a member that has not applied a commit this long after hearing of it.
   */
  private static final int LAG_MS = 400;

  private static final String NO_MAJORITY = "it finds no majority of the first registrar group";
  private static final Logger LOG = LoggerFactory.getLogger(LogMember.class);

  private final LogDisk disk;
  private final RaftStorage storage;
  private final Compactor compactor;
  private final LogFeed feed;
  private final LogRebuild rebuild;
  private final HandBack handBack;
  final Strays strays;
  private boolean sure;
  private @Nullable RaftVoter voter;

  /** Counts the tries to join, so that a late answer to an earlier one does nothing. */
  private int attempt;

  /** The try that is a rebuild, for which the other members wait. */
  private int rebuildAttempt = -1;

  /** The id of the rebuild that has halted it last, until it votes again. */
  private @Nullable Long haltedFor;

  private boolean parted;
  private boolean hasVoted;
  private volatile boolean startedCold;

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
    storage = new RaftStorage(host, disk, found.history(), found.term());
    compactor = new Compactor(host, disk);
    sure = found.sure();
    logExists = !standing().unused();
    leaderLostMs = host.nowMs();
    feed = new LogFeed(host, disk, () -> storage.history().snapshot(), this::page);
    host.serve(LogCall.STANDING, _ -> completedFuture(standing()));
    host.serve(LogCall.RAFT, letter -> completedFuture(receive(letter)));
    host.serve(LogCall.READ, this::serveRead);
    host.serve(LogCall.VIEW, this::serveView);
    host.serve(LogCall.PROPOSE, this::serveProposal);
    handBack = new HandBack(self, kinds, caller, feed);
    strays = new Strays(host);
    rebuild = new LogRebuild(this, host);
    host.serve(LogCall.REBUILD, rebuild::forOperator);
    host.serve(LogCall.HALT, this::halt);
    host.serve(LogCall.ADOPT, this::adopt);
  }

  @Override
  public void start() {
    joinAfter(0);
  }

  @Override
  public boolean startedCold() {
    return startedCold;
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
        lasting || refuses ? trouble : strays.complaint(),
        refuses,
        false,
        diskFailure);
  }

  private String whyNoLeader() {
    return voter == null ? waitsBecause : NO_MAJORITY;
  }

  private LogStanding standing() {
    Set<Trait> traits = EnumSet.allOf(Trait.class);
    traits.removeIf(trait -> !has(trait));
    return LogStanding.of(storage.history(), state, storage.term(), knownLeader, traits);
  }

  private boolean has(Trait trait) {
    return switch (trait) {
      case SURE -> sure;
      case REBUILDING -> voter == null && attempt == rebuildAttempt;
      case CAN_REBUILD -> voter == null && diskFailure == null;
      case PARTED -> parted;
    };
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

  private CompletableFuture<LogExcerpt> serveView(LogCall.View asked) {
    return read()
        .thenApply(_ -> state.excerpt(asked.parts()))
        .thenCompose(parts -> host.aside(() -> LogExcerpt.of(parts)));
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
    if (voter == null
        || !host.members().contains(letter.from())
        || letter.base().isForeignTo(storage.history().last())
        || !letter.generation().isSameAs(voter.generation())) {
      return false;
    }
    if (isFarBehind(letter)) {
      // The leader's log will do, and if the third member is silent, every commit waits for this.
      joinAfter(0, List.of(letter.from()));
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
        rejoinUnlessLed();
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
    if (doesItsPart()) {
      noteFit();
    }
  }

  /** Whether another member may be taken down. One with an empty log only waits to found it. */
  private boolean doesItsPart() {
    return voter != null
        && (storage.history().last().index() == 0
            || (knownLeader != null
                && caughtUp()
                && !lags()
                && (self.equals(knownLeader) || voter.reaches(knownLeader))));
  }

  private void rejoinUnlessLed() {
    int mine = attempt;
    long lostMs = leaderLostMs;
    host.after(
        (long) (LEADERLESS_MS * storage.patience.withElections()),
        () -> {
          if (voter != null && mine == attempt && knownLeader == null && lostMs == leaderLostMs) {
            joinAfter(0);
            waitsBecause = NO_MAJORITY;
          }
        });
  }

  private void diskFailed(Throwable failure) {
    storage.distrustDisk();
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
          .thenCompose(members -> act(mine, members, JoinRule.byMembers(self, host, members)))
          .whenComplete((_, failure) -> retryIfFailed(mine, failure));
    }
  }

  void retryIfFailed(int mine, @Nullable Throwable failure) {
    if (failure != null && mine == attempt) {
      waitsBecause = Causes.describe(failure);
      joinAfter(mine == rebuildAttempt ? LogHealth.QUIET_MS : RETRY_MS);
    }
  }

  /** Its own answer is always among them. */
  CompletableFuture<LogCensus> ask(List<String> members, int timeoutMs) {
    List<String> others = members.stream().filter(other -> !other.equals(self)).toList();
    return LogCensus.take(host, others, timeoutMs)
        .thenApply(census -> census.and(new LogCensus(Map.of(self, standing()))));
  }

  private CompletableFuture<String> act(int mine, LogCensus members, JoinRule.Verdict verdict) {
    logExists |= members.where(other -> !other.unused()).count() > 0;
    if (!logExists) {
      noteFitIfClusterIsNew();
    }
    return switch (verdict) {
      case JoinRule.Wait(String why) -> failedFuture(new LogUnavailableException(why));
      case JoinRule.AskEveryNode() -> askEveryNode(mine);
      case JoinRule.Rebuild() -> mine == attempt ? rebuild.unasked() : completedFuture(self);
      case JoinRule.Join(LogCensus peers) -> joinWith(mine, peers);
    };
  }

  /** The members are asked again and last, since two of them may have joined meanwhile. */
  private CompletableFuture<String> askEveryNode(int mine) {
    return LogCensus.take(host, host.followers(), CENSUS_MS)
        .thenCompose(
            followers ->
                ask(host.members(), CENSUS_MS)
                    .thenCompose(
                        members -> {
                          JoinRule.Verdict verdict = JoinRule.byMembers(self, host, members);
                          return act(
                              mine,
                              members,
                              verdict instanceof JoinRule.AskEveryNode
                                  ? JoinRule.byEveryNode(self, host, members, followers, strays)
                                  : verdict);
                        }));
  }

  private CompletableFuture<String> joinWith(int mine, LogCensus peers) {
    boolean ofOtherGeneration = !peers.answers().containsKey(self);
    boolean vouched = sure && !ofOtherGeneration;
    // It cannot tell which of its last entries the generation before has committed.
    CompletableFuture<?> handedBack =
        ofOtherGeneration && storage.history().last().index() > 0
            ? handBack.of(ControlState.after(kinds, storage.history()))
            : completedFuture(true);
    return handedBack
        .whenComplete(
            (_, failure) ->
                parted = failure != null && failure.getCause() instanceof HandBack.NotWelcome)
        .thenCompose(_ -> vouched ? completedFuture(peers) : announceDisk(peers))
        .thenCompose(
            now -> {
              String best =
                  ofOtherGeneration
                          || now.of(now.best()).last().compareTo(storage.history().last()) > 0
                      ? now.best()
                      : self;
              return copyOf(best, now)
                  .thenApply(history -> joinOn(mine, history, best, now, vouched));
            });
  }

  /** See {@link MemberDisks}. It gives the peers' answers from after that. */
  private CompletableFuture<LogCensus> announceDisk(LogCensus peers) {
    if (peers.of(peers.best()).last().index() == 0) {
      return completedFuture(peers);
    }
    List<String> names = List.copyOf(peers.answers().keySet());
    return caller
        .propose(caller.read(), MemberDisks.KIND, self.getBytes(UTF_8))
        // Before the gate it is refused, but is an entry all the same.
        .thenApply(outcome -> outcome instanceof Outcome.Refused ? outcome : outcome.orThrow())
        .thenCompose(_ -> ask(names, CENSUS_MS))
        .thenApply(
            members -> {
              Generation joined = peers.of(peers.best()).generation();
              LogCensus now = members.among(names).where(it -> it.generation().isSameAs(joined));
              if (now.count() < peers.count()) {
                throw new LogUnavailableException("it is catching up");
              }
              return now;
            });
  }

  private String joinOn(
      int mine, LogHistory history, String source, LogCensus peers, boolean vouched) {
    ControlState next = prepare(history);
    if (vouched
        && mine == attempt
        && MemberDisks.lastJoin(self, next, history)
            > MemberDisks.lastJoin(self, state, storage.history())) {
      giveUpProof();
      throw new LogUnavailableException("it has run on another disk since it left this one");
    }
    List<LoggedChange> unapplied = history.between(next.index(), history.last().index());
    LogCensus losers = peers.losersTo(next.ancestry().after(unapplied));
    if (losers.count() > 0) {
      parted = true;
      throw new LogUnavailableException(LogRebuild.parted(losers.names(), source));
    }
    startedCold |=
        !hasVoted && next.index() > 0 && peers.where(node -> node.leader() != null).count() == 0;
    return vote(mine, history, peers.highestTerm(), next);
  }

  CompletableFuture<LogHistory> copyOf(String node, LogCensus census) {
    return node.equals(self)
        ? completedFuture(storage.history().copy())
        : copyOf(node, census.of(node).last());
  }

  private CompletableFuture<LogHistory> copyOf(String node, LogPosition goal) {
    return feed.copy(node, storage.history().copy(), goal, true);
  }

  /** Returns the state from which the library applies the rest of this history. */
  private ControlState prepare(LogHistory history) {
    LogSnapshot snapshot = history.snapshot();
    boolean onIt = index() > snapshot.at().index() && history.has(state.at());
    return onIt || state.at().equals(snapshot.at()) ? state : new ControlState(kinds, snapshot);
  }

  /** Begins to vote with this log, and is sure of its disk from then on. */
  String vote(int mine, LogHistory history, int term) {
    return vote(mine, history, term, prepare(history));
  }

  private String vote(int mine, LogHistory history, int term, ControlState next) {
    if (mine != attempt) {
      throw new LogUnavailableException("it began to join again meanwhile");
    }
    try {
      storage.replace(history, term);
      if (!next.at().equals(state.at())) {
        accept();
        state = next;
      }
      disk.seal();
    } catch (IOException e) {
      diskFailed(e);
      throw new LogUnavailableException("it cannot write to its disk: " + diskFailure);
    }
    diskFailure = null;
    owedIndex = 0;
    sure = true;
    parted = false;
    hasVoted = true;
    haltedFor = null;
    voter = new RaftVoter(self, host, storage, compactor, state, this::afterStep, this::diskFailed);
    rejoinUnlessLed();
    return self;
  }

  /** Halts, and returns the try for which the other halted members wait. */
  int beginRebuild() {
    giveUpProof();
    haltedFor = null;
    rebuildAttempt = stepOut();
    return rebuildAttempt;
  }

  /** Stops voting. Two members cannot both be sure of the old generation after that. */
  private CompletableFuture<Boolean> halt(long id) {
    try {
      giveUpProof();
    } catch (LogUnavailableException e) {
      return failedFuture(e);
    }
    joinAfter(RETRY_MS);
    haltedFor = id;
    return completedFuture(true);
  }

  private void giveUpProof() {
    try {
      sure = false;
      disk.unseal();
    } catch (IOException e) {
      diskFailed(e);
      throw new LogUnavailableException("it cannot halt: " + diskFailure);
    }
  }

  /** The generation has all that this member had at the halt, or the operator has given that up. */
  private CompletableFuture<Boolean> adopt(LogCall.Adopt asked) {
    if (haltedFor == null || haltedFor != asked.halt()) {
      return completedFuture(false);
    }
    // The others wait while it copies, and begin no further generation.
    int mine = stepOut();
    rebuildAttempt = mine;
    return copyOf(asked.member(), asked.first())
        .thenApply(history -> vote(mine, history, 0))
        .whenComplete((_, failure) -> retryIfFailed(mine, failure))
        .thenApply(_ -> true);
  }
}
