package com.lumendome.edge.viewings.archive;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import com.lumendome.protocol.PlayedParts;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** The parts that were played as a record has them: in whole seconds, in order and apart. */
public final class PlayedSeconds {
  /** The bids of two connections may leave so much unseen between them. */
  private static final int GAP_S = 1;

  private static final Comparator<Part> IN_ORDER = Comparator.comparingInt(Part::fromS);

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

  private PlayedSeconds() {}

  /** Each end goes to its nearest second. */
  public static List<Part> of(List<PlayedParts.Span> spans) {
    return unite(spans.stream().map(it -> new Part(nearest(it.fromMs()), nearest(it.untilMs()))));
  }

  /** Keeps the longest. */
  static List<Part> unite(Stream<Part> some) {
    return unite(some, 0);
  }

  /** For a whole viewing of which only bids have told. */
  static List<Part> closeGaps(List<Part> parts) {
    return unite(parts.stream(), GAP_S);
  }

  private static List<Part> unite(Stream<Part> some, int gapS) {
    List<Part> parts = new ArrayList<>();
    for (Part next : some.filter(it -> it.seconds() > 0).sorted(IN_ORDER).toList()) {
      if (!parts.isEmpty() && next.fromS <= parts.getLast().untilS + gapS) {
        Part last = parts.removeLast();
        parts.add(new Part(last.fromS, Math.max(last.untilS, next.untilS)));
      } else {
        parts.add(next);
      }
    }
    return parts.stream()
        .sorted(Comparator.comparingInt(Part::seconds).reversed())
        .limit(PlayedParts.MOST)
        .sorted(IN_ORDER)
        .toList();
  }

  private static int nearest(int ms) {
    return (ms + 500) / 1_000;
  }
}
