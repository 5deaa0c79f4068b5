package com.lumendome.auction;

import com.lumendome.media.SegmentIndex;
import java.util.LinkedHashMap;

/** Shares each segment's ladder between the viewers that are near it. */
final class Ladders {
  /**
   * 3 to 15 kB each. A lot keeps its own ladder, so a miss costs only the climbs that it then uses.
   */
  private static final int MAX_KEPT = 512;

  private final LinkedHashMap<SegmentIndex, Ladder> recent = new LinkedHashMap<>();

  Ladder of(SegmentIndex index) {
    Ladder ladder = recent.get(index);
    if (ladder == null) {
      ladder = new Ladder(index);
      recent.put(index, ladder);
    }
    if (recent.size() > MAX_KEPT) {
      recent.pollFirstEntry();
    }
    return ladder;
  }
}
