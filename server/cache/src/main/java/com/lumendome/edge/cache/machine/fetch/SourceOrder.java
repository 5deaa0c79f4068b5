package com.lumendome.edge.cache.machine.fetch;

import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.edge.cache.machine.port.SegmentKey;
import com.lumendome.edge.cache.machine.source.OwnerRank;
import com.lumendome.edge.cache.machine.source.Owners;
import com.lumendome.edge.cache.machine.source.RefusalBackoff;
import com.lumendome.edge.cache.machine.source.Remote;
import com.lumendome.edge.cache.machine.source.Remotes;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Whom one fetch may ask, in turn: its owners, the stores and origins, and a few other sites. */
final class SourceOrder {
  /** Any more would share a connection, and wait behind an answer that the owner has yet to get. */
  private static final int MOST_CONNECTIONS = 60;

  /** A newcomer's first two base layers are due within this time. */
  private static final long NEWCOMER_MS = 2_500;

  private final Fetch<?> fetch;
  private final Remotes remotes;
  private @Nullable List<Owners.Hop> route;

  SourceOrder(Fetch<?> fetch, Remotes remotes) {
    this.fetch = fetch;
    this.remotes = remotes;
  }

  @Nullable Remote first(long nowMs, Predicate<Remote> suits) {

    Remote holder = remotes.first(fetch.wanted, fetch.forCrowd, suits);
    if (holder != null && !holder.isDown() && skipsOwners(nowMs)) {
      return holder;
    }
    for (Owners.Hop hop : route()) {
      if (hop.rank().isAbove(fetch.need.rank())
          && suits.test(hop.site())
          && !goesRound(hop.site(), nowMs)
          && (hop.rank() == OwnerRank.SITE || !(isForFewViewers() || goesStraightToStores()))) {
        return hop.site();
      }
    }
    if (holder != null || !fetch.need.hasLastResort() || fetch.skipsCopies) {
      return holder;
    }
    return remotes.owners.lastResorts(fetch.wanted).stream().filter(suits).findFirst().orElse(null);
  }

  /**
   * On real sockets, a cache has served viewers' tiles better than owners. See journal/owners.md.
   */
  private boolean goesStraightToStores() {
    return fetch.sharp && fetch.waiters.isEmpty() && remotes.hasStores();
  }

  /** Few base layers are ever so near, and a newcomer's start is worth more than their copies. */
  private boolean skipsOwners(long nowMs) {
    return !fetch.sharp && fetch.need.dueAtMs() - nowMs <= NEWCOMER_MS && !remotes.areNarrow();
  }

  /**
   * What a few viewers want is seldom wanted elsewhere, and would only cost the owner's viewers.
   */
  private boolean isForFewViewers() {
    boolean few =
        fetch.need.hasDeadline()
            ? !isForCrowd()
            : !fetch.sharp && remotes.owners.hasFewViewers(fetch.wanted.show());
    return few
        && !fetch.need.rank().isAbove(OwnerRank.SITE)
        && !remotes.areNarrow()
        && !remotes.isCutOff();
  }

  private boolean isForCrowd() {
    SegmentKey key = SegmentKey.of(fetch.wanted);
    return remotes.owners.hasCrowd(key.show(), key.segment(), fetch.sharp);
  }

  /** Whether a viewer has come to need what an owner was told that it could take its time with. */
  boolean outgrowsBackground(long nowMs) {
    return fetch.sharp
        ? fetch.need.dueAtMs() <= nowMs && !remotes.areNarrow()
        : skipsOwners(nowMs) || fetch.isUrgent(nowMs);
  }

  /** Whether it goes on from an owner that has no spare room. Warming waits, since it is large. */
  boolean leavesBusyOwner() {
    return !fetch.sharp
        || (!fetch.need.hasDeadline() && fetch.waiters.isEmpty() && !remotes.areNarrow());
  }

  /** As what a source would be asked now: the highest office that it has on the way. */
  OwnerRank rankOf(Remote source) {
    OwnerRank rank = source.isSite() ? OwnerRank.LAST_RESORT : OwnerRank.NONE;
    for (Owners.Hop hop : route()) {
      // A machine must know that it is asked from within its site.
      if (hop.site() == source && hop.rank().isAbove(fetch.need.rank()) && rank != OwnerRank.SITE) {
        rank = hop.rank();
      }
    }
    return source.isSite()
            && rank != OwnerRank.SITE
            && fetch.need.hasLastResort()
            && remotes.isCutOff()
        ? OwnerRank.LAST_RESORT
        : rank;
  }

  static boolean isSwamped(Remote source) {
    return source.isSite() && source.connections >= MOST_CONNECTIONS;
  }

  /** A site of version 0.5.0 refuses a list of tiles as missing. */
  void failedAt(Remote site, Answer.Reason reason, long nowMs) {
    if (reason == Answer.Reason.REFUSED || (reason == Answer.Reason.MISSING && fetch.sharp)) {
      refusals(site).refused(nowMs);
    }
  }

  private RefusalBackoff refusals(Remote site) {
    return site.refusals(isForCrowd(), fetch.sharp);
  }

  private boolean goesRound(Remote owner, long nowMs) {
    boolean full = refusals(owner).holds(nowMs);
    return fetch.need.hasDeadline() ? full || isSwamped(owner) : full && leavesBusyOwner();
  }

  private List<Owners.Hop> route() {
    if (route == null) {
      route = remotes.owners.route(fetch.wanted);
    }
    return route;
  }
}
