package com.lumendome.node.control.replica;

import com.lumendome.node.control.history.DiskTrust;
import com.lumendome.node.control.wire.LogHost;
import com.lumendome.node.control.wire.LogStanding;
import java.util.List;
import java.util.stream.Stream;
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

  /** Begins a new generation from the best copy, as the operator's rebuild does. */
  record Renumber() implements Verdict {}

  record Wait(String why) implements Verdict {}

  private static final String REBUILD = ". Run 'lumen control rebuild'";

  private static final String OR_SET_ASIDE =
      ", or set that node's folder aside if it is from another cluster";

  private static final String OR_SKIP =
      ". If they are gone for good, run 'lumen control rebuild --skip-silent'";

  private JoinRule() {}

  /**
   * @param members their answers, this member's among them
   * @param followers null if they have not been asked
   */
  static Verdict judge(
      String self, LogHost host, LogCensus members, @Nullable LogCensus followers) {
    LogCensus rebuilding = members.where(other -> Boolean.TRUE.equals(other.rebuilding()));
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
    return judgeBy(followers, self, host, kin);
  }

  /** Fewer than two members are sure of their disks, so a follower may know better. */
  private static Verdict judgeBy(
      LogCensus followers, String self, LogHost host, LogCensus members) {
    LogStanding best = members.of(members.best());

    LogCensus all = members.and(followers.where(other -> !other.last().isForeignTo(best.last())));
    LogStanding newest = all.of(all.best());
    List<String> silent =
        all.silentOf(
            Stream.of(host.members(), host.origins(), host.sites()).flatMap(List::stream).toList());
    Verdict renumber = renumberUnless(silent, self, host);
    if (!isOfThisGroup(newest, host)) {
      if (!host.groupWasChanged()) {
        return new Wait(all.best() + " has the log of other registrars" + REBUILD + OR_SET_ASIDE);
      }
      return renumber;
    }
    if (newest.last().compareTo(best.last()) > 0) {
      return new Wait(
          all.best() + " has changes that the registrars lack" + REBUILD + OR_SET_ASIDE);
    }

    if (best.last().index() == 0 && !silent.isEmpty() && !host.isProvablyNew()) {
      return new Wait(
          "it founds no log while " + String.join(", ", silent) + " may hold one" + OR_SKIP);
    }
    LogCensus lost = members.where(other -> other.trust() == DiskTrust.LOST);
    if (best.unused() || lost.count() < 2) {
      return new Join();
    }
    // A whole cluster was moved or restored. Tickets may carry numbers that its backup lacks.
    return lost.count() == host.members().size() && lost.where(LogStanding::unused).count() < 2
        ? renumber
        : new Wait("the disks of " + lost.names() + " are empty or copies" + REBUILD);
  }

  /** Only the operator may pass over a silent node, since it alone may hold a revocation. */
  private static Verdict renumberUnless(List<String> silent, String self, LogHost host) {
    if (!silent.isEmpty()) {
      return new Wait(
          "it waits for " + String.join(", ", silent) + ", which may have later changes" + OR_SKIP);
    }
    String first = host.members().getFirst();
    return self.equals(first) ? new Renumber() : new Wait("it waits for " + first);
  }

  private static boolean isOfThisGroup(LogStanding standing, LogHost host) {
    return standing.members().isEmpty() || standing.members().equals(host.members());
  }
}
