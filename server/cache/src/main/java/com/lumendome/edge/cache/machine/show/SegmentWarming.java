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
  private long mostHeld;

  public SegmentWarming(
      CachedSegment segment,
      PieceLoader pieces,
      DiskTier disk,
      CacheTime time,
      Waiter<Long> waiter) {
    this.segment = segment;
    this.pieces = pieces;
    this.disk = disk;
    this.time = time;
    this.waiter = waiter;
    mostHeld = held();
  }

  public void fetch() {
    pieces.load(segment, Pieces.ALL, Need.SOME_TIME, new Waiter<>(this::store, this::failed));
  }

  private void store(List<Payload> all) {
    disk.complete(
        segment.show.catalog(),
        segment.wanted(Pieces.ALL),
        all,
        waiter.after(
            bytes -> {
              pieces.lookAtDisk(segment);
              waiter.done().accept(bytes);
            }));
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
