package com.lumendome.auction;

/**
 * How far along the {@link Lineup} a shard orders the tiles that its site lacks. A missing tile
 * takes none of the tick, so one clearing would order the whole lineup, and swamp the site. The
 * window grows until tiles come in time for their turn. See journal/from-origins.md.
 */
final class OrderWindow {
  /** Of the link's time. Tiles from slower sources are expected by each bid instead. */
  private static final long MOST_US = 250_000;

  /** It shrinks by a tick in so many. */
  private static final int SHRINKING_TICKS = 80;

  private long spanUs;
  private double leftBytes;

  void open(double bytesPerSecond, long tickUs) {
    leftBytes = bytesPerSecond * (double) (spanUs + tickUs) / 1e6;
  }

  /** Counts what a lot has ordered and has not been sent. */
  void add(int orderedBytes) {
    leftBytes -= orderedBytes;
  }

  /** {@code unsold} is whether some of the tick is left. */
  void close(boolean unsold, long tickUs) {
    long stepUs = unsold && !hasRoom() ? tickUs : -tickUs / SHRINKING_TICKS;
    spanUs = Math.clamp(spanUs + stepUs, 0, MOST_US);
  }

  boolean hasRoom() {
    return leftBytes >= 0;
  }

  /** A site that has lacked nothing for a while does not look past the lots that it sells. */
  boolean looksAhead() {
    return spanUs > 0 && hasRoom();
  }
}
