package com.lumendome.protocol;

import com.lumendome.media.BadInputException;
import java.util.ArrayList;
import java.util.List;

/** The parts of a show that a viewing has played. A part may be added any number of times. */
public final class PlayedParts {
  /** Past this the shortest go, so that a viewer who seeks without end has a short record. */
  public static final int MOST = 256;

  /** It includes its start and not its end. */
  public record Span(int fromMs, int untilMs) {
    public Span {
      if (fromMs < 0 || untilMs <= fromMs || untilMs > Playhead.MAX_POSITION_MS) {
        throw new BadInputException("no part runs from " + fromMs + " ms to " + untilMs + " ms");
      }
    }

    public int lengthMs() {
      return untilMs - fromMs;
    }
  }

  /** In order and apart. One more than {@link #MOST}, so that the newest has room to grow. */
  private final List<Span> spans = new ArrayList<>(1);

  /** Ignores a part that has no length. */
  public void add(int fromMs, int untilMs) {
    if (untilMs <= fromMs) {
      return;
    }
    int end = spans.size();
    while (end > 0 && spans.get(end - 1).fromMs() > untilMs) {
      end--;
    }
    int at = end;
    Span united = new Span(fromMs, untilMs);
    while (at > 0 && spans.get(at - 1).untilMs() >= fromMs) {
      Span met = spans.remove(--at);
      united =
          new Span(
              Math.min(united.fromMs(), met.fromMs()), Math.max(united.untilMs(), met.untilMs()));
    }
    if (spans.size() > MOST) {
      at -= dropShortest(spans) < at ? 1 : 0;
    }
    spans.add(at, united);
  }

  /** The longest {@link #MOST}, in order and apart. */
  public List<Span> list() {
    List<Span> longest = withNewest();
    if (longest.size() > MOST) {
      dropShortest(longest);
    }
    return longest;
  }

  /** The same, and the newest however short it is. */
  public List<Span> withNewest() {
    return new ArrayList<>(spans);
  }

  /** Returns where it was. */
  private static int dropShortest(List<Span> some) {
    int shortest = 0;
    for (int i = 1; i < some.size(); i++) {
      shortest = some.get(i).lengthMs() < some.get(shortest).lengthMs() ? i : shortest;
    }
    some.remove(shortest);
    return shortest;
  }
}
