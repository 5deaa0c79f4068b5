package com.lumendome.traces;

import com.lumendome.traces.wire.Entry.Tombstone;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A store's word that crowd maps have left out a stream's chunks up to a number, unless their
 * viewers' names start with the prefix. It travels among the {@link Deletes#NOTES}, and so reaches
 * a new disk, which may have a wider setting.
 */
public record LeftOutOfMaps(long stream, long through, String prefix) {
  private static final Pattern FORM =
      Pattern.compile("(?s)maps ([0-9a-f]{16}) ([0-9a-f]{16}) (.+)");

  static Optional<LeftOutOfMaps> in(Tombstone note) {
    return Optional.of(FORM.matcher(note.viewer()))
        .filter(Matcher::matches)
        .map(
            parts ->
                new LeftOutOfMaps(
                    HexFormat.fromHexDigitsToLong(parts.group(1)),
                    HexFormat.fromHexDigitsToLong(parts.group(2)),
                    parts.group(3)));
  }

  public Tombstone note() {
    return new Tombstone(Deletes.NOTES, "maps %016x %016x %s".formatted(stream, through, prefix));
  }
}
