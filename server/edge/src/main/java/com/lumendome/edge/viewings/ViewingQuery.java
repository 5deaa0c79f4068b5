package com.lumendome.edge.viewings;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.media.BadInputException;
import com.lumendome.node.http.Json;
import com.lumendome.node.http.OperatorClient;
import com.lumendome.node.http.Request;
import java.text.Normalizer;
import java.util.function.Predicate;

/**
 * Which records are wanted: those of the viewings that were under way at some time in a span.
 *
 * @param viewer empty for all
 * @param show an id or a title; empty for all
 * @param sinceMs since 1970, as is {@code untilMs}
 */
public record ViewingQuery(String viewer, String show, long sinceMs, long untilMs) {
  static final String PATH = "/v1/viewings";

  static ViewingQuery of(Request request) {
    try {
      return new ViewingQuery(
          request.query("viewer").orElse(""),
          request.query("show").orElse(""),
          request.query("since").map(Long::parseLong).orElse(0L),
          request.query("until").map(Long::parseLong).orElse(Long.MAX_VALUE));
    } catch (NumberFormatException e) {
      throw new BadInputException("'since' and 'until' are milliseconds since 1970", e);
    }
  }

  /** What to ask a site for. It answers with lines of JSON. */
  public String target() {
    return PATH
        + ("?viewer=" + OperatorClient.escape(viewer))
        + ("&show=" + OperatorClient.escape(show))
        + ("&since=" + sinceMs + "&until=" + untilMs);
  }

  boolean matches(ViewingRecord record) {
    return (viewer.isEmpty() || composed(viewer).equals(composed(record.viewer())))
        && (show.isEmpty() || show.equalsIgnoreCase(record.cid()) || show.equals(record.title()))
        && record.ts() >= sinceMs
        && record.started() <= untilMs;
  }

  /** Rules most lines out without parsing them. */
  Predicate<String> mayMatch() {
    String named = viewer.isEmpty() ? show.replaceFirst("^\\p{XDigit}{64}$", "") : viewer;
    // A line may spell an id in another case, and a name with other code points.
    boolean exact = named.matches("\\p{ASCII}+");
    String quoted = exact ? new String(Json.write(named), UTF_8) : "";
    return line -> line.contains(quoted);
  }

  /** Names that look alike are one viewer's, as they are for a revocation or a delete. */
  private static String composed(String name) {
    return Normalizer.normalize(name, Normalizer.Form.NFC);
  }
}
