package com.lumendome.web;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One node at one moment.
 *
 * @param note why it is not up, in its own words or the network's
 * @param figures for a site that answers
 * @param life for a node that answers
 * @param ageMs how long it has not answered, in whole polls
 * @param gone whether its machine says that nothing listens there
 * @param viewings of a site that answers
 * @param warnings what it says the operator should mend, though it works
 */
record Reading(
    Health health,
    @Nullable String note,
    @Nullable Figures figures,
    @Nullable Life life,
    long ageMs,
    boolean gone,
    ViewingIds viewings,
    List<String> warnings) {

  static final Reading PENDING = new Reading(Health.UNASKED, "not heard yet", null, null, 0);

  /** Which process answers. */
  record Life(long pid, long uptimeS) {
    /** In a container, every process has the same id. */
    boolean isAfterRestartOf(Life earlier) {
      return pid != earlier.pid || uptimeS < earlier.uptimeS;
    }
  }

  Reading(
      Health health,
      @Nullable String note,
      @Nullable Figures figures,
      @Nullable Life life,
      long ageMs) {
    this(health, note, figures, life, ageMs, false, ViewingIds.NONE, List.of());
  }

  static Reading gone(String note) {
    return new Reading(Health.SILENT, note, null, null, 0, true, ViewingIds.NONE, List.of());
  }

  static Reading silent(String note) {
    return new Reading(Health.SILENT, note, null, null, 0);
  }

  Reading aged(long byMs) {
    return new Reading(health, note, figures, life, ageMs + byMs, gone, viewings, warnings);
  }

  Reading warning(List<String> texts) {
    return new Reading(health, note, figures, life, ageMs, gone, viewings, texts);
  }

  Reading with(ViewingIds present) {
    return new Reading(health, note, figures, life, ageMs, gone, present, warnings);
  }

  int viewers() {
    return figures == null ? 0 : figures.viewers();
  }
}
