package com.lumendome.edge.site;

import com.lumendome.edge.site.session.Session;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/**
 * A site's sessions, divided so that several cores can work on them. The shards take each step of a
 * tick together, while the site's thread does nothing else, and between steps that thread owns them
 * all. So admission, seats and steering need no locks. See journal/shards.md.
 */
public final class Shards {
  /** So many take about a fifth of a core, and 2 ms of a clearing. */
  private static final int VIEWERS_A_SHARD = 1_000;

  /** Up to here one thread has time to spare, and waking others would only cost CPU. */
  private static final int MOST_UNSHARDED = 2_500;

  final ShardRunner runner;
  private final List<Shard> all;

  Shards(List<Shard> all, ShardRunner runner) {
    this.all = all;
    this.runner = runner;
  }

  /** How many suit a machine with so many viewers and cores. */
  public static int countFor(int viewers, int cores) {
    return viewers <= MOST_UNSHARDED ? 1 : Math.min(cores, Math.ceilDiv(viewers, VIEWERS_A_SHARD));
  }

  List<Shard> all() {
    return all;
  }

  /** All of a viewer's sessions are in one shard, since they share its account and allowances. */
  int indexOf(String viewer) {
    return Math.floorMod(viewer.hashCode(), all.size());
  }

  Shard of(String viewer) {
    return all.get(indexOf(viewer));
  }

  void step(Consumer<Shard> work) {
    runner.run(all.size(), index -> work.accept(all.get(index)));
  }

  long sum(ToLongFunction<Session.Shared> figure) {
    long sum = 0;
    for (int i = 0; i < all.size(); i++) {
      sum += figure.applyAsLong(all.get(i).shared);
    }
    return sum;
  }

  int seated() {
    return (int) sum(shard -> shard.counts().seated());
  }

  /** Whether more sessions cannot reach their registrars than are seated. */
  boolean mostlyCutOff() {
    return sum(shard -> shard.counts().cutOff()) > seated();
  }
}
