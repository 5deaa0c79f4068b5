package com.lumendome.node.control;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a member may vote, once it has taken the most up-to-date log and the highest term
 * of those who answer. A committed entry is on two of three disks, so if all three answer and at
 * most one is old or empty, that log has it. See docs/design/control.md.
 */
final class JoinRule {
  /** What a member does next. */
  sealed interface Verdict {}

  record Join() implements Verdict {}

  record AskFollowers() implements Verdict {}

  /** The first group has been replaced, and takes over the state that the others have. */
  record TakeOver() implements Verdict {}

  record Wait(String why) implements Verdict {}

  private static final String REBUILD = ". Run 'lumen control rebuild'";

  private JoinRule() {}

  /**
   * @param members their answers, this member's among them
   * @param followers null if they have not been asked
   */
  static Verdict judge(
      String self, LogHost host, LogCensus members, @Nullable LogCensus followers) {
    LogStanding own = members.of(self);
    LogCensus kin = members.where(other -> !other.last().isForeignTo(own.last()));
    if (kin.clusters() > 1 || (members.clusters() > 1 && kin.count() == 1)) {
      return new Wait(
          "the folders of %s are not all from one cluster; this one is from '%s'. Empty any that is from another, and restart its registrar"
              .formatted(members.names(), own.last().cluster()));
    }
    LogStanding best = kin.of(kin.best());
    if (own.trust() == DiskTrust.OWN && isOfThisGroup(best, host)) {
      return new Join();
    }
    List<String> silent = kin.silentOf(host.members());
    if (silent.size() > (best.unused() ? 1 : 0)) {
      return new Wait(
          "its disk may be old or empty, so it waits for " + String.join(" and ", silent));
    }
    if (kin.where(other -> other.trust() == DiskTrust.OWN).count() == 2) {
      return new Join();
    }
    if (followers == null) {
      return new AskFollowers();
    }
    if (best.last().cluster().isEmpty()
        && followers.silentOf(host.origins()).equals(host.origins())) {
      return new Wait("it waits for an origin to say whether the cluster is new");
    }
    LogCensus all = kin.and(followers.where(other -> !other.last().isForeignTo(best.last())));
    LogStanding newest = all.of(all.best());
    if (!isOfThisGroup(newest, host)) {
      return self.equals(host.members().getFirst())
          ? new TakeOver()
          : new Wait("it waits for " + host.members().getFirst() + " to take over the log");
    }
    if (newest.last().compareTo(best.last()) > 0) {
      return new Wait(all.best() + " has changes that the registrars have lost" + REBUILD);
    }
    // All three are lost when a whole cluster is moved, and then nobody knows better.
    LogCensus lost = kin.where(other -> other.trust() == DiskTrust.LOST);
    return lost.count() == 2 && !best.unused()
        ? new Wait("the disks of " + lost.names() + " are empty or copies" + REBUILD)
        : new Join();
  }

  private static boolean isOfThisGroup(LogStanding standing, LogHost host) {
    return standing.members().isEmpty() || standing.members().equals(host.members());
  }
}
