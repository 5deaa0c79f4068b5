package com.lumendome.traces.upgrade;

import com.lumendome.state.erasures.Erasures;
import com.lumendome.traces.wire.ShowDelete;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * How releases up to 0.6.1 recorded deletes of whole shows. They had no eras, so each such delete
 * stands among the erased ones as its generation, and again with the time that announced it.
 */
public final class OldDeletes {
  /**
   * A delete's name. A generation could be used again by rebuilt stores, but not at the same time.
   */
  private static final Pattern DELETE = Pattern.compile("([1-9][0-9]{0,6})(?: ([0-9]{1,15}))?");

  private static final String ERA = "old,";

  private OldDeletes() {}

  /** Whether it names a delete that was carried out, given the other names of its show. */
  public static boolean isDone(String name, Set<String> names) {
    Matcher parts = DELETE.matcher(name);
    return parts.matches() && names.contains(parts.group(1));
  }

  /**
   * The name of the delete that a store has carried out with this tombstone, if it is such a one.
   */
  public static Optional<String> nameOf(ShowDelete delete) {
    return Optional.of(delete.generation())
        .filter(it -> it < Erasures.FIRST_GENERATION)
        .map(String::valueOf);
  }

  /**
   * The era of a show in a backup that names none: that which follows the deletes that it lists.
   *
   * @param timesUntil for a backup that lists no times, when it began; or else the epoch
   */
  public static String eraAfter(Set<String> listed, Instant timesUntil) {
    return ERA + timesUntil.toEpochMilli() + "," + String.join(",", new TreeSet<>(listed));
  }

  /** Whether it is such an era, whose chunks may be those of any named one. */
  public static boolean isUnnamed(String era) {
    return era.startsWith(ERA);
  }

  /** Whether it is such an era, and a delete is known that its backup does not list. */
  public static boolean mayBeErased(String era, Set<String> erased) {
    if (!isUnnamed(era)) {
      return false;
    }
    List<String> parts = List.of(era.split(","));
    long timesUntilMs = Long.parseLong(parts.get(1));
    List<String> listed = parts.subList(2, parts.size());
    return erased.stream()
        .anyMatch(name -> !listed.contains(name) && !isTimeUntil(name, timesUntilMs));
  }

  private static boolean isTimeUntil(String name, long untilMs) {
    Matcher parts = DELETE.matcher(name);
    return parts.matches() && parts.group(2) != null && Long.parseLong(parts.group(2)) < untilMs;
  }
}
