package com.lumendome.edge.cache.machine.fetch;

import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.edge.cache.machine.port.Wanted;
import com.lumendome.edge.cache.machine.source.OwnerRank;
import com.lumendome.edge.cache.machine.source.Owners;
import com.lumendome.edge.cache.machine.source.RefusalBackoff;
import com.lumendome.edge.cache.machine.source.Remote;
import com.lumendome.edge.cache.machine.source.Remotes;
import com.lumendome.transport.pacing.FetchClass;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Whom one fetch may ask, in turn: its owners, the stores and origins, and a few other sites. */
final class SourceOrder {
  /** A newcomer's first two base layers are due within this time. */
  private static final long NEWCOMER_MS = 2_500;

  /** Behind wide origins. A sound owner keeps an answer in its outbox for 2 s at most. */
  private static final long LONGEST_WAIT_MS = 3_000;

  /** What an owner may do wrong, the least first. A fetch leaves it from some point on. */
  private enum Lapse {
    /** A fetch that leaves even then does not ask it at all. */
    NONE,
    IS_BUSY,
    FAILS,
    KEEPS_FAILING;

    boolean isLessThan(Lapse other) {
      return compareTo(other) < 0;
    }
  }

  private final Fetch<?> fetch;
  private final Remotes remotes;
  private @Nullable List<Owners.Hop> route;
  private long waitsSinceMs = Long.MAX_VALUE;
  private long toldDueAtMs;
  private @Nullable Remote lastOwner;

  /** At the origins, during that wait. The owner's own fetch may stand behind it. */
  private long mostBacklogMs;

  SourceOrder(Fetch<?> fetch, Remotes remotes) {
    this.fetch = fetch;
    this.remotes = remotes;
  }

  @Nullable Remote first(long nowMs, Predicate<Remote> suits) {
    for (Owners.Hop hop : route()) {
      if (mayWaitFor(hop.rank(), nowMs)
          && suits.test(hop.site())
          && !goesRound(hop.site(), nowMs)) {
        return hop.site();
      }
    }
    Remote holder = remotes.first(fetch.wanted, fetch.forCrowd, suits);
    if (holder != null || !fetch.need.hasLastResort() || fetch.skipsCopies) {
      return holder;
    }
    return remotes.owners.lastResorts(fetch.wanted).stream().filter(suits).findFirst().orElse(null);
  }

  /**
   * The one rule by which a fetch asks an owner, and by which it goes on waiting for one. An owner
   * of no higher rank than this site has been asked in may be waiting for this site.
   */
  boolean mayWaitFor(OwnerRank rank, long nowMs) {
    return rank.isAbove(fetch.need.rank())
        && (leavesAt(rank, nowMs) != Lapse.NONE || remotes.isCutOff());
  }

  /** Call it when an owner is asked, and at each tick. Owners in a row share one wait. */
  void waitsForOwner(Remote owner, long nowMs) {
    lastOwner = owner;
    if (nowMs < waitsSinceMs) {
      waitsSinceMs = nowMs;
      toldDueAtMs = fetch.need.dueAtMs();
    }
    mostBacklogMs = Math.max(mostBacklogMs, remotes.backlogMs());
  }

  /** Call it when another source is asked. Later fetches then spare themselves a wait in vain. */
  void leavesOwners(long nowMs) {
    if (lastOwner != null && hasWaitedEnough(nowMs)) {
      if (fetch.isWarming()) {
        // All of its segments wait together, so after a short pause it would mostly stand still.
        lastOwner.lateness.giveUp(nowMs);
      } else {
        lastOwner.lateness.keptWaiting(waitsSinceMs, nowMs);
      }
    }
    lastOwner = null;
  }

  /** How much a fetch bears from an owner depends on what it would cost the origins to leave. */
  private Lapse leavesAt(OwnerRank rank, long nowMs) {
    if (hasWaitedEnough(nowMs)) {
      return Lapse.NONE;
    }
    return remotes.areNarrow() ? behindNarrowOrigins(nowMs) : behindWideOrigins(rank, nowMs);
  }

  /**
   * They could not serve every site that left its owners. An owner mostly fails a warming because
   * they are overloaded, and they would then never recover.
   */
  private Lapse behindNarrowOrigins(long nowMs) {
    if (fetch.sharp) {
      return fetch.need.hasDeadline() ? Lapse.FAILS : Lapse.KEEPS_FAILING;
    }
    return fetch.isUrgent(nowMs) && hasHadItsTime(nowMs) ? Lapse.NONE : Lapse.IS_BUSY;
  }

  /**
   * A fetch leaves while they can still bring it in time. Warming is large, so it waits longest.
   */
  private Lapse behindWideOrigins(OwnerRank rank, long nowMs) {
    if (rank != OwnerRank.SITE && isForFewViewers()) {
      return Lapse.NONE;
    }
    if (fetch.sharp) {
      return fetch.need.hasDeadline() || !fetch.waiters.isEmpty() ? Lapse.FAILS : Lapse.IS_BUSY;
    }
    return fetch.need.dueAtMs() - nowMs > NEWCOMER_MS ? Lapse.IS_BUSY : Lapse.NONE;
  }

  /** However near the deadline, an owner has the time for its own fetch and for the way back. */
  private boolean hasWaitedEnough(long nowMs) {
    boolean isDue = fetch.need.dueAtMs() - nowMs <= remotes.patienceMs();
    return nowMs - waitsSinceMs >= Math.max(2 * remotes.patienceMs(), isDue ? 0 : LONGEST_WAIT_MS)
        && leavesLateOwners();
  }

  /** A base layer with a deadline has rules of its own. */
  private boolean leavesLateOwners() {
    return (fetch.sharp || !fetch.need.hasDeadline()) && remotes.haveRoom();
  }

  /** Whether a sound owner would have answered by now. */
  private boolean hasHadItsTime(long nowMs) {
    // An owner that was told of a far deadline is not waiting at the head of that backlog.
    long backlogMs = toldDueAtMs - nowMs > 2 * FetchClass.DUE_MS ? 0 : mostBacklogMs;
    return nowMs - waitsSinceMs >= Remotes.PATIENCE_MS + remotes.fetchMs() + backlogMs;
  }

  /**
   * What a few viewers want is seldom wanted elsewhere, and would only cost the owner's viewers.
   */
  private boolean isForFewViewers() {
    boolean few =
        fetch.need.hasDeadline()
            ? !isForCrowd()
            : !fetch.sharp && remotes.owners.hasFewViewers(fetch.wanted.show());
    return few && !fetch.need.rank().isAbove(OwnerRank.SITE);
  }

  private boolean isForCrowd() {
    return remotes.owners.hasCrowd(fetch.wanted);
  }

  /** Whether it asks a site again that has just declined. */
  boolean staysWith(Remote site, Answer.Reason reason, long nowMs) {
    Lapse lapse =
        switch (reason) {
          case CROWDED_OUT -> Lapse.IS_BUSY;
          case REFUSED -> refusals(site).isLasting() ? Lapse.KEEPS_FAILING : Lapse.FAILS;
          default -> Lapse.KEEPS_FAILING;
        };
    return bears(lapse, site, nowMs);
  }

  private boolean bears(Lapse lapse, Remote site, long nowMs) {
    return lapse.isLessThan(leavesAt(rankOf(site), nowMs));
  }

  /** As what a source would be asked now: the highest office that it has on the way. */
  OwnerRank rankOf(Remote source) {
    OwnerRank rank = source.isSite() ? OwnerRank.LAST_RESORT : OwnerRank.NONE;
    for (Owners.Hop hop : route()) {
      if (hop.site() == source && hop.rank().isAbove(fetch.need.rank())) {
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

  void failedAt(Remote site, Answer.Reason reason, long nowMs) {
    if (reason == Answer.Reason.REFUSED) {
      refusals(site).refused(nowMs);
    }
  }

  private RefusalBackoff refusals(Remote site) {
    return site.refusals(isForCrowd(), fetch.sharp);
  }

  private boolean goesRound(Remote owner, long nowMs) {
    if (owner.lateness.holds(nowMs) && leavesLateOwners()) {
      return true;
    }
    // A busy site refuses what it would have to fetch, which says nothing of what it has.
    return refusals(owner).holds(nowMs)
        && !remotes.owners.isKeeper(owner, fetch.wanted)
        && (fetch.need.hasDeadline() || !bears(Lapse.IS_BUSY, owner, nowMs));
  }

  private List<Owners.Hop> route() {
    if (route == null) {
      if (fetch.sharp && fetch.need.hasDeadline() && fetch.wanted instanceof Wanted.Tiles tiles) {
        route = remotes.owners.routeByKeepers(tiles);
      } else {
        route = goesStraightToHolders() ? List.of() : remotes.owners.route(fetch.wanted);
      }
    }
    return route;
  }

  /** Only they can say whether a show exists, so a copy of its files must be worth that doubt. */
  private boolean goesStraightToHolders() {
    return fetch.wanted instanceof Wanted.ShowFiles
        && (fetch.skipsCopies || !fetch.need.hasDeadline() || !remotes.areNarrow());
  }
}
