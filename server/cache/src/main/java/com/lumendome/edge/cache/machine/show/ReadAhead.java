package com.lumendome.edge.cache.machine.show;

import com.lumendome.edge.cache.machine.fetch.Fetcher;
import com.lumendome.edge.cache.machine.fetch.Need;
import com.lumendome.edge.cache.machine.memory.CachedSegment;
import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.edge.cache.machine.port.Waiter;
import com.lumendome.media.Bitrates;
import com.lumendome.media.Grid;
import com.lumendome.media.Payload;
import com.lumendome.transport.pacing.FetchClass;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Fetches ahead of one show's playheads: the base layer far ahead of anyone, and just ahead of a
 * crowd every level that the sources have room for. A lone viewer's sharp tiles come one by one, as
 * the site expects them.
 */
public final class ReadAhead {
  /** How long the base layer outlasts the loss of every source. */
  public static final int BASE_SEGMENTS = 30;

  /** A viewer who misses one base layer wants this many more within the next round trips. */
  static final int BASES_AFTER_A_MISS = 3;

  /** Enough for a fetch that loses packet after packet, is given up, and fares as badly again. */
  private static final int ERRATIC_BASE_SEGMENTS = 10;

  /** A whole segment weighs as much as what this many viewers of a full site are sent of it. */
  public static final int CROWD = 32;

  /** The same, for viewers who are sent all that they want. */
  static final int LEAST_CROWD = 5;

  /** For each segment played. It spreads the cost of many viewers who join at different places. */
  private static final int BASE_STEP = 3;

  /** A crowd's first viewer is a segment ahead of its last, and bids for two more. */
  private static final int CROWD_SEGMENTS = 4;

  /** From a segment's fetch until the crowd's last viewer has left it. */
  private static final long CROWD_PASSES_MS = (CROWD_SEGMENTS + 2L) * Grid.SEGMENT_MS;

  /** If a level comes so fast, the next is prompt too, though it is over twice as large. */
  private static final long QUICK_LEVEL_MS = 250;

  /** A showing's viewers pass a segment together. On demand, as many take several seconds. */
  private static final long CROWD_WINDOW_MS = 2_000;

  /** A few viewers with large shares are a crowd even on demand. */
  private static final long SMALL_CROWD_WINDOW_MS = 4_000;

  /** A base layer that was read ahead and then evicted is not read ahead again within this time. */
  private static final long REREAD_MS = 2_000L * BASE_SEGMENTS;

  private final CachedShow show;
  private final ShowLoader loader;
  private final ShowLoader.Tools tools;
  private final BitSet baseRead = new BitSet();

  /** Those of them that were found on disk. One alarm forgets them all. */
  private final BitSet secured = new BitSet();

  /** For each segment that viewers have come to lately, how many. */
  private final Map<Integer, Integer> arrivals = new HashMap<>();

  ReadAhead(CachedShow show, ShowLoader loader, ShowLoader.Tools tools) {
    this.show = show;
    this.loader = loader;
    this.tools = tools;
  }

  void playing(int segment) {
    if (!tools.fetcher().isShort()) {
      readBase(segment);
    }
    if (tools.fetcher().areBasesErratic() && !arrivals.containsKey(segment)) {
      readBeforeSharpTiles(segment);
    }
    readForCrowd(segment);
  }

  private void readBeforeSharpTiles(int from) {
    // What memory cannot keep would be fetched twice, and make the sources more erratic.
    int reach = (int) Math.min(ERRATIC_BASE_SEGMENTS, tools.memory().aheadS());
    for (int next = from + 1; next <= from + reach && show.has(next); next++) {
      long dueAtMs = tools.time().nowMs() + (next - from + 1L) * Grid.SEGMENT_MS;
      loadBase(next, Need.by(dueAtMs), Waiter.nobody());
    }
  }

  void missedBase(int segment, long dueAtMs) {
    // A newcomer's first segment is wanted at once, but is played only after its start.
    long playedAtMs = Math.max(dueAtMs, tools.time().nowMs() + Grid.SEGMENT_MS);
    for (int next = segment + 1; next <= segment + BASES_AFTER_A_MISS && show.has(next); next++) {
      long nextAtMs = playedAtMs + (long) (next - segment) * Grid.SEGMENT_MS;
      if (nextAtMs - tools.time().nowMs()
          <= Math.max(FetchClass.AHEAD_MS, tools.memory().aheadS() * Grid.SEGMENT_MS)) {
        loadBase(next, nextAtMs);
      }
    }
  }

  /** A far deadline is not kept, since the viewer may leave. If it stays, the site asks again. */
  void loadBase(int segment, long dueAtMs) {
    boolean near = dueAtMs - tools.time().nowMs() <= FetchClass.AHEAD_MS;
    loadBase(segment, near ? Need.by(dueAtMs) : Need.SOME_TIME, null);
  }

  /** What memory has no room for goes straight to the disk, or else is not read ahead. */
  private void readBase(int from) {
    boolean fits = tools.memory().aheadS() >= BASE_SEGMENTS;
    boolean forDisk = !fits && tools.disk().takesBackfill();
    int reach = fits || forDisk ? BASE_SEGMENTS : (int) tools.memory().aheadS();
    if (reach * (long) Grid.SEGMENT_MS <= FetchClass.AHEAD_MS) {
      return; // The viewer has those already.
    }
    int steps = BASE_STEP;
    for (int next = baseRead.nextClearBit(from);
        next <= from + reach && show.has(next) && steps-- > 0;
        next = baseRead.nextClearBit(next)) {
      int segment = next;
      Runnable again = () -> baseRead.clear(segment);
      baseRead.set(segment);
      Waiter<List<Payload>> waiter =
          new Waiter<>(
              _ -> tools.time().after(REREAD_MS, again),
              _ -> tools.time().after(MissRelay.RETRY_MS, again));
      if (tools.disk().securesBase(show.id, segment)) {
        noteSecured(segment);
      } else if (forDisk) {
        loader.storeBase(segment, () -> tools.time().after(Grid.SEGMENT_MS, again));
      } else {
        loadBase(segment, Need.SOME_TIME, waiter);
      }
    }
  }

  private void noteSecured(int segment) {
    if (secured.isEmpty()) {
      tools
          .time()
          .after(
              REREAD_MS,
              () -> {
                baseRead.andNot(secured);
                secured.clear();
              });
    }
    secured.set(segment);
  }

  private void loadBase(int segment, Need need, @Nullable Waiter<List<Payload>> asker) {
    Waiter<List<Payload>> waiter = asker == null ? Waiter.nobody() : asker;
    loader.segment(
        segment,
        need,
        waiter.after(
            cached -> {
              cached.wantAt(Math.min(need.dueAtMs(), tools.time().nowMs() + FetchClass.AHEAD_MS));
              if (cached.has(Pieces.BASE) || cached.isReadable(Pieces.BASE)) {
                waiter.done().accept(List.of());
              } else if (asker
                  == null) { // A waiter would keep the answer's buffer from being reused.
                loader.pieces.request(cached, Pieces.BASE_LAYER, need);
              } else {
                loader.pieces.load(cached, Pieces.BASE_LAYER, need, waiter);
              }
            }));
  }

  /**
   * A crowd is sent as many bytes as a whole segment weighs. At real size it must also be large
   * enough to want most tiles; smaller tiles cost less than the requests that pick them out.
   */
  private int crowd(double segmentBytes) {
    double forBytes = segmentBytes / tools.shareBytesPerSecond().getAsDouble();
    double forTiles = CROWD * (segmentBytes / Bitrates.FULL_SIZE.segmentBytes());
    return Math.clamp(Math.round(Math.max(forBytes, forTiles)), LEAST_CROWD, CROWD);
  }

  private void readForCrowd(int from) {
    int count = arrivals.merge(from, 1, Integer::sum);
    int crowd = crowd(show.catalog().manifest().bitrates().segmentBytes());
    if (count == 1) {
      tools.disk().played(show.id, from);
      tools
          .time()
          .after(
              crowd < CROWD ? SMALL_CROWD_WINDOW_MS : CROWD_WINDOW_MS, () -> arrivals.remove(from));
    }
    if (count < crowd) {
      return;
    }
    arrivals.put(from, Integer.MIN_VALUE);
    for (int next = from; next < from + CROWD_SEGMENTS && show.has(next); next++) {
      loader.segment(next, Need.SOME_TIME, Waiter.ifDone(this::loadWhole));
    }
  }

  /** Behind a wide store, even the first segments of a cold show reach the top level in time. */
  private void climbIfQuick(CachedSegment segment) {
    Runnable climb =
        () -> {
          int next = segment.crowdLevel + 1;
          if (next <= show.storeLevel.level(tools.time().nowMs()) && segment.running.isEmpty()) {
            segment.crowdLevel = next;
            loadWhole(segment);
            climbIfQuick(segment);
          }
        };
    tools.time().after(QUICK_LEVEL_MS + 2 * tools.remotes().roundTripMs(), climb);
  }

  /**
   * A store fetches whole levels anyway. From sources with little to spare, the bytes are better
   * spent on the tiles that viewers wish for.
   */
  private void loadWhole(CachedSegment segment) {
    int level = show.storeLevel.level(tools.time().nowMs());
    if (!segment.forCrowd && level < Grid.TOP_LEVEL) {
      // It keeps its level while the crowd passes, or a rise would come for four segments at once.
      segment.crowdLevel = level;
      tools.time().after(CROWD_PASSES_MS, () -> segment.crowdLevel = Grid.TOP_LEVEL);
      climbIfQuick(segment);
    }
    segment.forCrowd = true;
    Fetcher fetcher = tools.fetcher();
    if (tools.remotes().hasWideStores()
        || (!fetcher.isCrowded() && Pieces.ALL.bytes(segment.index) <= fetcher.bytesPerSecond())) {
      loader.pieces.request(
          segment, Pieces.upTo(Math.min(level, segment.crowdLevel)), Need.SOME_TIME);
    }
  }
}
