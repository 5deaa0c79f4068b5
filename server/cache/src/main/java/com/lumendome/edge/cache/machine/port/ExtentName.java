package com.lumendome.edge.cache.machine.port;

import com.lumendome.media.Digest;

/**
 * Names an <em>extent</em>, the unit that a disk counts and evicts: one layer of a <em>stretch</em>
 * of consecutive segments. Viewers play through a stretch, so its segments are equally popular.
 */
public record ExtentName(Digest show, Kind kind, int stretch) {
  /** The bits of an int. At real size a whole stretch takes 573 MB. */
  public static final int SEGMENTS = Integer.SIZE;

  /** The ordinals are stored in the disk's index. */
  public enum Kind {
    /** The manifest and the catalog, which count as stretch 0. */
    SHOW_FILES,
    /** Indexes and base layers. */
    BASE,
    SHARP
  }

  public static ExtentName ofShow(Digest show) {
    return new ExtentName(show, Kind.SHOW_FILES, 0);
  }

  public static ExtentName of(SegmentKey key, Kind kind) {
    return new ExtentName(key.show(), kind, key.segment() / SEGMENTS);
  }

  /** Another extent of the same stretch. */
  public ExtentName as(Kind other) {
    return new ExtentName(show, other, stretch);
  }

  /** The stretch's segment in a slot from 0 to 31. */
  public SegmentKey segment(int slot) {
    return new SegmentKey(show, stretch * SEGMENTS + slot);
  }
}
