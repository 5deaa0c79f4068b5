package com.lumendome.origin.about;

import com.lumendome.media.BadInputException;
import java.util.Locale;
import java.util.stream.Stream;

/** Whole seconds of a show, as people write them. */
public final class ShowTime {
  /** Seconds, M:SS or H:MM:SS. */
  public static final String PATTERN = "[0-9]{1,5}(?::[0-5][0-9]){0,2}";

  private ShowTime() {}

  public static int parse(String text) {
    if (!text.matches(PATTERN)) {
      throw new BadInputException("a time is like 95, 1:35 or 1:01:35, not '" + text + "'");
    }
    return Stream.of(text.split(":", -1))
        .mapToInt(Integer::parseInt)
        .reduce(0, (a, b) -> 60 * a + b);
  }

  public static String text(int seconds) {
    return String.format(
        Locale.ROOT, "%d:%02d:%02d", seconds / 3_600, seconds / 60 % 60, seconds % 60);
  }
}
