package com.lumendome.edge.cache.machine.fetch;

import com.lumendome.edge.cache.machine.disk.DiskTier;
import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.edge.cache.machine.port.Answer.Failed;
import com.lumendome.edge.cache.machine.port.Answer.Reason;
import com.lumendome.edge.cache.machine.port.CacheLimits;
import com.lumendome.edge.cache.machine.port.CachePorts;
import com.lumendome.edge.cache.machine.port.CacheTime;
import com.lumendome.edge.cache.machine.source.Remotes;
import com.lumendome.media.Grid;
import com.lumendome.transport.pacing.FetchClass;
import io.micrometer.core.instrument.Counter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Decides when each fetch starts its {@link SourceRace}. What the disk holds waits only for the
 * disk. The rest waits for room in the {@link FillWindow}, which holds for each layer by itself.
 */
public final class Fetcher {
  /** A sharp tile that has queued this long, and is past its deadline, is priced anew. */
  private static final long SHARP_STALE_MS = 500;

  /** A crowd has come to a segment this long after its spare levels were asked for. */
  private static final long SPARE_STALE_MS = 3_000;

  /** Of the window, so that what a viewer comes to need rarely has to queue. */
  private static final double BACKGROUND_SHARE = 0.75;

  /** A site that gets no sharp tile cannot tell its demand for them, but its base layers do. */
  private static final int BASE_WEIGHT = 2;

  /** Base layers for so long may always be in flight, or for as long as a fetch takes. */
  private static final long LEAST_PACE_MS = 500;

  private static final long ERRATIC_MS = 30_000;

  /** In seconds of one viewer's share: 2 MB at real size. */
  private static final double IDLE_WINDOW_S = 3.2;

  /** Small answers must not hold a connection each without end. */
  private static final int LEAST_REQUESTS = 128;

  private static final int MOST_REQUESTS = 4_096;

  /** A viewer who has just come needs about so many. */
  private static final int REQUESTS_A_VIEWER_SECOND = 8;

  /**
   * Of the site's link. With more sharp tiles in the queue, the site asks for no others: they would
   * be dropped in their thousands, and take the CPU that the rest need.
   */
  private static final double MOST_QUEUED_S = 0.25;

  /** A few views at the top level, for a thin link. */
  private static final long LEAST_QUEUE_BYTES = 16 << 20;

  public final FillPrice price;
  public final SourceSupply supply;
  public final FetchLoad load;

  private final Map<Fetch<?>, SourceRace> running = new LinkedHashMap<>();
  private final FetchQueue forDisk = new FetchQueue();
  private final FetchQueue forSources = new FetchQueue();
  private final FillWindow window;
  private final SourceRace.Shared shared;
  private final Remotes remotes;
  private final DiskTier disk;
  private final CacheTime time;
  private final Counter dropped;
  private final double mostQueuedBytes;
  private final AtomicLong queueRoomBytes = new AtomicLong(LEAST_QUEUE_BYTES);
  private final int viewers;
  private final double idleBytes;
  private long numbers;
  private boolean starting;
  private long pressedAtMs;
  private long baseBytesPerSecond;
  private volatile boolean crowded;
  private volatile boolean backlogged;

  public Fetcher(
      CacheLimits limits, CachePorts ports, Remotes remotes, DiskTier disk, CacheTime time) {
    this.remotes = remotes;
    this.disk = disk;
    this.time = time;
    viewers = limits.viewers();
    mostQueuedBytes = Math.max(LEAST_QUEUE_BYTES, MOST_QUEUED_S * limits.linkBytesPerSecond());
    idleBytes = IDLE_WINDOW_S * limits.viewerBytesPerSecond();
    window = new FillWindow(limits, time);
    price = new FillPrice(limits, time);
    supply = new SourceSupply(limits, ports.health(), remotes, time);
    load = new FetchLoad(ports.sources(), time);
    SourceRequests requests = new SourceRequests(ports, remotes, time, window, load);
    shared =
        new SourceRace.Shared(
            requests, new ExtraRequests(), remotes, disk, supply, time, this::queueForSources);
    dropped = ports.meters().counter("lumen.cache.fetches.dropped");
  }

  /** From every remote source. Any thread may ask. */
  public long fetchedBytes() {
    return shared.requests().fetchedBytes.get();
  }

  public long windowBytes() {
    return window.bytes();
  }

  /** What the sources would bring, as far as they have been tried. */
  public double bytesPerSecond() {
    return Math.min(remotes.statedBytesPerSecond(), window.bytesPerSecond(remotes.fetchMs()));
  }

  /** Whether answers have met a queue lately. Any thread may ask. */
  public boolean isCrowded() {
    return crowded;
  }

  /** Whether base layers have lately waited for each other. Any thread may ask. */
  public boolean isBacklogged() {
    return backlogged;
  }

  /** Whether a base layer may take seconds, as on a full path whose losses only timers repair. */
  public boolean areBasesErratic() {
    return window.wereBasesLateSince(time.nowMs() - ERRATIC_MS)
        && Double.isInfinite(remotes.statedBytesPerSecond());
  }

  /** Whether the sources work, and have time for more than the viewers need. */
  public boolean hasTimeToSpare() {
    return forSources.isEmpty() && !isShort() && !remotes.isCutOff();
  }

  /** Whether the site may ask for one more sharp tile in this tick. Any thread may ask. */
  public boolean takeRoom(int bytes) {
    return queueRoomBytes.get() > 0 && queueRoomBytes.getAndAdd(-bytes) > 0;
  }

  /** The fetch never ends within this call. */
  public void submit(Fetch<?> fetch) {
    fetch.number = numbers++;
    fetch.price = price.relative();
    fetch.queuedAtMs = time.nowMs();
    if (!disk.isSlow(fetch.wanted) && disk.mayHold(fetch.wanted)) {
      queue(forDisk, fetch);
    } else {
      queueForSources(fetch);
    }
  }

  /** Someone else waits for a fetch too. */
  public void join(Fetch<?> fetch, Need need) {
    Need both = fetch.need.plus(need);
    if (both.equals(fetch.need)) {
      return;
    }
    FetchQueue queue =
        forDisk.remove(fetch) ? forDisk : forSources.remove(fetch) ? forSources : null;
    fetch.need = both;
    if (queue != null) {
      fetch.queuedAtMs = time.nowMs();
      if (queue == forSources && both.isRelayed()) {
        admit(fetch);
      } else {
        queue(queue, fetch);
      }
    }
  }

  /** Takes the rate at which the viewers play base layers, each segment counting once. */
  public void tick(long viewersBaseBytesPerSecond) {
    baseBytesPerSecond = viewersBaseBytesPerSecond;
    load.tick(fetchedBytes(), !running.isEmpty(), forSources.pressingBytes());
    window.inFlight(remotes.flyingBytes(false), remotes.flyingBytes(true));
    if (remotes.isCutOff()) {
      window.cutOff();
    }
    window.measured(remotes.widthBytes());
    window.tick(price.demandBytesPerSecond() + BASE_WEIGHT * (double) baseBytesPerSecond);
    remotes.backlog.tick(window.hasGivenWay());
    crowded = shared.requests().isCrowded();
    backlogged = shared.requests().isBacklogged();
    price.tick(bytesPerSecond(), forSources.pressingBytes(), remotes.price());
    supply.tick(!areSourcesShort());
    forSources.withdrawSharp(this::isPastItsUse).forEach(fetch -> drop(fetch, "it would be late"));
    List.copyOf(running.values()).forEach(SourceRace::tick);
    startQueued();
    queueRoomBytes.set(
        (long) Math.min(mostQueuedBytes, load.mostQueuedBytes()) - forSources.pressingBytes());
  }

  /** Whether a fetch that no viewer waits for would cost viewers levels. */
  public boolean isShort() {
    return areSourcesShort() || (load.isShortOfCpu() && isWatched());
  }

  /** Whether viewers go without levels because the sources can bring no more. */
  private boolean areSourcesShort() {
    return crowded && price.hasDeterred(FillWindow.CROWDED_MS);
  }

  private void queueForSources(Fetch<?> fetch) {
    if (fetch.need.isRelayed()) {
      admit(fetch);
      return;
    }

    if (fetch.classAt(time.nowMs()) == FetchClass.SHARP) {
      price.bought(fetch.bytes);
    }
    queue(forSources, fetch);
  }

  private void queue(FetchQueue queue, Fetch<?> fetch) {
    Fetch<?> displaced = queue.add(fetch);
    if (displaced != null) {
      drop(displaced, "too many fetches are queued");
    }
    startQueued();
  }

  /** A fetch that starts may queue again at once, so thousands must not start within each other. */
  private void startQueued() {
    if (!starting) {
      starting = true;
      try {
        startWhatHasRoom();
      } finally {
        starting = false;
      }
    }
  }

  private void startWhatHasRoom() {
    long nowMs = time.nowMs();
    for (Fetch<?> next = forDisk.first(nowMs);
        next != null
            && ((next.isUrgent(nowMs) && !disk.isQuick(next.wanted))
                || disk.isSlow(next.wanted)
                || disk.hasRoom(next.wanted, false));
        next = forDisk.first(nowMs)) {
      forDisk.remove(next);
      race(next).goOn();
    }
    for (Fetch<?> next = forSources.first(nowMs);
        next != null && hasRoomFor(next);
        next = forSources.first(nowMs)) {
      forSources.remove(next);
      pressedAtMs = next.classAt(nowMs) == FetchClass.BACKGROUND ? pressedAtMs : nowMs;
      admit(next);
    }
  }

  private void admit(Fetch<?> fetch) {
    fetch.admitted = true;
    race(fetch).goOn();
  }

  private boolean hasRoomFor(Fetch<?> fetch) {
    long allBytes = remotes.flyingBytes(false) + remotes.flyingBytes(true);
    if (!fetch.isUrgent(time.nowMs()) && !load.hasRoom(allBytes, remotes.fetchMs())) {
      return false;
    }
    double needed =
        REQUESTS_A_VIEWER_SECOND
            * (double) viewers
            * (remotes.fetchMs() + (crowded ? Grid.SEGMENT_MS : 0))
            / 1e3;
    boolean mayAsk =
        shared.requests().unanswered() < Math.min(MOST_REQUESTS, LEAST_REQUESTS + needed);
    long flyingBytes = remotes.flyingBytes(fetch.sharp);
    if (!fetch.classAt(time.nowMs()).isBulk()
        && remotes.wereBusySince(time.nowMs() - FillWindow.CROWDED_MS)) {
      // The backlog is at the sources, which can put in order only what they have been asked for.
      return (mayAsk || fetch.isUrgent(time.nowMs())) && flyingBytes < FillWindow.MOST_BYTES;
    }
    return switch (fetch.classAt(time.nowMs())) {
      // On a crowded path, more at once would only delay those that are due first.
      case BASE_DUE ->
          flyingBytes
              < (crowded && fetch.need.dueAtMs() > time.nowMs()
                  ? window.bytes() + baseBytesPerSecond
                  : FillWindow.MOST_BYTES);
      // The window may be shut, but enough to keep pace with the viewers always passes.
      case BASE_AHEAD ->
          mayAsk
              && flyingBytes
                  < window.bytes()
                      + baseBytesPerSecond * Math.max(LEAST_PACE_MS, remotes.fetchMs()) / 1_000;
      case SHARP ->
          mayAsk
              && flyingBytes < window.bytes()
              && shared.surplus().allowsSharpFetches()
              && !remotes.backlog.leavesNoRoom();
      case BACKGROUND -> mayAsk && flyingBytes < backgroundBytes() && !isShort();
    };
  }

  /** A site with no viewers is being warmed, which must end even if its source is always late. */
  private double backgroundBytes() {
    return Math.max(window.bytes() * BACKGROUND_SHARE, isWatched() ? 0 : idleBytes);
  }

  /** Newcomers and viewers who have stalled play nothing, but they wait for fetches. */
  private boolean isWatched() {
    return baseBytesPerSecond > 0 || time.nowMs() - pressedAtMs < FetchClass.AHEAD_MS;
  }

  private SourceRace race(Fetch<?> fetch) {
    return running.computeIfAbsent(
        fetch, _ -> new SourceRace(fetch, shared, answer -> end(fetch, answer)));
  }

  private boolean isPastItsUse(Fetch<?> fetch) {
    long nowMs = time.nowMs();
    boolean stale =
        fetch.need.hasDeadline()
            ? nowMs > Math.max(fetch.need.dueAtMs(), fetch.queuedAtMs + SHARP_STALE_MS)
            : nowMs > fetch.queuedAtMs + SPARE_STALE_MS;
    return fetch.isOptional() && (stale || fetch.isAboveStoreLevel(nowMs));
  }

  private void drop(Fetch<?> fetch, String cause) {
    dropped.increment();
    SourceRace race = race(fetch);
    time.after(0, () -> race.end(new Failed(Reason.CROWDED_OUT, cause)));
  }

  private void end(Fetch<?> fetch, Answer answer) {
    running.remove(fetch);
    forSources.remove(fetch);
    fetch.ended.accept(answer);
    startQueued();
  }
}
