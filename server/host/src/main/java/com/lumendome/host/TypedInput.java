package com.lumendome.host;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Excerpt;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.util.Locale;

/** Reads times and paths as people type them, wherever they enter. Stored data is not read here. */
public final class TypedInput {
  /** An offset is Z, +01, +0100 or +01:00. */
  private static final DateTimeFormatter TIME =
      new DateTimeFormatterBuilder()
          .parseCaseInsensitive()
          .appendValue(ChronoField.YEAR, 4)
          .appendPattern("-MM-dd'T'")
          .append(DateTimeFormatter.ISO_LOCAL_TIME)
          .appendPattern("[ ][XXXXX][X]")
          .toFormatter(Locale.ROOT)
          .withResolverStyle(ResolverStyle.STRICT);

  private TypedInput() {}

  /** Seconds may be left out, and a space may stand for the T. */
  public static OffsetDateTime time(String text) {
    try {
      return OffsetDateTime.parse(text.strip().replaceFirst("^([-0-9]{10}) ", "$1T"), TIME);
    } catch (DateTimeParseException e) {
      throw new BadInputException(
          "a time has a date, an hour and an offset, such as 2027-03-01T19:30+01:00, not '"
              + Excerpt.of(text)
              + "'",
          e);
    }
  }

  /** Refuses what only a shell would expand, unless {@code folder} has something of that name. */
  public static Path path(String text, Path folder) {
    Path path = Path.of(text);
    if (isForShell(text) && !Files.exists(folder.resolve(path.getName(0)))) {
      throw new BadInputException(
          "'" + path.getName(0) + "' is not expanded here, so write the path in full");
    }
    return path;
  }

  public static boolean isForShell(String path) {
    return path.startsWith("~") || path.startsWith("$");
  }
}
