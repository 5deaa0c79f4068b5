package com.lumendome.traces.wire;

import java.time.Instant;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Announces a {@link ShowDelete}, and erases nothing. It is on two stores before the delete is on
 * any, so every later delete picks a higher generation, even if this one fails half way.
 *
 * <p>Its time also tells the delete from one with the same generation in other stores.
 */
public record DeleteIntent(ShowDelete delete, Instant at) {
  private static final Pattern FORM = Pattern.compile("(\\S+ \\S+) ([0-9]{1,15})");

  public static Optional<DeleteIntent> in(Entry entry) {
    if (!(entry instanceof Entry.Tombstone) || !entry.show().equals(ShowDelete.RECORDS)) {
      return Optional.empty();
    }
    Matcher parts = FORM.matcher(entry.viewer());
    return parts.matches()
        ? ShowDelete.recordedIn(new Entry.Tombstone(ShowDelete.RECORDS, parts.group(1)))
            .map(it -> new DeleteIntent(it, Instant.ofEpochMilli(Long.parseLong(parts.group(2)))))
        : Optional.empty();
  }

  public Entry.Tombstone tombstone() {
    return new Entry.Tombstone(
        ShowDelete.RECORDS, delete.record().viewer() + " " + at.toEpochMilli());
  }
}
