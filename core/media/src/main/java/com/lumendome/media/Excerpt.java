package com.lumendome.media;

/** Makes a message that quotes input fit for a screen or a log, whatever the input was. */
public final class Excerpt {
  /** A message names its place first and its cause last, so both ends are kept. */
  private static final int KEPT_AT_EACH_END = 500;

  private static final int MAX_CHARS = 1_200;

  private Excerpt() {}

  public static String of(String message) {
    String fitting =
        message.length() <= MAX_CHARS
            ? message
            : message.substring(0, KEPT_AT_EACH_END)
                + " [... and more ...] "
                + message.substring(message.length() - KEPT_AT_EACH_END);
    char[] chars = fitting.toCharArray();
    for (int at = 0; at < chars.length; at++) {
      // A terminal would obey these.
      if (Character.isISOControl(chars[at]) && chars[at] != '\n' && chars[at] != '\t') {
        chars[at] = '\uFFFD';
      }
    }
    return new String(chars);
  }

  /** For a refusal, which a caller may log, and in which input must not begin a line of its own. */
  public static String oneLine(String message) {
    return message.replaceAll("[\\p{Cc}\\u2028\\u2029]+", " ");
  }
}
