package com.lumendome.routing;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The viewers whom a node has sent to one site, and whom that site's news does not count yet. Any
 * thread may use it.
 */
final class SentViewers {
  /** Viewers are counted in spans of this length, which bounds the memory in any rush. */
  private static final long SPAN_US = 50_000;

  private record Span(long fromUs, int viewers) {}

  private final ArrayDeque<Span> spans = new ArrayDeque<>();

  /** When a viewer of each show was last sent, by {@link HeldShows#key}; the earliest first. */
  private final SequencedMap<Integer, Long> shows = new LinkedHashMap<>();

  private int viewers;

  synchronized void add(int show, long nowUs) {
    Span last = spans.peekLast();
    Span span =
        last != null && nowUs - last.fromUs < SPAN_US ? spans.removeLast() : new Span(nowUs, 0);
    spans.addLast(new Span(span.fromUs, span.viewers + 1));
    viewers++;
    addShow(show, nowUs);
  }

  /** Counts no viewer. */
  synchronized void addShow(int show, long nowUs) {
    shows.putLast(show, nowUs);
    if (shows.size() > HeldShows.MAX) {
      shows.pollFirstEntry();
    }
  }

  /** Forgets those that were sent earlier. */
  synchronized int since(long fromUs) {
    while (!spans.isEmpty() && spans.getFirst().fromUs < fromUs) {
      viewers -= spans.removeFirst().viewers;
    }
    return viewers;
  }

  synchronized boolean anyOf(int show, long sinceUs) {
    return shows.getOrDefault(show, Long.MIN_VALUE) >= sinceUs;
  }
}
