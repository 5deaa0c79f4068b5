package com.lumendome.node.tickets;

import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.config.Member;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Whether a node that has started knows the changes that were made while it was down. One other
 * node's word is not enough, since that may have been down too. Any thread may use it.
 */
final class AccessCatchUp {
  private final Set<String> heard = ConcurrentHashMap.newKeySet();
  private volatile boolean done;

  AccessCatchUp(String self) {
    heard.add(self);
  }

  /**
   * Call once the partner's rules are merged. It is done on the word of a node that has itself
   * caught up, of most registrars of the first group, or of all origins.
   */
  void heard(String partner, boolean informed, ClusterFile cluster) {
    heard.add(partner);
    List<Member> spares = AccessPartners.spares(cluster);
    if (informed
        || 2 * countHeard(spares) > spares.size()
        || countHeard(cluster.origins()) == cluster.origins().size()) {
      done = true;
    }
  }

  boolean isDone() {
    return done;
  }

  private long countHeard(List<Member> nodes) {
    return nodes.stream().filter(node -> heard.contains(node.id())).count();
  }
}
