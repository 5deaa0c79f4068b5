package com.lumendome.edge.viewings;

import com.lumendome.edge.viewings.archive.ExperienceTotals;
import com.lumendome.edge.viewings.archive.Stretch;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/** The metrics of one audience: a site's, or one show's there. */
final class ExperienceMeters {
  private static final Duration[] STARTUP_BUCKETS =
      LongStream.of(250, 500, 1_000, 2_000, 4_000, 8_000)
          .mapToObj(Duration::ofMillis)
          .toArray(Duration[]::new);

  private final MeterRegistry registry;
  private final Timer startup;
  private final Counter played;
  private final Counter stalls;
  private final Counter stalled;
  private final Counter moves;
  private final Counter scored;
  private final Counter quality;
  private volatile long usedAtUs;

  ExperienceMeters(MeterRegistry registry, String prefix, Tags tags, long nowUs) {
    this.registry = registry;
    usedAtUs = nowUs;
    startup =
        Timer.builder(prefix + "startup")
            .tags(tags)
            .serviceLevelObjectives(STARTUP_BUCKETS)
            .register(registry);
    played = registry.counter(prefix + "played.seconds", tags);
    stalls = registry.counter(prefix + "stalls", tags);
    stalled = registry.counter(prefix + "stalled.seconds", tags);
    moves = registry.counter(prefix + "moves", tags);
    scored = registry.counter(prefix + "scored.seconds", tags);
    quality = registry.counter(prefix + "quality.db.seconds", tags);
  }

  void add(Stretch stretch, long nowUs) {
    usedAtUs = nowUs;
    if (stretch.startupMs() > 0) {
      startup.record(stretch.startupMs(), TimeUnit.MILLISECONDS);
    }
    played.increment(stretch.playedMs() / 1e3);
    stalls.increment((double) stretch.stalls());
    stalled.increment(stretch.stalledMs() / 1e3);
    moves.increment((double) stretch.moves());
    scored.increment(stretch.scoredMs() / 1e3);
    quality.increment(stretch.dbMs() / 1e3);
  }

  ExperienceTotals totals(
      ExperienceMeters uncertain, long rescues, Map<String, Double> blurredSeconds) {
    return new ExperienceTotals(
        startup.count(),
        startup.totalTime(TimeUnit.SECONDS),
        played.count(),
        (long) stalls.count(),
        stalled.count(),
        (long) moves.count(),
        scored.count(),
        quality.count(),
        (long) uncertain.stalls.count(),
        uncertain.stalled.count(),
        rescues,
        blurredSeconds);
  }

  long usedAtUs() {
    return usedAtUs;
  }

  void remove() {
    List.of(startup, played, stalls, stalled, moves, scored, quality).forEach(registry::remove);
  }
}
