package com.lumendome.edge.site.session;

import com.lumendome.media.Grid;
import java.util.ArrayList;
import java.util.List;

/**
 * What a shard's viewers need of the base layer, in all. A viewer's part is as of its last visit.
 */
public final class BaseDemand {
  /** A full buffer. Whole numbers keep the sums exact. */
  private static final int FULL = 1_000;

  private static final int NOT_FILLING = -1;

  private final List<Part> wanting = new ArrayList<>();
  private int stale;
  private long bytesPerSecond;
  private long filled;
  private int filling;

  /** One viewer's part. */
  final class Part {
    private final MediaSession stream;
    private long ownBytesPerSecond;
    private int ownFill = NOT_FILLING;
    private boolean wants;
    private boolean listed;

    Part(MediaSession stream) {
      this.stream = stream;
    }

    void update() {
      boolean needs = stream.needsBase();
      double rate = needs && stream.mayDrawDueBase() ? stream.meanBaseBytesPerSecond() : 0;
      // A buffer that may not be filled must not make the auction fill the others instead.
      int fill = needs && stream.mayFillBuffer() ? fillOf(stream) : NOT_FILLING;
      set(Math.round(rate), fill, stream.baseWanted() > 0);
    }

    void remove() {
      set(0, NOT_FILLING, false);
    }

    private void set(long rate, int fill, boolean wanted) {
      bytesPerSecond += rate - ownBytesPerSecond;
      filled += Math.max(0, fill) - Math.max(0, ownFill);
      filling += (fill == NOT_FILLING ? 0 : 1) - (ownFill == NOT_FILLING ? 0 : 1);
      ownBytesPerSecond = rate;
      ownFill = fill;
      stale += wants && !wanted ? 1 : 0;
      wants = wanted;
      if (wants && !listed) {
        listed = true;
        wanting.add(this);
      }
      if (stale > wanting.size() / 2) {
        tidy();
      }
    }
  }

  /** How fast the viewers are using up base layer. */
  public long bytesPerSecond() {
    return bytesPerSecond;
  }

  /** What the buffers that may be filled can hold beyond what is due, in thousandths of one. */
  public long space() {
    return (long) FULL * filling;
  }

  /** How much of that they hold. */
  public long filled() {
    return filled;
  }

  /** The viewers that have room for more. */
  List<MediaSession> wanting() {
    tidy();
    List<MediaSession> streams = new ArrayList<>(wanting.size());
    wanting.forEach(part -> streams.add(part.stream));
    return streams;
  }

  private void tidy() {
    wanting.forEach(part -> part.listed = part.wants);
    wanting.removeIf(part -> !part.listed);
    stale = 0;
  }

  private static int fillOf(MediaSession stream) {
    long bufferUs =
        Math.min(stream.session.hello.bufferSegments(), BaseCushion.OTHER_SEGMENTS)
            * Grid.SEGMENT_US;
    long spanUs = bufferUs - Grid.SEGMENT_US - BaseSchedule.DUE_US;
    long heldUs =
        stream.baseSlackUs() - stream.cushion.us() - BaseSchedule.DUE_US - Grid.SEGMENT_US;
    return Math.clamp(FULL * heldUs / spanUs, 0, FULL);
  }
}
