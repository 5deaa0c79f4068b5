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
  private static final int REBUILD_CENSUS_MS = 3_000;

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
  private DiskTrust trust;
  private @Nullable RaftVoter voter;

  /** Counts the tries to join, so that a late answer to an earlier one does nothing. */
  private int attempt;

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
    host.serve(LogCall.PROPOSE, this::serveProposal);
    host.serve(LogCall.REBUILD, this::rebuild);
  }

  @Override
  public void start() {
    joinAfter(0);
  }

  @Override
  public LogHealth health() {
    boolean lasting = knownLeader == null && host.nowMs() - leaderLostMs > LogHealth.QUIET_MS;
    boolean refuses = diskFailure != null || !wasLatelyFit();
    String trouble =
        knownLeader == null ? whyNoLeader() : "it has not caught up with " + knownLeader;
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
    return LogStanding.of(storage.history(), storage.term(), trust, knownLeader);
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
    if (letter.base().generation() > last.generation() || isFarBehind(letter)) {
      joinAfter(0);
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
      try {
        disk.seal();
        trust = DiskTrust.OWN;
      } catch (IOException e) {
        diskFailed(e);
      }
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
            || (knownLeader != null && caughtUp() && !lags()));
  }

  private void diskFailed(Throwable failure) {
    diskFailure = Causes.describe(failure);
    waitsBecause = "it cannot write to its disk";
    joinAfter(LogHealth.QUIET_MS);
  }

  /** Stops voting, and then tries to join until it has. */
  private void joinAfter(int delayMs) {
    int mine = stepOut();
    host.after(delayMs, () -> join(mine));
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

  private void join(int mine) {
    if (mine == attempt) {
      askMembers(CENSUS_MS)
          .thenCompose(members -> act(mine, members, null))
          .whenComplete((_, failure) -> retryIfFailed(mine, failure));
    }
  }

  private void retryIfFailed(int mine, @Nullable Throwable failure) {
    if (failure != null && mine == attempt) {
      waitsBecause = Causes.describe(failure);
      joinAfter(RETRY_MS);
    }
  }

  private CompletableFuture<LogCensus> askMembers(int timeoutMs) {
    List<String> others = host.members().stream().filter(other -> !other.equals(self)).toList();
    return LogCensus.take(host, others, timeoutMs)
        .thenApply(census -> census.and(new LogCensus(Map.of(self, standing()))));
  }

  private List<String> followers() {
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
      case JoinRule.Renumber() -> rebuild(new LogCall.Rebuild(null, true));
      case JoinRule.Join() -> {
        LogPosition own = storage.history().last();
        LogCensus kin = members.where(other -> !other.last().isForeignTo(own));
        String best = kin.of(kin.best()).last().compareTo(own) > 0 ? kin.best() : self;
        yield copyOf(best, kin).thenApply(history -> vote(mine, history, kin.highestTerm()));
      }
    };
  }

  private CompletableFuture<LogHistory> copyOf(String node, LogCensus census) {
    LogHistory own = storage.history().copy();
    return node.equals(self) ? completedFuture(own) : feed.copy(node, own, census.of(node).last());
  }

  private String vote(int mine, LogHistory history, int term) {
    if (mine != attempt) {
      throw new LogUnavailableException("it began to join again meanwhile");
    }
    if (history.has(state.at()) && index() > history.snapshot().at().index()) {
      // The library applies all that follows the snapshot.
      history.compact(state.snapshot());
    }
    try {
      storage.replace(history, term);
    } catch (IOException e) {
      diskFailed(e);
      throw new LogUnavailableException("it cannot write to its disk: " + diskFailure);
    }
    diskFailure = null;
    owedIndex = 0;
    if (!state.at().equals(history.snapshot().at())) {
      accept();
      state = new ControlState(kinds, history.snapshot());
    }
    voter = new RaftVoter(self, host, storage, state, this::afterStep, this::diskFailed);
    return self;
  }

  /** Begins a new generation from the best copy there is. The other members then join it. */
  private CompletableFuture<String> rebuild(LogCall.Rebuild asked) {
    if (asked.from() == null && knownLeader != null) {
      return failedFuture(new BadInputException("the control log works, and needs no rebuilding"));
    }
    return askMembers(REBUILD_CENSUS_MS)
        .thenCombine(LogCensus.take(host, followers(), REBUILD_CENSUS_MS), LogCensus::and)
        .thenCompose(
            all -> {
              String source = rebuildSource(asked, all);
              long generation = all.of(all.best()).last().generation() + 1;
              int mine = stepOut();
              return copyOf(source, all)
                  .thenApply(
                      history -> vote(mine, renumber(history, generation), all.highestTerm()))
                  .whenComplete((_, failure) -> retryIfFailed(mine, failure))
                  .thenApply(
                      _ -> {
                        String done =
                            "rebuilt the control log from %s, which had it up to index %d"
                                .formatted(source, all.of(source).last().index());
                        LOG.info("{}", done);
                        return done;
                      });
            });
  }

  private String rebuildSource(LogCall.Rebuild asked, LogCensus all) {
    List<String> silent = all.silentOf(host.members());
    if (!silent.isEmpty()) {
      throw new LogUnavailableException(
          "start " + String.join(" and ", silent) + " first, with an empty folder if need be");
    }
    silent = all.silentOf(followers());
    if (!silent.isEmpty() && !asked.skipSilent()) {
      throw new LogUnavailableException(
          String.join(", ", silent)
              + " did not answer, and may have later changes. Start them, or give --skip-silent");
    }
    if (asked.from() == null && all.clusters() > 1) {
      throw new BadInputException(
          "the nodes' folders are from several clusters. Name a node of the right one with --from");
    }
    String source = asked.from() == null ? all.best() : asked.from();
    // With no copy anywhere, the operator's word founds the log.
    if (!all.answers().containsKey(source)
        || (asked.from() != null && all.of(source).last().cluster().isEmpty())) {
      throw new BadInputException(source + " offers no copy of the control log");
    }
    return source;
  }

  private LogHistory renumber(LogHistory history, long generation) {
    ControlState state = ControlState.after(kinds, history);
    LogPosition first =
        new LogPosition(
            state.at().cluster(),
            state.at().term(),
            generation * LogPosition.GENERATION,
            host.random().nextLong());
    return new LogHistory(new LogSnapshot(first, host.members(), state.snapshot().bytes()));
  }
}
