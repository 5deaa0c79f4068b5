package com.lumendome.edge.cache.machine.fetch;

import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.edge.cache.machine.source.OwnerRank;
import com.lumendome.edge.cache.machine.source.Owners;
import com.lumendome.edge.cache.machine.source.RefusalBackoff;
import com.lumendome.edge.cache.machine.source.Remote;
import com.lumendome.edge.cache.machine.source.Remotes;
import com.lumendome.node.fill.FetchClass;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Whom one fetch may ask, in turn: its owners, the stores and origins, and a few other sites. */
final class SourceOrder {
  /** A newcomer's first two base layers are due within this time. */
  private static final long NEWCOMER_MS = 2_500;

  private final Fetch<?> fetch;
  private final Remotes remotes;
  private @Nullable List<Owners.Hop> route;
  private long waitsSinceMs = Long.MAX_VALUE;
  private long toldDueAtMs;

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
        && ((hasTime(nowMs) && (rank == OwnerRank.SITE || !isForFewViewers()))
            || remotes.isCutOff());
  }

  /** Call it when an owner is asked, and at each tick. Owners in a row share one wait. */
  void waitsForOwner(long nowMs) {
    if (nowMs < waitsSinceMs) {
      waitsSinceMs = nowMs;
      toldDueAtMs = fetch.need.dueAtMs();
    }
    mostBacklogMs = Math.max(mostBacklogMs, remotes.backlogMs());
  }

  /**
   * A base layer leaves its owners while the origins can still bring it in time. Narrow origins
   * could not if every site did so, and owners then first get as long as a sound one would take.
   */
  private boolean hasTime(long nowMs) {
    long slackMs = fetch.need.dueAtMs() - nowMs;
    if (fetch.sharp || slackMs > NEWCOMER_MS) {
      return true;
    }
    // An owner that was told of a far deadline is not waiting at the head of that backlog.
    long backlogMs = toldDueAtMs - nowMs > 2 * FetchClass.DUE_MS ? 0 : mostBacklogMs;
    return remotes.areNarrow()
        && (slackMs > FetchClass.DUE_MS
            || nowMs - waitsSinceMs < Remotes.PATIENCE_MS + remotes.fetchMs() + backlogMs);
  }

  /**
   * What a few viewers want is seldom wanted elsewhere, and would only cost the owner's viewers.
   */
  private boolean isForFewViewers() {
    boolean few =
        fetch.need.hasDeadline()
            ? !isForCrowd()
            : !fetch.sharp && remotes.owners.hasFewViewers(fetch.wanted.show());
    return few && !fetch.need.rank().isAbove(OwnerRank.SITE) && !remotes.areNarrow();
  }

  private boolean isForCrowd() {
    return remotes.owners.hasCrowd(fetch.wanted);
  }

  /**
   * Whether it asks a site again that has just declined. An owner mostly fails a warming because
   * the origins are overloaded, and they would never recover if every site then went to them.
   */
  boolean staysWith(Remote site, Answer.Reason reason) {
    return !leavesBusyOwner()
        && (reason == Answer.Reason.CROWDED_OUT
            || (reason == Answer.Reason.REFUSED
                && !fetch.need.hasDeadline()
                && remotes.areNarrow()
                && !refusals(site).isLasting()));
  }

  /** Whether it goes on from an owner that has no spare room. Warming waits, since it is large. */
  private boolean leavesBusyOwner() {
    return !fetch.sharp
        || (!fetch.need.hasDeadline() && fetch.waiters.isEmpty() && !remotes.areNarrow());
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
    return refusals(owner).holds(nowMs) && (fetch.need.hasDeadline() || leavesBusyOwner());
  }

  private List<Owners.Hop> route() {
    if (route == null) {
      route = remotes.owners.route(fetch.wanted);
    }
    return route;
  }
}
