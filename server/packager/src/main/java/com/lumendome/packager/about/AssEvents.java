package com.lumendome.packager.about;

import com.lumendome.node.about.Captions;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Takes the words from ASS subtitles, with their fields in the order that ffmpeg writes. */
final class AssEvents {
  private static final String TIME = "([0-9]{1,6}):([0-9]{2}):([0-9]{2})\\.([0-9]{2})";
  private static final Pattern DIALOGUE =
      Pattern.compile(
          "(?m)^Dialogue:[^,\\n]*," + TIME + "," + TIME + "(?:,[^,\\n]*){6},([^\\r\\n]*)");

  /** An escape, a block of tags or remarks, or other text. */
  private static final Pattern PIECE = Pattern.compile("\\\\[Nnh{}]|\\{[^}]*}|[^\\\\{]+|.");

  /** From a scale above 0 on, text is the outline of a drawing. */
  private static final Pattern DRAWING = Pattern.compile("\\\\p([0-9]+)");

  private AssEvents() {}

  /** A line that is drawn in several layers counts once. */
  static Captions parse(String text) {
    return Captions.tidy(
        DIALOGUE
            .matcher(text)
            .results()
            .map(it -> new Captions.Cue(millis(it, 1), millis(it, 5), words(it.group(9))))
            .distinct()
            .toList());
  }

  private static String words(String text) {
    StringBuilder words = new StringBuilder();
    boolean drawing = false;
    for (Matcher pieces = PIECE.matcher(text); pieces.find(); ) {
      String piece = pieces.group();
      if (piece.startsWith("{") && piece.endsWith("}")) {
        for (Matcher scale = DRAWING.matcher(piece); scale.find(); ) {
          drawing = !scale.group(1).matches("0+");
        }
      } else if (!drawing) {
        words.append(
            switch (piece) {
              case "\\N" -> "\n";
              case "\\n" -> " ";
              case "\\h" -> "\u00a0";
              case "\\{", "\\}" -> piece.substring(1);
              default -> piece;
            });
      }
    }
    return words.toString();
  }

  private static long millis(MatchResult line, int hours) {
    long seconds = 0;
    for (int field = hours; field < hours + 3; field++) {
      seconds = 60 * seconds + Long.parseLong(line.group(field));
    }
    return 1_000 * seconds + 10 * Long.parseLong(line.group(hours + 3));
  }
}
