package com.lumendome.lab.crowd;

import static com.lumendome.media.Grid.LEVELS;
import static com.lumendome.media.Grid.TILES;

import com.lumendome.media.Digest;
import com.lumendome.media.SegmentIndex;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * The checksums of those tiles of a show that have arrived with the SHA-256 that the origin's index
 * names. A crowd receives most tiles hundreds of times, and hashing every copy took a core for each
 * 9 Gbps. Any thread may use it.
 */
final class KnownTiles {
  static final KnownTiles NONE = new KnownTiles(new OfSegment[0]);

  private static final long UNKNOWN = 0;

  /** One segment's tiles. */
  static final class OfSegment {
    private final SegmentIndex index;
    private final AtomicLongArray checksums = new AtomicLongArray(LEVELS * TILES);

    OfSegment(SegmentIndex index) {
      this.index = index;
    }

    boolean knows(int tile, int level) {
      return checksums.get(level * TILES + tile) != UNKNOWN;
    }

    /** Remembers a copy only if it is the right one. */
    void hashed(int tile, int level, Digest digest, long checksum) {
      if (digest.equals(index.tileDigest(tile, level))) {
        checksums.set(level * TILES + tile, checksum);
      }
    }

    /** The index's own proof if this equals it, which a player then need not hash. */
    List<Digest> sameProof(int tile, int level, List<Digest> received) {
      List<Digest> own = index.proof(tile, level);
      return own.equals(received) ? own : received;
    }

    /** The digest of a copy that equals the known one, or else one that no index vouches for. */
    Digest digestOf(int tile, int level, int size, long checksum) {
      boolean same =
          size == index.size(tile, level) && checksum == checksums.get(level * TILES + tile);
      return same ? index.tileDigest(tile, level) : Digest.ZERO;
    }
  }

  private final @Nullable OfSegment[] segments;

  /** Takes null for a segment whose index was not fetched. */
  KnownTiles(@Nullable OfSegment[] segments) {
    this.segments = segments;
  }

  SegmentIndex index(int segment) {
    return Objects.requireNonNull(segments[segment], "an index was not fetched").index;
  }

  /** Null for a segment whose every copy must be hashed. */
  @Nullable OfSegment of(int segment) {
    return segment >= 0 && segment < segments.length ? segments[segment] : null;
  }
}
