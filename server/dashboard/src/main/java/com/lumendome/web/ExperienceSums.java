package com.lumendome.web;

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
    double uncertainStalledSeconds) {
  static final ExperienceSums NONE = new ExperienceSums(0, 0, 0, 0, 0, 0, 0, 0, 0);

  static ExperienceSums of(JsonNode sums) {
    return new ExperienceSums(
        sums.path("starts").asLong(0),
        sums.path("startup_seconds").asDouble(0),
        sums.path("played_seconds").asDouble(0),
        sums.path("stalls").asLong(0),
        sums.path("stalled_seconds").asDouble(0),
        sums.path("scored_seconds").asDouble(0),
        sums.path("quality_db_seconds").asDouble(0),
        sums.path("uncertain_stalls").asLong(0),
        sums.path("uncertain_stalled_seconds").asDouble(0));
  }

  ExperienceSums plus(ExperienceSums other) {
    return plus(other, 1);
  }

  ExperienceSums minus(ExperienceSums other) {
    return plus(other, -1);
  }

  private ExperienceSums plus(ExperienceSums other, int sign) {
    return new ExperienceSums(
        starts + sign * other.starts,
        startupSeconds + sign * other.startupSeconds,
        playedSeconds + sign * other.playedSeconds,
        stalls + sign * other.stalls,
        stalledSeconds + sign * other.stalledSeconds,
        scoredSeconds + sign * other.scoredSeconds,
        qualityDbSeconds + sign * other.qualityDbSeconds,
        uncertainStalls + sign * other.uncertainStalls,
        uncertainStalledSeconds + sign * other.uncertainStalledSeconds);
  }
}
