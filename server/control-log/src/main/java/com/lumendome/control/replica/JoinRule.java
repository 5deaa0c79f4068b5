package com.lumendome.control.replica;

import com.lumendome.control.wire.LogHost;
import com.lumendome.control.wire.LogStanding;
import com.lumendome.control.wire.LogStanding.Trait;
import java.util.List;
import java.util.Optional;

/**
 * Decides whether a member may vote. A committed entry is on two of three disks, so any two members
 * that are sure of theirs have it between them. Without two such, any node may alone hold a
 * revocation, so every node must be heard. See docs/design/control.md.
 */
final class JoinRule {
  /** What a member does next. */
  sealed interface Verdict {}

  /** Takes the best log and the highest term of these members, and votes. */
  record Join(LogCensus peers) implements Verdict {}

  record AskEveryNode() implements Verdict {}

  /** Begins a new generation, as the operator's rebuild does. */
  record Rebuild() implements Verdict {}

  record Wait(String why) implements Verdict {}

  private JoinRule() {}

  /** By the members' answers, this member's among them. */
  static Verdict byMembers(String self, LogHost host, LogCensus members) {
    LogCensus rebuilding = members.with(Trait.REBUILDING);
    if (rebuilding.count() > 0) {
      return new Wait("it waits for " + rebuilding.names() + " to rebuild the log");
    }
    LogStanding own = members.of(self);
    LogCensus kin = members.where(other -> !other.last().isForeignTo(own.last()));
    if (kin.clusters() > 1 || (members.clusters() > 1 && kin.count() == 1)) {
      return new Wait(
          "the folders of %s are not all from one cluster; this one is from '%s'. Set aside any that was brought from another cluster, or run 'lumen control rebuild --from NODE' with a node of the right one"
              .formatted(members.names(), own.last().cluster()));
    }
    Optional<LogCensus> run =
        kin.answers().values().stream()
            .filter(other -> isOfThisGroup(other, host))
            .map(one -> kin.where(other -> other.generation().isSameAs(one.generation())))
            .filter(peers -> peers.with(Trait.SURE).count() >= 2)
            .findFirst();
    if (run.isPresent()) {
      return new Join(run.get());
    }
    return kin.count() > 1
        ? new AskEveryNode()
        : new Wait(
            "it finds no majority of the first registrar group, and waits for "
                + String.join(" and ", kin.silentOf(host.members())));
  }

  /** Fewer than two members are sure of their disks. */
  static Verdict byEveryNode(
      String self, LogHost host, LogCensus members, LogCensus followers, Strays strays) {
    LogCensus all = members.and(followers);
    List<String> unheard = all.unheard(host);
    if (!unheard.isEmpty()) {
      List<String> lacked = strays.aheadOf(all.of(all.best()).last());
      return new Wait(
          "it cannot be sure of its log, so it waits for %s.%s To start without them, run 'lumen control rebuild --skip-silent'"
              .formatted(
                  String.join(", ", unheard),
                  lacked.isEmpty()
                      ? ""
                      : " Its map lacks %s, whose log is later."
                          .formatted(String.join(", ", lacked))));
    }
    if (members.clusters() > 1) {
      return new Wait("it waits for the member whose folder is from another cluster");
    }
    LogStanding best = members.of(members.best());
    LogCensus kin = all.where(other -> !other.last().isForeignTo(best.last()));
    LogStanding newest = kin.of(kin.best());
    if (newest.last().index() == 0) {
      return new Join(members);
    }
    // Nothing here can tell whether that folder is from this cluster.
    if ((best.last().index() == 0 || !isOfThisGroup(newest, host)) && !host.groupWasChanged()) {
      return new Wait(
          "%s has a log that these registrars never held. Run 'lumen control rebuild', or set that node's folder aside if it is from another cluster"
              .formatted(kin.best()));
    }
    List<String> ahead = strays.aheadOf(newest.last());
    if (!ahead.isEmpty()) {
      return new Wait(
          "its map lacks %s, whose log is later, as after a restore. Run 'lumen control rebuild --skip-silent', and then 'lumen map apply --overwrite' with a file that has them"
              .formatted(String.join(", ", ahead)));
    }
    if (!strays.hasListened()) {
      return new Wait("it is starting");
    }
    String first =
        members.with(Trait.CAN_REBUILD).answers().keySet().stream().findFirst().orElse(self);
    return first.equals(self)
        ? new Rebuild()
        : new Wait("it waits for " + first + " to start the log");
  }

  private static boolean isOfThisGroup(LogStanding standing, LogHost host) {
    return standing.members().isEmpty() || standing.members().equals(host.members());
  }
}
