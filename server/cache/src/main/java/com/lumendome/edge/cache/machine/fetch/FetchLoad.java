package com.lumendome.edge.cache.machine.fetch;

import com.lumendome.edge.cache.machine.port.CacheTime;
import com.lumendome.edge.cache.machine.port.SourcePort;

/**
 * Whether answers wait for this site's own CPU. That looks like a queue at the sources, and needs
 * the opposite cure: the site must sell less and leave out all work that it can, where against a
 * slow source it would guess ahead. See journal/cold-path.md.
 */
public final class FetchLoad {
  /** A slower site spends under a sixth of a core on fetching, and would gain nothing. */
  private static final double BUSY_BYTES_PER_SECOND = 64e6;

  /** A shorter wait cannot pass for a queue on the path, which begins at 50 ms. */
  private static final long LATE_US = 20_000;

  /** The mean wait is 2 to 5 ms with cores to spare, and 15 to 30 ms without. */
  private static final long SHORT_US = 8_000;

  /** Twice the wait that the site's sales aim for. */
  private static final long MOST_WAIT_MS = 80;

  /** Of the time that queued tiles will take. The auction orders a few ticks ahead on purpose. */
  private static final double QUEUE_WEIGHT = 0.2;

  /** So that one pause of the collector does not empty a tick. */
  private static final int SMOOTHING_TICKS = 4;

  private static final double SMOOTHING_MS = 1_000;

  private final SourcePort sources;
  private final CacheTime time;
  private double bytesPerSecond;
  private long countedBytes;
  private long tickedAtMs;
  private long lateAtMs;
  private double smoothUs;
  private double meanWaitUs;
  private volatile long lateUs;
  private volatile boolean shortOfCpu;

  FetchLoad(SourcePort sources, CacheTime time) {
    this.sources = sources;
    this.time = time;
    tickedAtMs = time.nowMs();
  }

  /**
   * Takes all that has been fetched since the start, whether anything is on its way, and the sharp
   * tiles that have yet to be asked for.
   */
  void tick(long fetchedBytes, boolean fetches, long queuedBytes) {
    double kept = Math.exp((tickedAtMs - time.nowMs()) / SMOOTHING_MS);
    bytesPerSecond *= kept;
    bytesPerSecond += (fetchedBytes - countedBytes) * 1e3 / SMOOTHING_MS;
    countedBytes = fetchedBytes;
    tickedAtMs = time.nowMs();
    long waitUs = fetches ? sources.lateUs() : 0;
    lateAtMs = waitUs > LATE_US ? time.nowMs() : lateAtMs;
    meanWaitUs += (waitUs - meanWaitUs) * (1 - kept);
    boolean busy = bytesPerSecond > BUSY_BYTES_PER_SECOND;
    shortOfCpu = busy && meanWaitUs > SHORT_US;
    double queuedUs = shortOfCpu ? QUEUE_WEIGHT * 1e6 * queuedBytes / bytesPerSecond : 0;
    smoothUs += (waitUs + queuedUs - smoothUs) / SMOOTHING_TICKS;
    lateUs = busy ? Math.round(smoothUs) : 0;
  }

  /** How long an answer that has arrived waits to be taken in. Any thread may ask. */
  public long lateUs() {
    return lateUs;
  }

  /** Any thread may ask. */
  public boolean isShortOfCpu() {
    return shortOfCpu;
  }

  /**
   * Whether one more fetch would be taken in soon. Any more should wait in the site's own queue,
   * where a base layer can pass them, and not in sockets.
   */
  boolean hasRoom(long flyingBytes, long fetchMs) {
    return !shortOfCpu || flyingBytes < bytesPerSecond * (double) (fetchMs + MOST_WAIT_MS) / 1e3;
  }

  /** How many bytes of sharp tiles may queue. Any more would come after their lots have lapsed. */
  double mostQueuedBytes() {
    return shortOfCpu ? bytesPerSecond * MOST_WAIT_MS / 1e3 : Double.POSITIVE_INFINITY;
  }

  /** Whether an answer that was asked for then may have waited here. */
  boolean wasLateSince(long atMs) {
    return lateAtMs >= atMs;
  }
}
