package com.lumendome.edge.viewings;

import com.lumendome.edge.site.link.PictureLimit;
import com.lumendome.edge.viewings.archive.Ending;
import com.lumendome.edge.viewings.archive.ExperienceTotals;
import com.lumendome.edge.viewings.archive.Stretch;
import com.lumendome.media.Digest;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** A site's metrics of what viewers got, in all and by show. None names a viewer. */
final class ViewingMeters {
  /** Each takes 16 series. Further shows count only in the site's totals. */
  static final int MAX_SHOWS = 200;

  private static final long IDLE_SHOW_US = 3_600_000_000L;

  /** The title is empty until the site has heard it, and the show then gets new series. */
  private record Labels(Digest show, String title) {}

  final Counter doubted;
  final Counter rescues;

  private final MeterRegistry registry;
  private final Function<Digest, String> titles;
  private final ExperienceMeters site;
  private final ExperienceMeters uncertain;
  private final Map<Labels, ExperienceMeters> shows = new ConcurrentHashMap<>();
  private final Map<Ending, Counter> endings = new EnumMap<>(Ending.class);
  private final Map<String, Counter> blurred = new TreeMap<>();

  ViewingMeters(MeterRegistry registry, Function<Digest, String> titles) {
    this.registry = registry;
    this.titles = titles;
    site = new ExperienceMeters(registry, "lumen.site.experience.", Tags.empty(), 0);
    uncertain = new ExperienceMeters(registry, "lumen.site.uncertain.", Tags.empty(), 0);
    rescues = registry.counter("lumen.viewings.rescues");
    doubted = registry.counter("lumen.viewings.doubted");
    for (PictureLimit limit : PictureLimit.values()) {
      if (limit != PictureLimit.NONE) {
        blurred.put(
            limit.word(),
            registry.counter("lumen.site.experience.blurred.seconds", "cause", limit.word()));
      }
    }
    for (Ending ending : Ending.values()) {
      if (ending != Ending.WATCHING) {
        endings.put(ending, registry.counter("lumen.viewings.ended", "end", ending.word()));
      }
    }
  }

  void add(Digest show, Stretch stretch, long nowUs) {
    site.add(stretch, nowUs);
    ExperienceMeters own =
        shows.computeIfAbsent(
            new Labels(show, titles.apply(show)),
            labels -> shows.size() < MAX_SHOWS ? register(labels, nowUs) : null);
    if (own != null) {
      own.add(stretch, nowUs);
    }
  }

  void addBlur(Map<String, Long> msByCause) {
    msByCause.forEach(
        (cause, ms) -> Objects.requireNonNull(blurred.get(cause)).increment(ms / 1e3));
  }

  void addUncertain(Stretch stretch) {
    uncertain.add(stretch, 0);
  }

  void ended(Ending ending) {
    Objects.requireNonNull(endings.get(ending)).increment();
  }

  void forgetIdleShows(long nowUs) {
    for (Labels show : shows.keySet()) {
      shows.computeIfPresent(
          show,
          (_, meters) -> {
            if (nowUs - meters.usedAtUs() < IDLE_SHOW_US) {
              return meters;
            }
            meters.remove();
            return null;
          });
    }
  }

  ExperienceTotals totals() {
    Map<String, Double> blurredSeconds = new TreeMap<>();
    blurred.forEach((cause, seconds) -> blurredSeconds.put(cause, seconds.count()));
    blurredSeconds.values().removeIf(seconds -> seconds == 0);
    return site.totals(uncertain, (long) rescues.count(), blurredSeconds);
  }

  private ExperienceMeters register(Labels labels, long nowUs) {
    Tags tags = Tags.of("show", labels.show().toString(), "title", labels.title());
    return new ExperienceMeters(registry, "lumen.show.", tags, nowUs);
  }
}
