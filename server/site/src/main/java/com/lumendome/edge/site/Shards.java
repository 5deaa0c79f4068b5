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

  /** Up to here one thread has time to spare, and waking others would only cost CPU. */
  private static final int MOST_UNSHARDED = 2_500;

  final ShardRunner runner;
  private final List<Shard> all;

  Shards(List<Shard> all, ShardRunner runner) {
    this.all = all;
    this.runner = runner;
  }

  /** Whether a site of this capacity has a shard for each thread that serves viewers. */
  public static boolean suit(int viewers) {
    return viewers > MOST_UNSHARDED;
  }

  List<Shard> all() {
    return all;
  }

  /** All of a viewer's sessions are in one shard, since they share its account and allowances. */
  public static int indexOf(String viewer, int shards) {
    return Math.floorMod(viewer.hashCode(), shards);
  }

  Shard of(String viewer) {
    return all.get(indexOf(viewer, all.size()));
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
