package com.lumendome.origin;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import org.jspecify.annotations.Nullable;

/**
 * A stored copy that is not on sale: what a publish that is under way, or was interrupted, has
 * written so far, or a show that cannot be read.
 *
 * @param id empty while the show is still being made, since its id is a digest of all of it
 * @param title empty if an earlier version wrote the files
 * @param stamp see {@link UnpublishMarks}
 * @param damage what is wrong with a show whose publish did finish
 * @param heldBack true if nobody can tell whether it came before its show's unpublishing or after
 */
public record UnfinishedShow(
    String id, String title, long stamp, @Nullable String damage, @Nullable Boolean heldBack) {
  /** Holds the title, from a publish's first write to its last. */
  public static final String TITLE_FILE = "unfinished";

  public UnfinishedShow(String id, String title, long stamp) {
    this(id, title, stamp, null, null);
  }

  static UnfinishedShow read(ShowStorage storage, String folder, String id) throws IOException {
    long stamp = new UnpublishMarks(storage).stampOf(folder);
    try {
      return new UnfinishedShow(
          id, new String(storage.read(folder + "/" + TITLE_FILE), UTF_8), stamp);
    } catch (NoSuchFileException e) {
      return new UnfinishedShow(id, "", stamp);
    }
  }
}
