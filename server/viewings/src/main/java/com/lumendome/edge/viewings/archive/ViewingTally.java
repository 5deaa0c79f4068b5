package com.lumendome.edge.viewings.archive;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What sites have seen of a viewing in its bids. Each site has only its own part.
 *
 * @param blurredMs the time played with less than the sharpest picture, by what limited it
 * @param played the parts of the show, in order and apart
 */
public record ViewingTally(Map<String, Long> blurredMs, List<Part> played) {
  public static final ViewingTally NOTHING = new ViewingTally(Map.of(), List.of());

  /** Past this the shortest go, so that a viewer who seeks without end has a short record. */
  static final int MAX_PARTS = 64;

  /** A move between sites may leave so much unseen. */
  private static final int GAP_S = 1;

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  @JsonPropertyOrder({"fromS", "untilS"})
  public record Part(int fromS, int untilS) {
    public int seconds() {
      return untilS - fromS;
    }

    public int secondsWithin(Part other) {
      return Math.max(0, Math.min(untilS, other.untilS) - Math.max(fromS, other.fromS));
    }
  }

  public ViewingTally plus(ViewingTally more) {
    Map<String, Long> sums = new TreeMap<>(blurredMs);
    more.blurredMs.forEach((cause, ms) -> sums.merge(cause, ms, Long::sum));
    List<Part> parts = new ArrayList<>();
    for (Part next :
        Stream.concat(played.stream(), more.played.stream())
            .sorted(Comparator.comparingInt(Part::fromS))
            .toList()) {
      if (!parts.isEmpty() && next.fromS <= parts.getLast().untilS + GAP_S) {
        Part last = parts.removeLast();
        parts.add(new Part(last.fromS, Math.max(last.untilS, next.untilS)));
      } else {
        parts.add(next);
      }
    }
    while (parts.size() > MAX_PARTS) {
      parts.remove(parts.stream().min(Comparator.comparingInt(Part::seconds)).orElseThrow());
    }
    return new ViewingTally(sums, parts);
  }
}
