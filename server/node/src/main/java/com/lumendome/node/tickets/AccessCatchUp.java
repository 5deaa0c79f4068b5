package com.lumendome.node.tickets;

import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.config.Member;
import com.lumendome.node.keys.Ticket;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * Which of the changes that were made while it was down a node is sure to know. One other node's
 * word is not enough, since that may have been down too, or have lost its disk. Any thread may use
 * it.
 */
final class AccessCatchUp {
  private final Set<String> heard = ConcurrentHashMap.newKeySet();

  /** Those that have lost nothing which they once confirmed. */
  private final Set<String> heardIntact = ConcurrentHashMap.newKeySet();

  /**
   * Origins' processes. One that runs is told of every revocation, so whoever has heard it, even
   * through others, can judge the tickets that it has sold. That is how a new cluster begins.
   */
  private final Set<String> runs = ConcurrentHashMap.newKeySet();

  /** By registrar that has caught up, its {@link #firstRuns}. */
  private final Map<String, Set<String>> firstRunsOf = new ConcurrentHashMap<>();

  private volatile Set<String> firstRuns = Set.of();
  private volatile boolean done;
  private volatile boolean clusterIsOld;

  /**
   * Call once the partner's rules are merged. It is done on the word of an origin or site that has
   * itself caught up, of most registrars of the first group, or of all origins. A node that began
   * with an empty disk counts only once the whole group and all origins have answered, or an origin
   * and most of the group have and none shows that the cluster is old.
   */
  synchronized void heard(
      String partner, boolean informed, boolean intact, Set<String> itsRuns, ClusterFile cluster) {
    runs.addAll(itsRuns);
    heard.add(partner);
    if (intact) {
      heardIntact.add(partner);
    }
    List<Member> spares = AccessPartners.spares(cluster);
    boolean founded =
        !clusterIsOld
            && firstRunsOf.values().stream().noneMatch(first -> Collections.disjoint(first, runs))
            && count(cluster.origins(), heard) > 0
            && 2 * count(spares, heard) > spares.size();
    if (informed
        || founded
        || 2 * count(spares, heardIntact) > spares.size()
        || hasAll(cluster.origins(), heardIntact)
        || (hasAll(spares, heard) && hasAll(cluster.origins(), heard))) {
      if (!done && !clusterIsOld) {
        firstRuns = runs();
      }
      done = true;
    }
  }

  /** This node runs, and so is told of every revocation that follows a sale of that run. */
  void sawBegin(String run) {
    runs.add(run);
  }

  /** Some node has come back with its disk, and has yet to catch up. Call before {@link #heard}. */
  void sawOldDisk() {
    clusterIsOld = true;
  }

  /**
   * A registrar has caught up, perhaps long ago. The cluster is old unless one of the runs that it
   * knew then is known here too. Call before {@link #heard}.
   */
  void sawCaughtUp(String registrar, Set<String> itsFirstRuns) {
    firstRunsOf.put(registrar, itsFirstRuns);
  }

  /** The runs that it knew as it caught up, if the cluster seemed new then. */
  Set<String> firstRuns() {
    return firstRuns;
  }

  boolean isDone() {
    return done;
  }

  Set<String> runs() {
    return Set.copyOf(runs);
  }

  /** The tickets for which no revocation can be missing, as of now. */
  Predicate<Ticket> judgeable() {
    if (done) {
      return _ -> true;
    }
    Set<String> known = runs();
    return ticket -> known.contains(ticket.run());
  }

  private static boolean hasAll(List<Member> nodes, Set<String> ids) {
    return count(nodes, ids) == nodes.size();
  }

  private static long count(List<Member> nodes, Set<String> ids) {
    return nodes.stream().filter(node -> ids.contains(node.id())).count();
  }
}
