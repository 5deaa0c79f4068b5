package com.lumendome.control.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.lumendome.control.Format;
import com.lumendome.control.LogUnavailableException;
import com.lumendome.control.Outcome;
import com.lumendome.control.PartKind;
import com.lumendome.control.SkipKeeper;
import com.lumendome.control.history.Ancestry;
import com.lumendome.control.history.ControlState;
import com.lumendome.control.history.LogChange;
import com.lumendome.control.history.LogHistory;
import com.lumendome.control.history.LogPosition;
import com.lumendome.control.history.LoggedChange;
import com.lumendome.control.wire.LogCall;
import com.lumendome.control.wire.LogHost;
import com.lumendome.control.wire.LogStanding.Trait;
import com.lumendome.media.BadInputException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Begins a new generation of the log from one node's copy, with the denials of all others merged
 * in. Two members at least are halted before the copy is chosen, so nothing is committed behind its
 * back. Nodes that were not heard are listed, and hand their denials back when they return.
 */
final class LogRebuild {
  private static final int ASK_MS = 3_000;

  /** Time for the other members to copy a large state. */
  private static final int ADOPTION_MS = 20_000;

  private static final int LOOK_MS = 200;
  private static final Logger LOG = LoggerFactory.getLogger(LogRebuild.class);

  /** The copy of {@code node}, and what all nodes said when it was chosen. */
  private record Chosen(String node, ControlState state, LogCensus all) {}

  /** A generation that this member has begun, and what the operator is told of it. */
  private record Begun(LogPosition first, List<String> halted, String report) {}

  private final LogMember member;
  private final LogHost host;

  LogRebuild(LogMember member, LogHost host) {
    this.member = member;
    this.host = host;
  }

  static String parted(String losers, String other) {
    return "the copies of the log have parted, as after a restore: that of %s lacks confirmed changes of %s. Run 'lumen control rebuild' to merge their revocations and deletes into the first, or name the copy to keep with --from. Set aside any folder that is from a clone of this cluster"
        .formatted(other, losers);
  }

  /** Once every node has answered. It merges no copy that the log does not already await. */
  CompletableFuture<String> unasked() {
    return begin(new LogCall.Rebuild(null, false), false).thenApply(Begun::report);
  }

  /** A request that is plainly wrong halts nobody. It succeeds once the new generation works. */
  CompletableFuture<String> forOperator(LogCall.Rebuild asked) {
    return askAll()
        .thenCompose(
            all -> {
              LogCensus led = all.where(node -> node.leader() != null);
              if (asked.from() == null && led.count() > 0 && all.with(Trait.PARTED).count() == 0) {
                throw new BadInputException(
                    "the control log works at " + led.names() + ", and needs no rebuilding");
              }
              sourceAmong(all, asked);
              return begin(asked, true);
            })
        .thenCompose(
            begun -> awaitAdoption(begun, host.nowMs() + ADOPTION_MS).thenApply(_ -> begun.report));
  }

  private CompletableFuture<Begun> begin(LogCall.Rebuild asked, boolean byOperator) {
    int mine = member.beginRebuild();
    long halt = host.random().nextLong();
    List<String> halted = new ArrayList<>(List.of(member.self));
    return CompletableFuture.allOf(
            others(host.members())
                .map(
                    other ->
                        host.ask(other, LogCall.HALT, halt, ASK_MS)
                            .thenRun(() -> halted.add(other)))
                .toArray(CompletableFuture<?>[]::new))
        .handle((_, _) -> true)
        .thenCompose(_ -> choose(asked, halted))
        .thenCompose(chosen -> renumber(chosen, byOperator).thenApply(_ -> chosen))
        .thenApply(
            chosen -> {
              member.vote(mine, new LogHistory(chosen.state.snapshot()), chosen.all.highestTerm());
              Begun begun = new Begun(chosen.state.at(), halted, describe(chosen));
              LOG.info("{}", begun.report);
              LogCall.Adopt word = new LogCall.Adopt(member.self, begun.first, halt);
              others(halted).forEach(other -> host.ask(other, LogCall.ADOPT, word, ADOPTION_MS));
              return begun;
            })
        .whenComplete((_, failure) -> member.retryIfFailed(mine, failure));
  }

  private Stream<String> others(List<String> members) {
    return members.stream().filter(other -> !other.equals(member.self));
  }

  /**
   * A member that was not halted counts as silent. The copy's map may name nodes that this member's
   * lacks, and then they are asked too.
   */
  private CompletableFuture<Chosen> choose(LogCall.Rebuild asked, List<String> halted) {
    List<String> known = host.followers();
    return member
        .ask(halted, ASK_MS)
        .thenCombine(LogCensus.take(host, known, ASK_MS), LogCensus::and)
        .thenCompose(all -> fetch(sourceAmong(all, asked), all))
        .thenCompose(named -> asked.from() == null ? unlessSkipped(named) : continued(named))
        .thenCompose(
            chosen ->
                host.takeUpMapOf(chosen.state)
                    .thenCompose(
                        _ ->
                            known.containsAll(host.followers())
                                ? completedFuture(chosen)
                                : choose(asked, halted)));
  }

  /**
   * A node that the members' log has gone on without may have a higher generation, but not a later.
   */
  private CompletableFuture<Chosen> unlessSkipped(Chosen best) {
    LogCensus members = membersWithLog(best);
    // New members have no log, so the followers' stands in for theirs.
    LogCensus parted =
        (members.count() > 0 ? members : kinOf(best)).losersTo(best.state.ancestry());
    if (parted.count() == 0) {
      return completedFuture(best);
    }
    return fetch(parted.best(), best.all)
        .thenCompose(
            held ->
                held.state.ancestry().awaits(best.node, best.state.ancestry())
                    ? continued(held)
                    : completedFuture(best));
  }

  /** The operator chooses between copies that have parted. A follower may have more of that one. */
  private CompletableFuture<Chosen> continued(Chosen named) {
    LogCensus longer = kinOf(named).losersTo(named.state.ancestry());
    Map<LogPosition, String> byEnd =
        new TreeMap<>(Comparator.<LogPosition>reverseOrder().thenComparingLong(LogPosition::id));
    host.followers().stream()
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

  private static LogCensus kinOf(Chosen chosen) {
    return chosen.all.where(node -> !node.last().isForeignTo(chosen.state.at()));
  }

  private CompletableFuture<Chosen> fetch(String node, LogCensus all) {
    return member
        .copyOf(node, all)
        .thenApply(history -> new Chosen(node, ControlState.after(member.kinds, history), all));
  }

  private CompletableFuture<LogCensus> askAll() {
    return member
        .ask(host.members(), ASK_MS)
        .thenCombine(LogCensus.take(host, host.followers(), ASK_MS), LogCensus::and);
  }

  private String sourceAmong(LogCensus all, LogCall.Rebuild asked) {
    LogCensus members = all.among(host.members());
    if (members.count() < 2) {
      throw new LogUnavailableException(
          "start %s first, with an empty folder if need be"
              .formatted(String.join(" or ", all.silentOf(host.members()))));
    }
    List<String> unheard = new ArrayList<>(all.unheard(host));
    unheard.addAll(member.strays.aheadOf(all.of(all.best()).last()));
    if (!unheard.isEmpty() && !asked.skipSilent()) {
      throw new LogUnavailableException(
          String.join(", ", unheard)
              + " did not answer, and may have later changes. Start them, or run 'lumen control rebuild --skip-silent'");
    }
    if (asked.from() != null) {
      if (!all.answers().containsKey(asked.from())
          || all.of(asked.from()).last().cluster().isEmpty()) {
        throw new BadInputException(asked.from() + " offers no copy of the control log");
      }
      return asked.from();
    }
    LogPosition held = members.of(members.best()).last();
    LogCensus kin = all.where(node -> !node.last().isForeignTo(held));
    if (members.clusters() > 1 || kin.clusters() > 1) {
      throw new BadInputException(
          "the nodes' folders are from several clusters. Name a node of the right one with 'lumen control rebuild --from NODE'");
    }
    // With no copy anywhere, the operator's word founds the log.
    return kin.best();
  }

  /** Turns the chosen state into the start of the new generation. */
  private CompletableFuture<?> renumber(Chosen chosen, boolean byOperator) {
    return partedFrom(chosen)
        .thenAccept(
            parted -> {
              ControlState log = chosen.state;
              parted.forEach(
                  (node, copy) -> {
                    if (!byOperator && !isPlainlyBehind(node, copy, chosen)) {
                      throw new BadInputException(parted(node, chosen.node));
                    }
                  });
              Set<String> skipped = new TreeSet<>(parted.keySet());
              // A member of an earlier term may end in entries that were never committed.
              skipped.addAll(
                  kinOf(chosen)
                      .among(host.members())
                      .where(
                          node -> node.last().index() > 0 && node.last().term() != log.at().term())
                      .answers()
                      .keySet());
              skipped.addAll(chosen.all.silentOf(host.everyNode()));
              skipped.addAll(member.strays.aheadOf(log.at()));
              beginGeneration(chosen, List.copyOf(skipped));
              Set<LogPosition> merged = new HashSet<>();
              parted.forEach(
                  (node, copy) -> {
                    // Before the gate, a follower keeps its copy and hands it back afterwards.
                    if ((log.has(Format.OF_0_7) || host.members().contains(node))
                        && merged.add(copy.at())) {
                      merge(node, copy, log);
                    }
                  });
            });
  }

  /**
   * Where two copies have each gone on without the other's node, only members can break the tie.
   */
  private boolean isPlainlyBehind(String node, ControlState copy, Chosen chosen) {
    Ancestry log = chosen.state.ancestry();
    return log.awaits(node, copy.ancestry())
        && (membersWithLog(chosen).count() > 0 || !copy.ancestry().awaits(chosen.node, log));
  }

  private LogCensus membersWithLog(Chosen chosen) {
    return kinOf(chosen).among(host.members()).where(node -> node.last().index() > 0);
  }

  private void beginGeneration(Chosen chosen, List<String> skipped) {
    long epoch = host.random().nextLong();
    long number = chosen.all.of(chosen.all.best()).last().generation() + 1;
    chosen.state.beginGeneration(number, epoch, host.members(), skipped);
    for (PartKind<?> kind : member.kinds) {
      if (chosen.state.part(kind) instanceof SkipKeeper part) {
        part.skipped(epoch, skipped);
      }
    }
  }

  /**
   * The copies with confirmed changes that the chosen one lacks, by node. A member does not know
   * which of its last entries are confirmed, and Raft's order tells only within a generation.
   */
  private CompletableFuture<Map<String, ControlState>> partedFrom(Chosen chosen) {
    LogCensus kin = kinOf(chosen);
    LogPosition end = chosen.state.at();
    LogCensus suspects =
        kin.among(host.members())
            .where(
                node ->
                    !node.generation().isSameAs(chosen.state.generation())
                        || node.last().compareTo(end) > 0)
            .and(kin.losersTo(chosen.state.ancestry()));
    // Many followers have one copy, which is fetched once.
    Map<LogPosition, CompletableFuture<Chosen>> fetched = new HashMap<>();
    Map<String, ControlState> parted = new TreeMap<>();
    CompletableFuture<?> done = completedFuture(true);
    for (String node : suspects.answers().keySet()) {
      done =
          done.thenCompose(_ -> fetched.computeIfAbsent(kin.of(node).last(), _ -> fetch(node, kin)))
              .thenAccept(
                  copy -> {
                    if (!chosen.state.ancestry().mayReplace(copy.state.lastEntry())) {
                      parted.put(node, copy.state);
                    }
                  });
    }
    return done.thenApply(_ -> parted);
  }

  private void merge(String node, ControlState copy, ControlState log) {
    for (HandBack.Owed owed : HandBack.owed(member.kinds, copy, log)) {
      LogChange change =
          new LogChange(host.random().nextLong(), log.index(), owed.part().name(), owed.change());
      LoggedChange entry = new LoggedChange(log.index() + 1, log.at().term(), change);
      if (log.apply(entry).outcome() instanceof Outcome.Refused(String why)) {
        throw new BadInputException(
            "the changes of %s cannot be merged (%s). Take its copy with 'lumen control rebuild --from %1$s', or set its folder aside"
                .formatted(node, why));
      }
    }
  }

  private CompletableFuture<Boolean> awaitAdoption(Begun begun, long untilMs) {
    return host.delay(LOOK_MS)
        .thenCompose(_ -> member.ask(begun.halted, ASK_MS))
        .thenCompose(
            members -> {
              List<String> missing =
                  members
                      .where(
                          node ->
                              node.leader() != null
                                  && !node.last().isForeignTo(begun.first)
                                  && node.last().generation() == begun.first.generation()
                                  && node.last().index() > begun.first.index())
                      .silentOf(begun.halted);
              if (missing.isEmpty()) {
                return completedFuture(true);
              }
              if (host.nowMs() >= untilMs) {
                throw new LogUnavailableException(
                    "the rebuilt log does not work at %s yet. See that the registrars reach each other, and run this again if 'lumen status' still asks for it"
                        .formatted(String.join(", ", missing)));
              }
              return awaitAdoption(begun, untilMs);
            });
  }

  private String describe(Chosen chosen) {
    List<String> silent = chosen.all.silentOf(host.everyNode());
    LogPosition last = chosen.all.of(chosen.node).last();
    List<String> strays = member.strays.aheadOf(last);
    return "rebuilt the control log from %s, which had it up to index %d%s%s"
        .formatted(
            chosen.node,
            last.index(),
            silent.isEmpty() ? "" : ", without " + String.join(", ", silent),
            strays.isEmpty()
                ? ""
                : ". Its map lacks %s, whose log is later. Run 'lumen map apply --overwrite' with a file that has them"
                    .formatted(String.join(", ", strays)));
  }
}
