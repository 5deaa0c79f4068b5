package com.lumendome.node.control.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.lumendome.media.BadInputException;
import com.lumendome.node.control.LogUnavailableException;
import com.lumendome.node.control.history.Ancestry;
import com.lumendome.node.control.history.ControlState;
import com.lumendome.node.control.history.LogHistory;
import com.lumendome.node.control.history.LogPosition;
import com.lumendome.node.control.wire.LogCall;
import com.lumendome.node.control.wire.LogHost;
import com.lumendome.node.control.wire.LogStanding;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Begins a new generation of the log from one node's copy. The other members are halted before the
 * copy is chosen, so nothing is committed behind its back, and they then join the new generation. A
 * committed change that any node knows of is dropped only on the operator's word.
 */
final class LogRebuild {
  private static final int ASK_MS = 3_000;

  /** Time for the other members to copy a large state. */
  private static final int ADOPTION_MS = 20_000;

  private static final int LOOK_MS = 200;
  private static final Logger LOG = LoggerFactory.getLogger(LogRebuild.class);

  /** The copy of {@code node}, and what all nodes said when it was chosen. */
  private record Chosen(String node, ControlState state, LogCensus all) {}

  private final LogMember member;
  private final LogHost host;

  LogRebuild(LogMember member, LogHost host) {
    this.member = member;
    this.host = host;
  }

  static String parted(LogCensus losers, String other) {
    return "the copies of the log have parted, as after a restore: that of %s lacks confirmed changes of %s. Choose one with 'lumen control rebuild --from NODE', which drops what it lacks"
        .formatted(other, losers.names());
  }

  /** After a restore or a change of the group. */
  CompletableFuture<String> unasked() {
    return begin(new LogCall.Rebuild(null, false)).thenApply(LogRebuild::describe);
  }

  /** A request that is plainly wrong halts nobody. It succeeds once the new generation works. */
  CompletableFuture<String> forOperator(LogCall.Rebuild asked) {
    return askAll()
        .thenCompose(
            all -> {
              LogCensus led = all.where(node -> node.leader() != null);
              if (asked.from() == null && led.count() > 0) {
                throw new BadInputException(
                    "the control log works at " + led.names() + ", and needs no rebuilding");
              }
              sourceAmong(all, asked);
              return begin(asked);
            })
        .thenCompose(chosen -> spread(chosen.state.at()).thenApply(_ -> describe(chosen)));
  }

  private CompletableFuture<Chosen> begin(LogCall.Rebuild asked) {
    int mine = member.beginRebuild();
    return tellOthers(LogCall.HALT, true, ASK_MS)
        .thenCompose(_ -> choose(asked))
        .thenApply(
            chosen -> {
              renumber(chosen, asked);
              member.vote(mine, new LogHistory(chosen.state.snapshot()), chosen.all);
              LOG.info("{}", describe(chosen));
              return chosen;
            })
        .whenComplete((_, failure) -> member.retryIfFailed(mine, failure));
  }

  /** The copy's map may name nodes that this member's file lacks. Then they are asked too. */
  private CompletableFuture<Chosen> choose(LogCall.Rebuild asked) {
    List<String> known = member.followers();
    return askAll()
        .thenCompose(all -> fetch(sourceAmong(all, asked), all))
        .thenCompose(named -> asked.from() == null ? completedFuture(named) : continued(named))
        .thenCompose(
            chosen ->
                host.takeUpMapOf(chosen.state)
                    .thenCompose(
                        _ ->
                            known.containsAll(member.followers())
                                ? completedFuture(chosen)
                                : choose(asked)));
  }

  /** The operator chooses between copies that have parted. A follower may have more of that one. */
  private CompletableFuture<Chosen> continued(Chosen named) {
    LogCensus longer =
        named
            .all
            .losersTo(named.state.ancestry())
            .where(node -> !node.last().isForeignTo(named.state.at()));
    Map<LogPosition, String> byEnd =
        new TreeMap<>(Comparator.<LogPosition>reverseOrder().thenComparingLong(LogPosition::id));
    member.followers().stream()
        .filter(longer.answers()::containsKey)
        .forEach(node -> byEnd.put(longer.of(node).last(), node));
    return firstThatContinues(named, byEnd.values().iterator());
  }

  private CompletableFuture<Chosen> firstThatContinues(Chosen named, Iterator<String> nodes) {
    Ancestry.EntryName last = named.state.lastEntry();
    if (!nodes.hasNext() || last.epoch() == Ancestry.NO_EPOCH) {
      return completedFuture(named);
    }
    return fetch(nodes.next(), named.all)
        .thenCompose(
            other ->
                other.state.ancestry().sharedUpTo(last) == last.index()
                    ? completedFuture(other)
                    : firstThatContinues(named, nodes));
  }

  private CompletableFuture<Chosen> fetch(String node, LogCensus all) {
    return member
        .copyOf(node, all)
        .thenApply(history -> new Chosen(node, ControlState.after(member.kinds, history), all));
  }

  private CompletableFuture<LogCensus> askAll() {
    return member
        .askMembers(ASK_MS)
        .thenCombine(LogCensus.take(host, member.followers(), ASK_MS), LogCensus::and);
  }

  private String sourceAmong(LogCensus all, LogCall.Rebuild asked) {
    List<String> silent = all.silentOf(host.members());
    if (!silent.isEmpty()) {
      throw new LogUnavailableException(
          "start " + String.join(" and ", silent) + " first, with an empty folder if need be");
    }
    silent = all.silentOf(member.followers());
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

  private void renumber(Chosen chosen, LogCall.Rebuild asked) {
    LogCensus all = chosen.all;
    boolean skips = asked.skipSilent() && !all.silentOf(member.followers()).isEmpty();
    LogCensus losers = all.losersTo(chosen.state.ancestry());
    if (asked.from() == null && losers.count() > 0) {
      throw new BadInputException(parted(losers, chosen.node));
    }
    chosen.state.beginGeneration(
        all.of(all.best()).last().generation() + 1,
        host.random().nextLong(),
        host.members(),
        skips || asked.from() != null);
  }

  private CompletableFuture<Boolean> spread(LogPosition first) {
    long untilMs = host.nowMs() + ADOPTION_MS;
    return tellOthers(LogCall.ADOPT, new LogCall.Adopt(member.self, first), ADOPTION_MS)
        .handle((_, _) -> true)
        .thenCompose(_ -> awaitAdoption(first, untilMs));
  }

  /** A member of release 0.5.0 has no log, and can do no harm. */
  private CompletableFuture<Boolean> awaitAdoption(LogPosition first, long untilMs) {
    return host.delay(LOOK_MS)
        .thenCompose(_ -> member.askMembers(ASK_MS))
        .thenCompose(
            members -> {
              List<String> missing =
                  members
                      .where(node -> worksFrom(first, node) || node.equals(LogStanding.EMPTY))
                      .silentOf(host.members());
              if (missing.isEmpty()) {
                return completedFuture(true);
              }
              if (host.nowMs() >= untilMs) {
                throw new LogUnavailableException(
                    "the rebuilt log does not work at %s yet. See that the registrars reach each other, and run this again if 'lumen status' still asks for it"
                        .formatted(String.join(", ", missing)));
              }
              return awaitAdoption(first, untilMs);
            });
  }

  private static boolean worksFrom(LogPosition first, LogStanding node) {
    return node.leader() != null
        && !node.unused()
        && !node.last().isForeignTo(first)
        && node.last().generation() == first.generation();
  }

  /**
   * A member of an earlier release cannot be told, and joins the new generation when it hears it.
   */
  private <Q> CompletableFuture<?> tellOthers(LogCall<Q, Boolean> call, Q word, int timeoutMs) {
    return CompletableFuture.allOf(
        host.members().stream()
            .filter(other -> !other.equals(member.self))
            .map(
                other ->
                    host.ask(other, call, word, timeoutMs)
                        .exceptionallyCompose(
                            failure ->
                                LogCensus.isFromEarlierRelease(failure)
                                    ? completedFuture(false)
                                    : failedFuture(failure)))
            .toArray(CompletableFuture<?>[]::new));
  }

  private static String describe(Chosen chosen) {
    return "rebuilt the control log from %s, which had it up to index %d"
        .formatted(chosen.node, chosen.all.of(chosen.node).last().index());
  }
}
