package com.lumendome.edge.cache.machine.show;

import com.lumendome.edge.cache.machine.disk.DiskTier;
import com.lumendome.edge.cache.machine.fetch.Need;
import com.lumendome.edge.cache.machine.memory.CachedSegment;
import com.lumendome.edge.cache.machine.port.Answer.Failed;
import com.lumendome.edge.cache.machine.port.Answer.Reason;
import com.lumendome.edge.cache.machine.port.CacheTime;
import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.edge.cache.machine.port.Waiter;
import com.lumendome.media.Payload;
import java.util.Arrays;
import java.util.List;

/**
 * Puts one whole segment on disk, at whatever pace the sources allow. Its fetches give way to
 * viewers', and may be dropped or time out when the sources are saturated. So it asks again for
 * what is missing, and fails only when the sources were asked and brought nothing new.
 */
public final class SegmentWarming {
  private final CachedSegment segment;
  private final PieceLoader pieces;
  private final DiskTier disk;
  private final CacheTime time;
  private final Waiter<Long> waiter;
  private final boolean ordered;
  private long mostHeld;

  private SegmentWarming(
      CachedSegment segment,
      PieceLoader pieces,
      boolean ordered,
      ShowLoader.Tools tools,
      Waiter<Long> waiter) {
    this.segment = segment;
    this.pieces = pieces;
    this.ordered = ordered;
    disk = tools.disk();
    time = tools.time();
    this.waiter = waiter;
    mostHeld = held();
  }

  /** Tells the segment's size. Unless it is {@code ordered}, it is the first to be evicted. */
  public static void start(
      ShowLoader loader, int number, boolean ordered, ShowLoader.Tools tools, Waiter<Long> waiter) {
    loader.segment(
        number,
        Need.SOME_TIME,
        waiter.after(
            segment -> new SegmentWarming(segment, loader.pieces, ordered, tools, waiter).fetch()));
  }

  private void fetch() {
    pieces.load(segment, Pieces.ALL, Need.SOME_TIME, new Waiter<>(this::store, this::failed));
  }

  private void store(List<Payload> all) {
    Waiter<Long> written =
        waiter.after(
            bytes -> {
              pieces.lookAtDisk(segment);
              waiter.done().accept(bytes);
            });
    if (ordered) {
      disk.complete(segment.show.catalog(), segment.wanted(Pieces.ALL), all, written);
    } else {
      disk.place(segment.show.catalog(), segment.wanted(Pieces.ALL), all, written);
    }
  }

  private void failed(Failed failure) {
    long held = held();
    if (failure.reason() == Reason.CROWDED_OUT || held > mostHeld) {
      mostHeld = Math.max(mostHeld, held);
      time.after(MissRelay.RETRY_MS, this::fetch);
    } else {
      waiter.failed().accept(failure);
    }
  }

  private long held() {
    return Arrays.stream(Pieces.ALL.numbers()).filter(segment::has).count();
  }
}
