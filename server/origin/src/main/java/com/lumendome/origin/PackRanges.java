package com.lumendome.origin;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Grid;
import com.lumendome.media.SegmentIndex;
import com.lumendome.origin.storage.ShowStorage.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Several ranges of one segment's packs, as {@code level:offset:length,...}. It lets an edge fetch
 * the scattered tiles of one viewer with one request.
 */
final class PackRanges {
  private static final int MAX_RANGES = 128;
  private static final Pattern RANGE =
      Pattern.compile("([0-" + Grid.TOP_LEVEL + "]):([0-9]{1,9}):([0-9]{1,8})");

  private record Range(int level, int offset, int length) {}

  private final List<Range> ranges = new ArrayList<>();

  private int bytes;

  PackRanges(String text) {
    for (String part : text.split(",", MAX_RANGES)) {
      Matcher range = RANGE.matcher(part);
      if (!range.matches()) {
        throw new BadInputException("give 1 to " + MAX_RANGES + " ranges as level:offset:length");
      }
      ranges.add(new Range(number(range, 1), number(range, 2), number(range, 3)));
      bytes += ranges.getLast().length();
      if (bytes > SegmentIndex.MAX_TILE_BYTES) {
        throw new BadInputException(
            "ranges take at most " + SegmentIndex.MAX_TILE_BYTES + " bytes");
      }
    }
  }

  List<Span> in(String segmentFolder) {
    List<Span> spans = new ArrayList<>(ranges.size());
    for (Range range : ranges) {
      spans.add(new Span(segmentFolder + "/" + range.level + ".pack", range.offset, range.length));
    }
    return spans;
  }

  int bytes() {
    return bytes;
  }

  private static int number(Matcher range, int group) {
    return Integer.parseInt(range.group(group));
  }
}
