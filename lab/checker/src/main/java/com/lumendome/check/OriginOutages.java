package com.lumendome.check;

import static com.lumendome.check.record.Spans.FOREVER;

import com.lumendome.check.record.Faults;
import com.lumendome.check.record.Incarnation;
import com.lumendome.check.record.OriginShow;
import com.lumendome.check.record.Run;
import com.lumendome.check.record.Spans;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Judges the stalls that fall in an outage of every origin. The outage excuses one only if the
 * viewer's site may have lacked the segment. That shows in all players' records together, so any
 * thread may note what it reads, and the stalls are judged last.
 */
final class OriginOutages {
  /** Two thirds of the rate at which a site copies a watched show's base layer to its disk. */
  private static final int COPIED_SEGMENTS_A_SECOND = 20;

  private final Spans noOrigin;
  private final Faults faults;

  /** When, on the run clock, each site first delivered each segment's base layer to anybody. */
  private final Map<Copy, Map<Integer, Long>> deliveredUs = new ConcurrentHashMap<>();

  private final Queue<Stall> stalls = new ConcurrentLinkedQueue<>();

  /**
   * A stall on the run clock.
   *
   * @param sites those that could have ended it, and since when each had followed this playhead
   */
  record Stall(
      String words,
      OriginShow show,
      int segment,
      long fromUs,
      long untilUs,
      Map<Incarnation, Long> sites) {}

  private record Copy(Incarnation site, OriginShow show) {}

  OriginOutages(Run run) {
    noOrigin = run.noOrigin();
    faults = run.faults();
  }

  void noteBases(OriginShow show, Whereabouts player) {
    if (!noOrigin.touches(-FOREVER, FOREVER)) {
      return;
    }
    for (Connection connection : player.connections.values()) {
      connection
          .log()
          .map(log -> new Copy(log.incarnation(), show))
          .map(copy -> deliveredUs.computeIfAbsent(copy, _ -> new ConcurrentHashMap<>()))
          .ifPresent(
              first ->
                  connection.basesUs.forEach(
                      (segment, atUs) -> first.merge(segment, player.runUs(atUs), Math::min)));
    }
  }

  void noteStall(Stall stall) {
    stalls.add(stall);
  }

  void judgeStalls(Findings findings) {
    for (Stall stall : stalls) {
      if (stall.sites.entrySet().stream()
          .anyMatch(it -> hadSegment(it.getKey(), it.getValue(), stall))) {
        findings.broken(Promise.BASE_DEADLINE, stall.words + ", though its site needed no origin");
      } else {
        findings.excusedStall(Excuse.NO_ORIGIN, stall.untilUs - stall.fromUs);
      }
    }
  }

  /** Whether the site had sent the segment before, or had had the time to copy all its shows. */
  private boolean hadSegment(Incarnation site, long watchedSinceUs, Stall stall) {
    Map<Integer, Long> first = deliveredUs.getOrDefault(new Copy(site, stall.show), Map.of());
    long segments =
        deliveredUs.keySet().stream()
            .filter(copy -> copy.site.equals(site))
            .mapToLong(copy -> copy.show.segments())
            .sum();
    Spans idle = noOrigin.or(faults.impaired(site.site().name())).prolonged(Whereabouts.RESUME_US);
    long copyingUs =
        stall.fromUs - watchedSinceUs - idle.lengthWithinUs(watchedSinceUs, stall.fromUs);
    return first.getOrDefault(stall.segment, FOREVER) < stall.fromUs
        || copyingUs * COPIED_SEGMENTS_A_SECOND >= segments * 1_000_000;
  }
}
