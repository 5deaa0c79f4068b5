package com.lumendome.edge.cache.machine.fetch;

import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.edge.cache.machine.port.Answer.Failed;
import com.lumendome.edge.cache.machine.port.Answer.Reason;
import com.lumendome.edge.cache.machine.port.CachePorts;
import com.lumendome.edge.cache.machine.port.CacheTime;
import com.lumendome.edge.cache.machine.port.SourcePort;
import com.lumendome.edge.cache.machine.port.Stripes;
import com.lumendome.edge.cache.machine.port.Wanted;
import com.lumendome.edge.cache.machine.source.OwnerRank;
import com.lumendome.edge.cache.machine.source.Remote;
import com.lumendome.edge.cache.machine.source.Remotes;
import com.lumendome.edge.cache.machine.source.SourceDelay;
import com.lumendome.transport.pacing.FetchClass;
import io.micrometer.core.instrument.Counter;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Makes one request of one source, and learns from the answer how that source is. */
final class SourceRequests {

  /** A window that has grown to hold so many fetches has shown that the path takes one at once. */
  private static final int BURSTS_A_WINDOW = 4;

  /** From farther away, the round trips of slow start take too much of a viewer's first 2 s. */
  private static final long VERY_FAR_MS = 120;

  /** From every remote source. Any thread may read it. */
  final AtomicLong fetchedBytes = new AtomicLong();

  private final SourcePort sources;
  private final Remotes remotes;
  private final CacheTime time;
  private final FillWindow window;
  private final FetchLoad load;
  private final Counter rejected;
  private final Counter backgroundBytes;
  private final Counter linkBytes;
  private int unanswered;

  SourceRequests(
      CachePorts ports, Remotes remotes, CacheTime time, FillWindow window, FetchLoad load) {
    this.load = load;
    this.remotes = remotes;
    this.time = time;
    this.window = window;
    sources = ports.sources();
    backgroundBytes = ports.meters().counter("lumen.cache.fetched.background.bytes");
    linkBytes = ports.meters().counter("lumen.cache.link.in.bytes");
    rejected = ports.meters().counter("lumen.cache.rejected");
  }

  /** Whether answers have met a queue lately, on their way or at a source. */
  boolean isCrowded() {
    return window.isCrowded() || remotes.wereBusySince(time.nowMs() - FillWindow.CROWDED_MS);
  }

  /** Whether base layers have lately waited for each other, so that a second request would harm. */
  boolean isBacklogged() {
    return remotes.backlog.wasLongSince(time.nowMs() - FillWindow.CROWDED_MS)
        || window.wereBasesLateSince(time.nowMs() - FillWindow.CROWDED_MS);
  }

  int unanswered() {
    return unanswered;
  }

  void ask(Remote remote, OwnerRank rank, Fetch<?> fetch, Consumer<Answer> reply) {
    long askedAtMs = time.nowMs();
    Stripes stripes = stripes(remote, fetch);
    int connections = stripes.requests(fetch.wanted);
    remote.connections += connections;
    boolean background = fetch.classAt(askedAtMs) == FetchClass.BACKGROUND;
    int own = fetch.need.isRelayed() ? 0 : 1;
    int writeOffs = remote.writeOffs;
    unanswered += own;
    count(remote, fetch, own);
    // A catalog's size is a mere guess, and would drive a newcomer's base layers to one origin.
    int owedBytes = fetch.wanted instanceof Wanted.ShowFiles ? 0 : fetch.bytes;
    remote.owedBytes += owedBytes;
    sources.ask(
        remote.name,
        fetch.wanted,
        stripes,
        fetch.urgency(askedAtMs, rank, remote.isSite() && remotes.owners.hasCrowd(fetch.wanted)),
        given -> {
          remote.connections -= connections;
          unanswered -= own;
          count(remote, fetch, writeOffs == remote.writeOffs ? -own : 0);
          remote.owedBytes -= owedBytes;
          Answer answer = checked(fetch, given);

          boolean timedOut =
              answer instanceof Failed failed && failed.reason() == Reason.UNREACHABLE;
          // A source is not at fault for a path that is so full that it loses packets.
          boolean lost = timedOut && !remote.isSite() && remote.delay.wasQueuedSince(askedAtMs);
          if (!lost) {
            remote.answered(fetch.wanted, answer, askedAtMs);
          }
          if (lost || (timedOut && sharesASlowBucket(remote, askedAtMs))) {
            window.answered(fetch.sharp, 0, askedAtMs, FillWindow.Queue.SEEN, true);
          }

          if (!(answer instanceof Failed)) {
            fetchedBytes.addAndGet(answer.bytes());
            linkBytes.increment(remotes.owners.isSibling(remote) ? 0 : (double) answer.bytes());
            backgroundBytes.increment(background ? (double) answer.bytes() : 0);
            // An owner keeps the background waiting for its own viewers, which says nothing of the
            // origins.
            if (own > 0) {
              tellWindow(remote, fetch, answer.bytes(), askedAtMs, remote.isSite() && background);
            }
            if (!fetch.sharp) {
              if (!load.wasLateSince(askedAtMs)) {
                remote.delay.baseCame(askedAtMs, time.nowMs());
              }
              remotes.pinger(remote).width.answered(answer.bytes(), askedAtMs);
            }
          }

          reply.accept(answer);
        });
  }

  /** An origin is asked only after a store. If it is there and no faster, the bucket is full. */
  private boolean sharesASlowBucket(Remote remote, long askedAtMs) {
    return remote.kind == Remote.Kind.ORIGIN
        && remotes.hasStores()
        && !remote.isSilentSince(askedAtMs);
  }

  private FillWindow.Queue queueMet(Remote remote, Fetch<?> fetch, long askedAtMs) {
    long nowMs = time.nowMs();
    Predicate<SourceDelay> slow = it -> it.isSlow(askedAtMs, nowMs);
    boolean seen = remotes.anyBehind(remote, slow.and(it -> it.isQueued(nowMs)));
    if (seen && !time.wasHeldUpSince(askedAtMs) && !load.wasLateSince(askedAtMs)) {
      return FillWindow.Queue.SEEN;
    }
    // One base layer is several windowfuls of a narrow path, and may have met a lull.
    return (!fetch.sharp && isBacklogged())
            || remotes.anyBehind(
                remote, slow.and(it -> it.mayBeQueued(nowMs) || it.wasQueuedSince(askedAtMs)))
        ? FillWindow.Queue.SUSPECTED
        : FillWindow.Queue.NONE;
  }

  /** A wait for the site's own CPU says nothing of the source. */
  private void tellWindow(
      Remote remote, Fetch<?> fetch, long bytes, long askedAtMs, boolean mayBeLate) {
    long sinceMs = askedAtMs - remotes.patienceMs();
    boolean telling = !time.wasHeldUpSince(sinceMs) && !load.wasLateSince(sinceMs);
    window.answered(
        fetch.sharp,
        bytes,
        askedAtMs,
        queueMet(remote, fetch, askedAtMs),
        telling
            && !remotes.anyBehind(remote, it -> it.wasBusySince(askedAtMs))
            && !mayBeLate
            && isLate(remote, fetch, askedAtMs));
  }

  /**
   * {@code sign} is 1 for a request that begins, -1 for one that ends, and 0 if it does not count.
   */
  private void count(Remote remote, Fetch<?> fetch, int sign) {

    remote.flyingBytes += (long) sign * fetch.bytes;
    remote.flyingSharpBytes += fetch.sharp ? (long) sign * fetch.bytes : 0;
    window.inFlight(remotes.flyingBytes(false), remotes.flyingBytes(true));
  }

  Answer checked(Fetch<?> fetch, Answer given) {
    Answer answer =
        fetch.right.test(given)
            ? given
            : new Failed(Reason.WRONG_BYTES, "the index does not match its catalog");
    if (answer instanceof Failed failed && failed.reason() == Reason.WRONG_BYTES) {
      rejected.increment();
    }
    return answer;
  }

  /**
   * It takes half of the idle connections, and leaves the rest to the next viewer. A store gets no
   * stripes: a cache makes all requests for a file that it lacks wait for the first.
   */
  private Stripes stripes(Remote remote, Fetch<?> fetch) {
    // An origin that knows its link sends stripes one after another, so they make no burst.
    boolean isSafe = remote.delay.load().hasQueue() ? isPressedByDistance(fetch) : mayRush(fetch);
    return remote.kind == Remote.Kind.ORIGIN && isSafe
        ? Stripes.over(remotes.pinger(remote).idleConnections() / 2, fetch.bytes)
        : Stripes.NONE;
  }

  /**
   * Whether to spend bytes and bursts to save round trips. A narrow link drops a burst, and TCP
   * then takes seconds, so the path must have shown its width, or be so long that there is no
   * choice.
   */
  boolean mayRush(Fetch<?> fetch) {
    return isPressedByDistance(fetch)
        && !isCrowded()
        && (window.bytes() >= BURSTS_A_WINDOW * (long) fetch.bytes
            || remotes.roundTripMs() > VERY_FAR_MS);
  }

  private boolean isPressedByDistance(Fetch<?> fetch) {
    return fetch.isUrgent(time.nowMs()) && remotes.areFar();
  }

  /** Whether it has waited in a queue: on the path, as pings show, or at the source. */
  private boolean isLate(Remote remote, Fetch<?> fetch, long askedAtMs) {
    long pathMs = Remotes.PATIENCE_MS / 2 + Remotes.PATIENCE_ROUND_TRIPS * remotes.roundTripMs();
    long readMs =
        remotes.anyBehind(remote, it -> it.isQueued(time.nowMs()))
            ? 0
            : SourceDelay.LONGEST_READ_MS;
    long lockMs =
        !remotes.leadsToStore(remote)
            ? 0
            : fetch.forCrowd ? StoreLevel.CROWD_LATE_MS : StoreLevel.LOCK_MS;
    return time.nowMs() - askedAtMs > pathMs * (fetch.sharp ? 2 : 1) + readMs + lockMs;
  }
}
