package com.lumendome.check.record;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** A set of times on the run clock, as ordered spans that do not touch. Immutable. */
public final class Spans {
  /** Later than any time in a record, with room to add to it. */
  public static final long FOREVER = Long.MAX_VALUE / 2;

  public static final Spans NEVER = new Spans(List.of());

  private final List<Span> spans = new ArrayList<>();

  private record Span(long fromUs, long untilUs) {}

  private Spans(List<Span> unordered) {
    for (Span next : unordered.stream().sorted(Comparator.comparingLong(Span::fromUs)).toList()) {
      if (!spans.isEmpty() && next.fromUs <= spans.getLast().untilUs) {
        Span last = spans.removeLast();
        spans.add(new Span(last.fromUs, Math.max(last.untilUs, next.untilUs)));
      } else if (next.fromUs <= next.untilUs) {
        spans.add(next);
      }
    }
  }

  public static Spans of(long fromUs, long untilUs) {
    return new Spans(List.of(new Span(fromUs, untilUs)));
  }

  public Spans or(Spans other) {
    return new Spans(Stream.concat(spans.stream(), other.spans.stream()).toList());
  }

  Spans and(Spans other) {
    List<Span> shared = new ArrayList<>();
    for (Span a : spans) {
      for (Span b : other.spans) {
        shared.add(new Span(Math.max(a.fromUs, b.fromUs), Math.min(a.untilUs, b.untilUs)));
      }
    }
    shared.removeIf(span -> span.fromUs > span.untilUs);
    return new Spans(shared);
  }

  public Spans prolonged(long byUs) {
    return new Spans(spans.stream().map(s -> new Span(s.fromUs, s.untilUs + byUs)).toList());
  }

  public boolean covers(long fromUs, long untilUs) {
    return spans.stream().anyMatch(span -> span.fromUs <= fromUs && untilUs <= span.untilUs);
  }

  /** How much of that time they take. */
  public long lengthWithinUs(long fromUs, long untilUs) {
    return and(of(fromUs, untilUs)).spans.stream().mapToLong(s -> s.untilUs - s.fromUs).sum();
  }

  public boolean touches(long fromUs, long untilUs) {
    return spans.stream().anyMatch(span -> span.fromUs <= untilUs && fromUs <= span.untilUs);
  }
}
