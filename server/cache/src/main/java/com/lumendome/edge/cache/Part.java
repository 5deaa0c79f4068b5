package com.lumendome.edge.cache;

import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.edge.cache.machine.port.Wanted;
import com.lumendome.media.Digest;
import com.lumendome.media.Manifest;
import com.lumendome.media.SegmentIndex;
import com.lumendome.transport.pacing.Urgency;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * What one request asks for: a whole file of a show, or ranges of one segment's packs, end to end.
 *
 * @param path within the show's folder: the file, or the segment that the ranges are of
 * @param pieces the numbers of the pieces that the ranges hold
 */
public record Part(
    Digest show, String path, List<Range> ranges, List<Integer> pieces, Urgency urgency) {
  static final String MANIFEST = "manifest";
  static final String CATALOG = "catalog";

  /** Bytes of one level's pack. */
  public record Range(int level, int offset, int length) {}

  public Part(Digest show, String path, List<Range> ranges) {
    this(show, path, ranges, List.of(), Urgency.AT_ONCE);
  }

  Part with(Urgency stated) {
    return new Part(show, path, ranges, pieces, stated);
  }

  static Part whole(Digest show, String file) {
    return new Part(show, file, List.of());
  }

  /** Pieces that lie end to end in a pack share a range. */
  static Part of(Wanted.Tiles tiles) {
    List<Range> ranges = new ArrayList<>();
    int[] pieces = tiles.which().numbers();
    int start = 0;
    for (int i = 0; i < pieces.length; i++) {
      int piece = pieces[i];
      int level = Pieces.level(piece);
      if (i > 0 && pieces[i - 1] == piece - 1 && Pieces.level(piece - 1) == level) {
        ranges.removeLast();
      } else {
        start = Pieces.offset(tiles.index(), piece);
      }
      int end = Pieces.offset(tiles.index(), piece) + Pieces.size(tiles.index(), piece);
      ranges.add(new Range(level, start, end - start));
    }
    return new Part(
        tiles.show(),
        Integer.toString(tiles.segment()),
        ranges,
        Arrays.stream(pieces).boxed().toList(),
        Urgency.AT_ONCE);
  }

  public boolean isWhole() {
    return ranges.isEmpty();
  }

  /** The most that a whole file at this path can take. A manifest is smaller than that catalog. */
  int mostFileBytes() {
    if (path.endsWith(".pack")) {
      return SegmentIndex.MAX_TILE_BYTES;
    }
    return path.endsWith("/index") ? SegmentIndex.BYTES : Manifest.MAX_SEGMENTS * Digest.BYTES;
  }

  /** The file that holds one of the ranges. */
  public String pack(Range range) {
    return path + "/" + range.level() + ".pack";
  }

  /** Of all ranges; 0 for a whole file. */
  public int length() {
    int length = 0;
    for (Range range : ranges) {
      length += range.length();
    }
    return length;
  }
}
