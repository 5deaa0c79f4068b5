package com.lumendome.origin;

import com.lumendome.origin.storage.ShowStorage.Span;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A line in the log for each answer, from which a run learns how often the same bytes were sent. It
 * is off unless the JVM has {@link #OPTION}, since a busy origin gives thousands a second.
 */
public final class SentLog {
  public static final String OPTION =
      "-Dorg.slf4j.simpleLogger.log." + SentLog.class.getName() + "=debug";

  private static final String MARK = " SentLog - ";
  private static final Logger LOG = LoggerFactory.getLogger(SentLog.class);

  private SentLog() {}

  static void write(List<Span> spans) {
    if (LOG.isDebugEnabled()) {
      LOG.debug(
          "{}",
          spans.stream()
              .map(span -> span.path() + ":" + span.offset() + ":" + span.length())
              .collect(Collectors.joining(" ")));
    }
  }

  /** Nothing, for any other line of an origin's log. */
  public static Stream<Span> read(String line) {
    int at = line.indexOf(MARK);
    return at < 0
        ? Stream.empty()
        : Arrays.stream(line.substring(at + MARK.length()).split(" "))
            .map(span -> span.split(":"))
            .filter(parts -> parts.length == 3)
            .map(it -> new Span(it[0], Long.parseLong(it[1]), Integer.parseInt(it[2])));
  }
}
