package com.lumendome.traces;

import static java.util.HexFormat.fromHexDigitsToLong;

import com.lumendome.traces.wire.Entry.Tombstone;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A store's word that these entries of its stream are chunks from a backup, which crowd maps had
 * left out. It travels as a {@link LeftOutOfMaps} does.
 */
public record LeftOutRun(long stream, long first, long last) {
  /** In a page that is read for a backup, this stands before each chunk that is left out. */
  public static final Tombstone MARK = new Tombstone(Deletes.NOTES, "left-out");

  private static final Pattern FORM =
      Pattern.compile("left-out ([0-9a-f]{16}) ([0-9a-f]{16}) ([0-9a-f]{16})");

  static Optional<LeftOutRun> in(Tombstone note) {
    return Optional.of(FORM.matcher(note.viewer()))
        .filter(Matcher::matches)
        .map(
            parts ->
                new LeftOutRun(
                    fromHexDigitsToLong(parts.group(1)),
                    fromHexDigitsToLong(parts.group(2)),
                    fromHexDigitsToLong(parts.group(3))));
  }

  public Tombstone note() {
    return new Tombstone(
        Deletes.NOTES, "left-out %016x %016x %016x".formatted(stream, first, last));
  }
}
