package com.lumendome.check;

import static com.lumendome.check.record.Spans.FOREVER;

import com.lumendome.check.record.Incarnation;
import com.lumendome.check.record.Run;
import com.lumendome.check.record.Spans;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One player's connections, link and place on the run clock, and so when it could be served. */
final class Whereabouts {
  /** Promise 5's bound. It is also the time to recover once service is possible again. */
  static final long RESUME_US = 3_000_000;

  static final double BASE_LINK_MBPS = 1.6;

  final SequencedMap<Integer, Connection> connections = new LinkedHashMap<>();

  final LinkRates linkRates = new LinkRates();

  private final Run run;
  private final TreeMap<Long, Long> runClockAheadUs = new TreeMap<>();
  private final TreeMap<Long, Double> linksMbps = new TreeMap<>();
  private @Nullable Spans unreachable;

  Whereabouts(Run run, double linkMbps) {
    this.run = run;
    linksMbps.put(-FOREVER, linkMbps);
  }

  void clock(long nowUs, long runUs) {
    runClockAheadUs.put(nowUs, runUs - nowUs);
  }

  void link(long nowUs, double linkMbps) {
    linksMbps.put(nowUs, linkMbps);
  }

  boolean hasClock() {
    return !runClockAheadUs.isEmpty();
  }

  /** Puts a time of the player's on the run clock, by the nearest {@code clock} line. */
  long runUs(long playerUs) {
    if (Math.abs(playerUs) == FOREVER) {
      return playerUs;
    }
    Map.Entry<Long, Long> before = runClockAheadUs.floorEntry(playerUs);
    Map.Entry<Long, Long> after = runClockAheadUs.ceilingEntry(playerUs);
    boolean useAfter =
        before == null || (after != null && after.getKey() - playerUs < playerUs - before.getKey());
    return playerUs + Objects.requireNonNull(useAfter ? after : before).getValue();
  }

  /** When, on the run clock, the player could reach no site, and the recovery after that. */
  Spans unreachable() {
    if (unreachable == null) {
      unreachable = slowLink().or(noSite()).prolonged(RESUME_US);
    }
    return unreachable;
  }

  /** That, and when no site could reach an origin. */
  Spans excuses() {
    return unreachable().or(run.noOrigin().prolonged(RESUME_US));
  }

  /**
   * Names the outage that an excused wait met. Of several, it names the one furthest from the
   * viewer.
   */
  Excuse excuseFor(long fromUs, long untilUs) {
    return run.noOrigin().prolonged(RESUME_US).touches(fromUs, untilUs)
        ? Excuse.NO_ORIGIN
        : whyUnreachable(fromUs, untilUs);
  }

  Excuse whyUnreachable(long fromUs, long untilUs) {
    return noSite().prolonged(RESUME_US).touches(fromUs, untilUs)
        ? Excuse.NO_SITE
        : Excuse.SLOW_LINK;
  }

  /**
   * The sites that had admitted the player by then, and could reach it for all of that time. Each
   * has the run time of its first base layer after {@code enteredUs} on the player's clock, or else
   * {@code fromUs}.
   */
  Map<Incarnation, Long> servedThroughout(long enteredUs, long fromUs, long untilUs) {
    Map<Incarnation, Long> sites = new HashMap<>();
    for (Connection it : connections.values()) {
      if (runUs(it.welcomedUs) <= fromUs
          && runUs(it.closedUs) >= fromUs
          && !unreachable().or(run.faults().impaired(it.site.name())).touches(fromUs, untilUs)) {
        long firstUs = Objects.requireNonNullElse(it.flowsUs.ceiling(enteredUs), FOREVER);
        long sinceUs = Math.min(runUs(firstUs), fromUs);
        it.log().ifPresent(log -> sites.merge(log.incarnation(), sinceUs, Math::min));
      }
    }
    return sites;
  }

  /**
   * When a link with a trace was too poor for too long to resume on, and the recovery after that.
   */
  Spans linkOutages() {
    return linkRates.outages(this::runUs).prolonged(RESUME_US);
  }

  private Spans slowLink() {
    Spans slow = Spans.NEVER;
    if (linkRates.given()) {
      return slow;
    }
    for (Map.Entry<Long, Double> link : linksMbps.entrySet()) {
      if (link.getValue() < BASE_LINK_MBPS) {
        long untilUs = Objects.requireNonNullElse(linksMbps.higherKey(link.getKey()), FOREVER);
        slow = slow.or(Spans.of(runUs(link.getKey()), runUs(untilUs)));
      }
    }
    return slow;
  }

  /** It is the product's job to tell a player of any site that could serve it. */
  private Spans noSite() {
    return connections.isEmpty()
        ? Spans.NEVER
        : run.noSiteLike(connections.firstEntry().getValue().site);
  }
}
