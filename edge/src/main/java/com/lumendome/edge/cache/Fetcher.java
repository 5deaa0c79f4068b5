package com.lumendome.edge.cache;

import com.lumendome.media.BadInputException;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Takes each fetch to the disk, the origins and the neighbors in turn, until one gives right bytes.
 * A slow source is not cancelled: the first right answer wins. The cache's thread only.
 */
final class Fetcher {
  private static final long SWEEP_MS = 10;

  /** What nobody waits for yet is given longer, or busy origins would get every fetch twice. */
  private static final int AHEAD_PATIENCE = 4;

  /** A sharp tile that has queued this long may be past its time. If not, the site asks again. */
  private static final long SHARP_STALE_MS = 500;

  /** Hashing this much takes about as long as waking another thread to do it. */
  private static final int QUICK_BYTES = 32 << 10;

  /** From every remote source. Any thread may read it. */
  final AtomicLong fetchedBytes = new AtomicLong();

  /** Each lane's bytes in flight cross a 1 Gbps path in about the fetcher's patience. */
  private final Lane baseLane = new Lane(48, 8 << 20);

  private final Lane sharpLane = new Lane(96, 16 << 20);
  private final Set<Fetch<?>> running = new LinkedHashSet<>();
  private final Map<String, Remote> remotes = new HashMap<>();
  private final MeterRegistry meters;
  private final CacheThread thread;
  private final Executor workers;
  private final long patienceMs;
  private final Counter dropped;
  private final Counter rejected;
  private List<Remote> origins = List.of();
  private List<Remote> neighbors = List.of();
  private boolean sweeping;

  /** A viewer waits for a base layer, and sharp tiles may be what slows its source down. */
  private boolean baseIsSlow;

  private record Answer<T>(T value, int bytes) {}

  Fetcher(CacheLimits limits, CacheThread thread, Executor workers, MeterRegistry meters) {
    this.meters = meters;
    this.thread = thread;
    this.workers = workers;
    patienceMs = limits.patience().toMillis();
    dropped = meters.counter("lumen.cache.fetches.dropped");
    rejected = meters.counter("lumen.cache.rejected");
  }

  /** A source that was known before keeps its health. */
  void useSources(Map<String, Source> origins, Map<String, Source> neighbors) {
    this.origins = remotes(origins, false);
    this.neighbors = remotes(neighbors, true);
  }

  private List<Remote> remotes(Map<String, Source> sources, boolean neighbor) {
    return sources.entrySet().stream()
        .sorted(Map.Entry.comparingByKey())
        .map(
            source ->
                remotes.computeIfAbsent(
                    source.getKey(), id -> new Remote(id, source.getValue(), neighbor, meters)))
        .toList();
  }

  void submit(Fetch<?> fetch) {
    if (laneOf(fetch).add(fetch)) {
      startQueued();
    } else {
      dropped.increment();
      fetch.started = true;
      fetch.result.completeExceptionally(Refusal.unavailable("too many fetches are queued"));
    }
  }

  /** Someone else waits for a fetch too. */
  void join(Fetch<?> fetch, Need need) {
    boolean promoted = need.now() && !fetch.need.now();
    fetch.need = fetch.need.plus(need);
    if (promoted && !fetch.started && laneOf(fetch).add(fetch)) {
      startQueued();
    }
  }

  private Lane laneOf(Fetch<?> fetch) {
    return fetch.sharp ? sharpLane : baseLane;
  }

  private void startQueued() {
    startQueued(baseLane, false);
    if (!baseLane.hasUrgent()) {
      startQueued(sharpLane, baseIsSlow);
    }
  }

  private void startQueued(Lane lane, boolean holdBack) {
    for (Fetch<?> fetch = lane.take(holdBack); fetch != null; fetch = lane.take(holdBack)) {
      start(fetch);
    }
  }

  private void start(Fetch<?> fetch) {
    long nowMs = CacheThread.nowMs();
    running.add(fetch);
    if (!sweeping) {
      sweeping = true;
      thread.after(SWEEP_MS, this::sweep);
    }
    if (fetch.sharp && nowMs - fetch.queuedAtMs > SHARP_STALE_MS) {
      dropped.increment();
      fetch.waitingSinceMs = Long.MAX_VALUE;
      thread.execute(() -> fail(fetch, Refusal.unavailable("it queued for too long")));
    } else if (fetch.disk != null) {
      fetch.waitingSinceMs = nowMs;
      ask(fetch, fetch.disk, null, nowMs);
    } else {
      askNext(fetch, nowMs);
    }
  }

  private void sweep() {
    long nowMs = CacheThread.nowMs();
    baseIsSlow = false;
    for (Fetch<?> fetch : List.copyOf(running)) {
      baseIsSlow |= !fetch.sharp && fetch.need.now() && nowMs - fetch.queuedAtMs > patienceMs / 2;
      long waitMs = patienceMs * (fetch.need.now() ? 1 : AHEAD_PATIENCE);
      if (fetch.waitingSinceMs <= nowMs - waitMs) {
        Remote late = fetch.waitingOn;
        if (late != null) {
          late.failed(fetch.waitingSinceMs, "no answer in " + waitMs + " ms", nowMs);
        }
        askNext(fetch, nowMs);
      } else if (fetch.waitingOn != null
          && fetch.waitingOn.isDown()
          && choose(fetch, false) != null) {
        askNext(fetch, nowMs);
      }
    }
    startQueued();
    sweeping = !running.isEmpty();
    if (sweeping) {
      thread.after(SWEEP_MS, this::sweep);
    }
  }

  /** Sources that are down come last. Until then they get a probe now and then. */
  private void askNext(Fetch<?> fetch, long nowMs) {
    Remote next = choose(fetch, false);
    if (next == null) {
      next = choose(fetch, true);
    }
    fetch.waitingOn = next;
    fetch.waitingSinceMs = next == null ? Long.MAX_VALUE : nowMs;
    if (next != null) {
      ask(fetch, next.source, next, nowMs);
      Remote probed = choose(fetch, true);
      if (probed != null && (next.neighbor || !probed.neighbor) && probed.takeProbe(nowMs)) {
        ask(fetch, probed.source, probed, nowMs);
      }
    } else if (fetch.unanswered == 0) {
      thread.execute(() -> fail(fetch, verdict(fetch)));
    }
  }

  private @Nullable Remote choose(Fetch<?> fetch, boolean down) {
    Remote origin = choose(fetch, origins, down);
    return origin != null || !fetch.need.ours() ? origin : choose(fetch, neighbors, down);
  }

  /** Each file has its own first choice, which spreads the load and suits the origins' caches. */
  private static @Nullable Remote choose(Fetch<?> fetch, List<Remote> remotes, boolean down) {
    int spread = fetch.part.path().hashCode() >>> 1;
    for (int i = 0; i < remotes.size(); i++) {
      Remote remote = remotes.get((spread % remotes.size() + i) % remotes.size());
      if (remote.isDown() == down && !fetch.asked.contains(remote)) {
        return remote;
      }
    }
    return null;
  }

  private <T> void ask(Fetch<T> fetch, Source source, @Nullable Remote remote, long askedAtMs) {
    if (remote != null) {
      fetch.asked.add(remote);
    }
    fetch.unanswered++;
    source
        .get(fetch.part)
        .thenApplyAsync(
            bytes -> new Answer<>(fetch.verify.apply(bytes), bytes.length), verifierOf(fetch.part))
        .whenCompleteAsync(
            (answer, failure) -> {
              fetch.unanswered--;
              if (failure == null) {
                succeeded(fetch, remote, answer);
              } else {
                failed(fetch, remote, askedAtMs, Failures.causeOf(failure));
              }
            },
            thread);
  }

  private Executor verifierOf(Part part) {
    return part.isWhole() || part.length() > QUICK_BYTES ? workers : thread;
  }

  private <T> void succeeded(Fetch<T> fetch, @Nullable Remote remote, Answer<T> answer) {
    if (remote != null) {
      remote.answered(answer.bytes(), CacheThread.nowMs());
      fetchedBytes.addAndGet(answer.bytes());
    }
    if (end(fetch)) {
      fetch.fromDisk = remote == null;
      fetch.result.complete(answer.value());
      startQueued();
    }
  }

  private void failed(Fetch<?> fetch, @Nullable Remote remote, long askedAtMs, Throwable cause) {
    long nowMs = CacheThread.nowMs();
    if (cause instanceof BadInputException) {
      rejected.increment();
    }
    if (remote != null) {
      fetch.lastFailure = remote.name + ": " + Failures.describe(cause);
      fetch.allMissing &= remote.neighbor || Refusal.isMissing(cause);
      if (cause instanceof Refusal) {
        remote.answered(0, nowMs);
      } else {
        remote.failed(askedAtMs, fetch.part.path() + ": " + Failures.describe(cause), nowMs);
      }
    }
    if (running.contains(fetch) && (fetch.waitingOn == remote || fetch.unanswered == 0)) {
      askNext(fetch, nowMs);
    }
  }

  private static Refusal verdict(Fetch<?> fetch) {
    String what = fetch.part.show() + "/" + fetch.part.path();
    return fetch.allMissing
        ? Refusal.missing("no origin has " + what)
        : Refusal.unavailable("cannot fetch " + what + " (" + fetch.lastFailure + ")");
  }

  private void fail(Fetch<?> fetch, Refusal refusal) {
    if (end(fetch)) {
      fetch.result.completeExceptionally(refusal);
      startQueued();
    }
  }

  private boolean end(Fetch<?> fetch) {
    boolean wasRunning = running.remove(fetch);
    if (wasRunning) {
      laneOf(fetch).ended(fetch);
    }
    return wasRunning;
  }
}
