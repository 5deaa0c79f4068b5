package com.lumendome.origin.storage;

import com.lumendome.media.Excerpt;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A stored copy that is not on sale: what a publish that is under way, or was interrupted, has
 * written so far, a copy that nobody has committed, or one that cannot be read. Also one that is
 * sold though it {@link #LACKS_SHARP_TILES}.
 *
 * @param id empty while the show is still being made, since its id is a digest of all of it
 * @param title empty if nobody can read it
 * @param damage what is wrong with a show whose publish did finish
 * @param whole true if it lacks only the catalogue's word
 * @param heldBack true if only the operator's command can put it on sale
 */
public record UnfinishedShow(
    String id,
    String title,
    @Nullable String folder,
    @Nullable Instant date,
    @Nullable String damage,
    @Nullable Boolean whole,
    @Nullable Boolean heldBack) {
  /** Holds the title, from a publish's first write to its last. */
  public static final String TITLE_FILE = "unfinished";

  /** The damage of a long show that has just arrived. */
  public static final String BEING_CHECKED = "its files are still being checked";

  /** The damage of an AV1 show that came before its twin. */
  public static final String WAITS_FOR_H264 = "it waits for its twin in H.264";

  /** The damage of a correction whose request would undo a later change. */
  public static final String OUTDATED = "its source or its notes have changed since it was made";

  /** The damage of a correction that was refused or interrupted, or is still at work. */
  public static final String UNCOMMITTED = "its correction has not been committed";

  /** The damage of a show that stays on sale. */
  public static final String LACKS_SHARP_TILES =
      "it lacks some sharp tiles, and plays without them";

  public UnfinishedShow(String id, String title) {
    this(id, title, null, null, null, null, null);
  }

  /** What it is, and what the operator can do about it. */
  public String notice(String place) {
    return "%s%s is %s"
        .formatted(
            title.isEmpty() ? "a show" : "'" + Excerpt.of(title) + "'",
            id.isEmpty() ? "" : " (" + id + ")",
            state(place));
  }

  private String state(String place) {
    String keep = "lumen publish FILE " + id + " --keep";
    if (WAITS_FOR_H264.equals(damage)) {
      return "in %s, where %s. Publish that, or lock out devices that lack AV1 with '%s --av1-only'"
          .formatted(place, damage, keep);
    }
    if (OUTDATED.equals(damage) || UNCOMMITTED.equals(damage)) {
      return "kept off sale in %s, since %s. Repeat the correction while the cluster runs, or unpublish this id"
          .formatted(place, damage);
    }
    if (BEING_CHECKED.equals(damage)) {
      return "in %s, where %s".formatted(place, damage);
    }
    if (Boolean.TRUE.equals(heldBack)) {
      return "kept off sale in %s, since no command has committed it. Put it on sale with '%s', or delete it with 'unpublish'"
          .formatted(place, keep);
    }
    if (LACKS_SHARP_TILES.equals(damage)) {
      return "damaged in %s, where %s. Publish it again to repair it".formatted(place, damage);
    }
    if (Boolean.TRUE.equals(whole)) {
      return "in %s, and waits for the control log".formatted(place);
    }
    String state =
        damage == null
            ? "unfinished in " + place
            : "damaged or unreadable in %s (%s)".formatted(place, Excerpt.of(damage));
    return state
        + (title.isEmpty() && id.isEmpty()
            ? ". The next publish there removes it"
            : ". Publish it again, or unpublish it");
  }
}
