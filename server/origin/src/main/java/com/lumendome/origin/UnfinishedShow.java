package com.lumendome.origin;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A stored copy that is not on sale: what a publish that is under way, or was interrupted, has
 * written so far, or a show that cannot be read.
 *
 * @param id empty while the show is still being made, since its id is a digest of all of it
 * @param title empty if nobody can read it
 * @param damage what is wrong with a show whose publish did finish
 * @param whole true if it lacks only the catalogue's word
 * @param heldBack true if nobody can tell whether it came before its show's unpublishing or after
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

  public UnfinishedShow(String id, String title) {
    this(id, title, null, null, null, null, null);
  }
}
