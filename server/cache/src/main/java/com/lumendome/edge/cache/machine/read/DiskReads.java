package com.lumendome.edge.cache.machine.read;

import com.lumendome.edge.cache.machine.disk.StoredSegment;
import com.lumendome.edge.cache.machine.memory.AtomicPile;
import com.lumendome.edge.cache.machine.memory.CachedSegment;
import com.lumendome.edge.cache.machine.port.CacheLimits;
import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.edge.cache.machine.port.ReadBuffer;
import com.lumendome.edge.cache.machine.port.SlabPort;
import com.lumendome.edge.site.link.PendingPayload;
import com.lumendome.edge.site.session.TileSource;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Sells what is on disk as present, and reads it once it has been granted. A lone viewer's tiles so
 * take no place in the cache's memory, and none is read that is not sent. Any thread may call it,
 * but for {@link #tick}. See journal/disk-to-socket.md.
 */
public final class DiskReads {
  /** The share of ticks with a full window is remembered for about so many. */
  private static final double MEMORY_TICKS = 40;

  /**
   * A disk that fills its window in this share of ticks limits the site, and is not just held up.
   */
  private static final double LIMITING_SHARE = 0.3;

  /** Over what is being sent, so that the site keeps a limiting disk busy. */
  private static final double HEADROOM = 1.05;

  private static final Comparator<PieceRead> DISK_ORDER =
      Comparator.comparingInt(read -> read.segment.number * Pieces.IN_SEGMENT + read.piece);

  /** By disk. It is replaced whole. */
  private volatile Map<String, ReadWindow> windows = Map.of();

  private final AtomicPile<PieceRead> sold = new AtomicPile<>();
  private final SlabPort buffers;
  private final double linkBytesPerSecond;
  private final Counter lostBytes;
  private volatile boolean refused;
  private volatile boolean limiting;

  // The machine's thread only.
  private final List<PieceRead> watched = new ArrayList<>();
  private double refusingShare;

  public DiskReads(CacheLimits limits, SlabPort buffers, MeterRegistry meters) {
    this.buffers = buffers;
    linkBytesPerSecond = limits.linkBytesPerSecond();
    lostBytes = meters.counter("lumen.cache.disk.unread.bytes");
  }

  /** Whether the disk of a segment that {@link CachedSegment#isReadable} takes another read now. */
  public boolean hasRoom(CachedSegment segment) {
    boolean room = windowOf(segment.stored()).hasRoom();
    if (!room && !refused) {
      refused = true;
    }
    return room;
  }

  public PendingPayload sell(CachedSegment segment, int piece) {
    StoredSegment stored = segment.stored();
    PieceRead read = new PieceRead(this, windowOf(stored), segment, stored, piece);
    sold.add(read);
    return read.whole();
  }

  /** See {@link TileSource#sharpBytesPerSecond}. */
  public double sharpBytesPerSecond(double sendingBytesPerSecond) {
    return limiting
        ? Math.max(sendingBytesPerSecond, linkBytesPerSecond / 100) * HEADROOM
        : Double.POSITIVE_INFINITY;
  }

  public void tick() {
    sold.takeAll(watched::add);
    watched.removeIf(PieceRead::tick);
    windows.values().forEach(ReadWindow::tick);
    refusingShare += ((refused ? 1 : 0) - refusingShare) / MEMORY_TICKS;
    refused = false;
    limiting = refusingShare > LIMITING_SHARE;
  }

  /** A burst's tiles of one segment make one task for the disk. Its base layer makes another. */
  @SuppressWarnings("ReferenceEquality") // a segment that was loaded again is another
  void start(List<PendingPayload> burst) {
    PieceRead[] all = new PieceRead[burst.size()];
    Arrays.setAll(all, i -> ((PieceRead.Slice) burst.get(i)).read());
    Arrays.sort(all, DISK_ORDER);
    List<PieceRead> task = new ArrayList<>();
    List<ByteBuffer> into = new ArrayList<>();
    for (int i = 0; i < all.length; i++) {
      ReadBuffer buffer = all[i].start(buffers);
      if (buffer != null) {
        task.add(all[i]);
        Optional.ofNullable(buffer.bytes()).ifPresent(into::add);
      }
      boolean last = i + 1 == all.length || all[i + 1].segment != all[i].segment;
      if ((last || all[i].piece == Pieces.BASE) && !task.isEmpty()) {
        read(task.toArray(PieceRead[]::new), into.toArray(ByteBuffer[]::new));
        task.clear();
        into.clear();
      }
    }
  }

  void lost(PieceRead read, int bytes) {
    lostBytes.increment(bytes);
    if (read.piece == Pieces.BASE) {
      read.segment.baseWasLate = true;
    }
  }

  private ReadWindow windowOf(StoredSegment stored) {
    ReadWindow window = windows.get(stored.diskName());
    return window != null ? window : openWindow(stored.diskName());
  }

  private synchronized ReadWindow openWindow(String disk) {
    Map<String, ReadWindow> more = new HashMap<>(windows);
    ReadWindow window = more.computeIfAbsent(disk, _ -> new ReadWindow(linkBytesPerSecond));
    windows = more;
    return window;
  }

  private static void read(PieceRead[] task, ByteBuffer[] into) {
    CachedSegment segment = task[0].segment;
    int[] pieces = new int[task.length];
    Arrays.setAll(pieces, i -> task[i].piece);
    if (segment.lapsed) {
      Arrays.stream(task).forEach(read -> read.ended(false));
      return;
    }

    task[0].stored.read(
        segment.index,
        new Pieces(pieces),
        into,
        right -> {
          if (!right) {
            segment.doubt(pieces[0]);
          }
          for (PieceRead read : task) {
            read.ended(right);
          }
        });
  }
}
