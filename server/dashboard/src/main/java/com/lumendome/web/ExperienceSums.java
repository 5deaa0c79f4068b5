package com.lumendome.web;

import java.util.Map;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;

/** Sums of what a site's viewers got, as under {@code experience} in its status. */
record ExperienceSums(
    long starts,
    double startupSeconds,
    double playedSeconds,
    long stalls,
    double stalledSeconds,
    double scoredSeconds,
    double qualityDbSeconds,
    long uncertainStalls,
    double uncertainStalledSeconds,
    Map<String, Double> blurredSeconds) {
  static final ExperienceSums NONE = new ExperienceSums(0, 0, 0, 0, 0, 0, 0, 0, 0, Map.of());

  static ExperienceSums of(JsonNode sums) {
    Map<String, Double> blurred = new TreeMap<>();
    sums.path("blurred_seconds")
        .forEachEntry((cause, time) -> blurred.put(cause, time.asDouble(0)));
    return new ExperienceSums(
        sums.path("starts").asLong(0),
        sums.path("startup_seconds").asDouble(0),
        sums.path("played_seconds").asDouble(0),
        sums.path("stalls").asLong(0),
        sums.path("stalled_seconds").asDouble(0),
        sums.path("scored_seconds").asDouble(0),
        sums.path("quality_db_seconds").asDouble(0),
        sums.path("uncertain_stalls").asLong(0),
        sums.path("uncertain_stalled_seconds").asDouble(0),
        blurred);
  }

  ExperienceSums plus(ExperienceSums other) {
    return plus(other, 1);
  }

  ExperienceSums minus(ExperienceSums other) {
    return plus(other, -1);
  }

  private ExperienceSums plus(ExperienceSums other, int sign) {
    Map<String, Double> blurred = new TreeMap<>(blurredSeconds);
    other.blurredSeconds.forEach((cause, time) -> blurred.merge(cause, sign * time, Double::sum));
    return new ExperienceSums(
        starts + sign * other.starts,
        startupSeconds + sign * other.startupSeconds,
        playedSeconds + sign * other.playedSeconds,
        stalls + sign * other.stalls,
        stalledSeconds + sign * other.stalledSeconds,
        scoredSeconds + sign * other.scoredSeconds,
        qualityDbSeconds + sign * other.qualityDbSeconds,
        uncertainStalls + sign * other.uncertainStalls,
        uncertainStalledSeconds + sign * other.uncertainStalledSeconds,
        blurred);
  }
}
