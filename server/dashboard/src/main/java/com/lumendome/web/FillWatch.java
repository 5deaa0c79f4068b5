package com.lumendome.web;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Turns an edge's byte counts into the recent use of its fill link, and its cache's hits. */
final class FillWatch {
  /** Fetches come in bursts, some seconds before their bytes are sent. */
  private static final long SPAN_MS = 10_000;

  /**
   * Bytes since the edge started.
   *
   * @param inBackground the part of those fetched for which nobody was waiting
   */
  record Totals(long fetched, long inBackground, long toSites, long toViewers, LinkBytes link) {
    static Totals of(JsonNode detail) {
      JsonNode fill = detail.path("fill");
      long fetched = detail.path("fetched_bytes").asLong(0);
      long toSites = fill.path("sent_to_sites_bytes").asLong(0);
      LinkBytes link =
          new LinkBytes(
              fill.path("link_in_bytes").asLong(fetched),
              fill.path("link_out_bytes").asLong(toSites));
      return new Totals(
          fetched,
          fill.path("background_bytes").asLong(0),
          toSites,
          detail.path("sent_bytes").asLong(0),
          link);
    }
  }

  /** Those that entered and left the site. What its machines hand each other crosses no link. */
  record LinkBytes(long in, long out) {}

  /**
   * In bytes a second over the link.
   *
   * @param hits the share of what viewers and sites were sent that took no fetch; null if they got
   *     nothing
   */
  record Rates(double inRate, double outRate, @Nullable Double hits) {}

  private record Count(long atMs, Totals totals) {}

  private final List<Count> counts = new ArrayList<>();

  /** Takes each answer, or null for a silence. */
  void update(@Nullable Totals totals, boolean restarted, long nowMs) {
    if (restarted || totals == null) {
      counts.clear();
    }
    if (totals != null) {
      counts.add(new Count(nowMs, totals));
    }
    while (counts.size() > 2 && counts.get(1).atMs <= nowMs - SPAN_MS) {
      counts.removeFirst();
    }
  }

  /** Null until the second answer. */
  @Nullable Rates rates() {
    if (counts.isEmpty() || counts.getFirst().atMs == counts.getLast().atMs) {
      return null;
    }
    double seconds = (counts.getLast().atMs - counts.getFirst().atMs) / 1e3;
    Totals from = counts.getFirst().totals;
    Totals to = counts.getLast().totals;
    long fetched = to.fetched - from.fetched;
    long missed = fetched - (to.inBackground - from.inBackground);
    long sent = to.toViewers - from.toViewers + to.toSites - from.toSites;
    Double hits = sent > 0 ? Math.clamp(1 - (double) missed / sent, 0, 1) : null;
    return new Rates(
        (to.link.in - from.link.in) / seconds, (to.link.out - from.link.out) / seconds, hits);
  }
}
