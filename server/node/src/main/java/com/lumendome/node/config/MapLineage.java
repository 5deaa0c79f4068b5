package com.lumendome.node.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.media.Digest;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The last maps that a cluster file has had, noted in a comment in it. A restored cluster gives a
 * version out again, and this tells the two maps apart. It is no key, since 0.6.0 would refuse one.
 */
record MapLineage(String text) {
  private static final String LABEL = "# The maps that this file has had:";
  private static final Pattern LINE = Pattern.compile("(?m)^" + LABEL + ".*\\R?");
  private static final Pattern ENTRY = Pattern.compile(" ([0-9]{1,10})=[0-9a-f]{8}");
  private static final int MOST_KEPT = 6;

  /** Whether the file has had another map under this one's version. */
  boolean contradicts(MapEdition edition) {
    return entries()
        .anyMatch(
            it ->
                Long.parseLong(it.group(1)) == edition.version()
                    && !it.group().equals(entry(edition)));
  }

  /** The text, with this as its newest map. */
  String with(MapEdition edition) {
    String earlier =
        entries()
            .filter(it -> Long.parseLong(it.group(1)) < edition.version())
            .limit(MOST_KEPT - 1)
            .map(MatchResult::group)
            .collect(Collectors.joining());
    String newline = text.contains("\r\n") ? "\r\n" : "\n";
    return LABEL + entry(edition) + earlier + newline + LINE.matcher(text).replaceAll("");
  }

  private Stream<MatchResult> entries() {
    return LINE.matcher(text).results().flatMap(line -> ENTRY.matcher(line.group()).results());
  }

  private static String entry(MapEdition edition) {
    return " %d=%.8s".formatted(edition.version(), Digest.of(edition.packed().getBytes(UTF_8)));
  }
}
