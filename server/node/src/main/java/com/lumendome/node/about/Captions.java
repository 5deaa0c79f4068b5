package com.lumendome.node.about;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.media.BadInputException;
import com.lumendome.media.range.ShowRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jsoup.parser.Parser;

/** Timed lines of plain text. A sphere has no place for a file's styles and positions. */
public record Captions(List<Cue> cues) {
  /** Programs that shift times write some below 0, and those that round them write 60 seconds. */
  private static final String TIME =
      "(-?)(?:([0-9]{1,3}):)?([0-5]?[0-9]):([0-5]?[0-9]|60)(?:[.,:]([0-9]{1,20}))?";

  private static final Pattern TIMING = Pattern.compile(TIME + "\\h*-->\\h*" + TIME + "(?:\\h.*)?");
  private static final int START = 1;
  private static final int END = 6;

  /** In a file with no such time, ",1000" is milliseconds that were rounded up. */
  private static final Pattern FOUR_DECIMALS =
      Pattern.compile(":[0-9]{2}[.,](?!1000)[0-9]{4}\\h*-->");

  private static final Pattern BREAK = Pattern.compile("(?i)</?br\\h?/?>");

  /** Only what editors write as markup, since a lyric may well have "<3". */
  private static final Pattern MARKUP =
      Pattern.compile(
          "(?i)</?(?:[ibusc]|font|v|ruby|rt|lang)(?:[ .][^<>\n]{0,200})?>|<[0-9:.]{5,12}>|\\{\\\\[^{}\n]{0,200}}");

  /** Its text has no empty line. */
  public record Cue(long fromMs, long untilMs, String text) {}

  /** Such as {@code en} or {@code pt-BR}, in its usual case. */
  public static String checkLanguage(String tag) {
    if (!tag.matches("[a-zA-Z]{2,3}(-[a-zA-Z0-9]{1,8}){0,3}")) {
      throw new BadInputException("a language is a tag such as en or pt-BR, not '" + tag + "'");
    }
    return Locale.forLanguageTag(tag).toLanguageTag();
  }

  /** Takes SRT or WebVTT. */
  public static Captions parse(String text) {
    boolean webVtt = text.stripLeading().startsWith("WEBVTT");
    // Windows doubles the return where a program writes CR LF as text.
    List<String> lines = text.replace("\r\r\n", "\n").lines().toList();
    boolean fourDecimals = FOUR_DECIMALS.matcher(text).find();
    List<Cue> cues = new ArrayList<>();
    for (int at = 0; at < lines.size(); at++) {
      if (!isTiming(lines.get(at))) {
        continue;
      }
      Matcher timing = TIMING.matcher(lines.get(at).strip());
      if (!timing.matches()) {
        throw new BadInputException(
            "line %d: a caption's time is like 00:01:02,500 --> 00:01:05,000".formatted(at + 1));
      }
      long fromMs = millis(timing, START, fourDecimals);
      long untilMs = millis(timing, END, fourDecimals);
      if (untilMs < fromMs) {
        throw new BadInputException("line %d: the caption ends before it begins".formatted(at + 1));
      }
      if (untilMs >= 0) {
        cues.add(
            new Cue(Math.max(0, fromMs), untilMs, words(linesAfter(lines, at, webVtt), webVtt)));
      }
    }
    Captions captions = tidy(cues);
    if (captions.cues.isEmpty()) {
      throw new BadInputException("it has no captions in SRT or WebVTT");
    }
    return captions;
  }

  /** Puts cues in order, with no control characters, empty lines or cues without words. */
  public static Captions tidy(List<Cue> cues) {
    return new Captions(
        cues.stream()
            .map(cue -> new Cue(cue.fromMs, cue.untilMs, tidy(cue.text)))
            .filter(cue -> !cue.text.isEmpty())
            .sorted(Comparator.comparingLong(Cue::fromMs))
            .toList());
  }

  private static String tidy(String text) {
    return text.lines()
        .map(line -> line.replaceAll("\\p{Cc}", " ").strip())
        .filter(line -> !line.isEmpty())
        .collect(Collectors.joining("\n"));
  }

  /** Also one that is mistyped, which must not pass for the words of the caption before it. */
  private static boolean isTiming(String line) {
    return line.strip().matches("-?[0-9]+:[0-9:.,]+\\h*[-–—]+\\h*>.*");
  }

  /**
   * An empty line ends a cue in WebVTT, and one of spaces does not. In SRT, editors leave some out
   * and put others in.
   */
  private static List<String> linesAfter(List<String> lines, int timing, boolean webVtt) {
    int end = timing + 1;
    while (end < lines.size()
        && !isTiming(lines.get(end))
        && !(webVtt && lines.get(end).isEmpty())) {
      end++;
    }
    boolean nextIsNamed =
        end < lines.size()
            && isTiming(lines.get(end))
            && (webVtt
                ? end - 2 > timing + 1 && lines.get(end - 2).isBlank()
                : lines.get(end - 1).strip().matches("[0-9]+"));
    return lines.subList(timing + 1, nextIsNamed ? end - 1 : end);
  }

  /** SRT has no escapes of its own, and converters leave those of ASS and WebVTT in it. */
  private static String words(List<String> lines, boolean webVtt) {
    String text = MARKUP.matcher(String.join("\n", lines)).replaceAll("");
    text = BREAK.matcher(text).replaceAll("\n");
    if (!webVtt) {
      text = text.replace("\\N", "\n").replace("\\h", "\u00a0");
    }
    // As in an attribute, so that "rhythm&notes" holds no reference.
    return Parser.unescapeEntities(text, /* inAttribute= */ true);
  }

  private static long millis(Matcher timing, int sign, boolean fourDecimals) {
    long seconds = 0;
    for (int field = sign + 1; field < sign + 4; field++) {
      seconds = 60 * seconds + Long.parseLong(Objects.requireNonNullElse(timing.group(field), "0"));
    }
    String fraction = Objects.requireNonNullElse(timing.group(sign + 4), "");
    String ms =
        fraction.equals("1000") && !fourDecimals ? fraction : (fraction + "000").substring(0, 3);
    return (timing.group(sign).isEmpty() ? 1 : -1) * (1_000 * seconds + Long.parseLong(ms));
  }

  /** What falls in the range, moved so that the range begins at second {@code atS}. */
  public Captions within(ShowRange range, int atS) {
    long fromMs = 1_000L * range.fromS();
    long untilMs = 1_000L * range.untilS();
    long shiftMs = 1_000L * atS - fromMs;
    return new Captions(
        cues.stream()
            .filter(cue -> cue.fromMs < untilMs && cue.untilMs > fromMs)
            .map(
                cue ->
                    new Cue(
                        Math.max(cue.fromMs, fromMs) + shiftMs,
                        Math.min(cue.untilMs, untilMs) + shiftMs,
                        cue.text))
            .toList());
  }

  public byte[] webVtt() {
    StringBuilder file = new StringBuilder("WEBVTT\n");
    for (Cue cue : cues) {
      String text = cue.text.replace("&", "&amp;").replace("<", "&lt;").replace(">", "&gt;");
      file.append("\n%s --> %s\n%s\n".formatted(time(cue.fromMs), time(cue.untilMs), text));
    }
    return file.toString().getBytes(UTF_8);
  }

  private static String time(long ms) {
    return String.format(
        Locale.ROOT,
        "%02d:%02d:%02d.%03d",
        ms / 3_600_000,
        ms / 60_000 % 60,
        ms / 1_000 % 60,
        ms % 1_000);
  }
}
