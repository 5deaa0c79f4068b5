package com.lumendome.origin.about;

import com.lumendome.host.CsvRows;
import com.lumendome.media.BadInputException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads the lines of one set list in turn, as people type them or spreadsheets save them. */
final class SongLines {
  /** A song as its line gives it. */
  record Entry(int line, String title, int fromS, @Nullable Integer untilS) {}

  private static final int MAX_LINE_CHARS = 2_000;
  private static final String TIME = "(?=[0-9]+:)" + ShowTime.PATTERN;
  private static final String MARK = "[-–—|•·]";
  private static final String NUMBER = "(?:(?:[0-9]{1,3}[.)]|[-•*])\\h+)?";
  private static final String RANGE =
      "[(\\[]?(?<from>TIME)FRACTION(?!\\tTIME$)(?:(?:\\h*[-–—|]\\h*|\\t)(?<until>TIME)FRACTION)?[)\\]]?"
          .replace("TIME", TIME)
          .replace("FRACTION", "(?:\\.[0-9]+)?");

  private static final Pattern TIME_FIRST =
      Pattern.compile(NUMBER + RANGE + "[:.]?\\h+(?:(?:" + MARK + "|:)\\h+)?(?<title>[^\\t]+)");
  private static final Pattern TIME_LAST =
      Pattern.compile(NUMBER + "(?<title>[^\\t]+?)(?:[:,]|\\h+" + MARK + ")?\\h+" + RANGE);
  private static final Pattern TIME_CELL = Pattern.compile(RANGE);
  private static final Pattern ANY_TIME = Pattern.compile(TIME);
  private static final Pattern DECIMAL_COMMA =
      Pattern.compile("[0-9]{2}:[0-9]{2}:[0-9]{2},[0-9]{3}\\b");

  /** An empty or a quoted cell, which shows that a line's tabs are a spreadsheet's. */
  private static final Pattern SAVED_CELL = Pattern.compile("\\t\\t|\\t\"(?:[^\"]|\"\")*+\"$");

  /** A delimiter that has a time on one side. */
  private static final Pattern BESIDE_A_TIME =
      Pattern.compile(
          "^\"?TIME[.0-9]*\"?([,;|])|([,;|])\"?TIME[.0-9]*\"?(?:\\2|$)".replace("TIME", TIME));

  private static final Pattern TITLE_HEADING =
      Pattern.compile("(?i)(?:(?:song|track)[ _])?(?:title|name)|song");

  private static final Pattern START_HEADING =
      Pattern.compile("(?i)(?:start|begin|from)s?(?:[ _]time)?");
  private static final Pattern END_HEADING =
      Pattern.compile("(?i)(?:ends?|stop|until|to)(?:[ _]time)?");

  private boolean begun;

  // Each is -1 unless a heading names it.
  private int titleColumn = -1;
  private int startColumn = -1;
  private int endColumn = -1;

  /** Empty for a comment, a heading or a blank row. */
  Optional<Entry> read(int number, String text) {
    String line = text.strip();
    if (line.startsWith("#")
        || line.chars().allMatch(it -> CsvRows.DELIMITERS.contains((char) it))) {
      return Optional.empty();
    }
    if (line.length() > MAX_LINE_CHARS) {
      throw new BadInputException("it has over " + MAX_LINE_CHARS + " characters");
    }
    if (!begun && !ANY_TIME.matcher(line).find()) {
      takeHeading(text);
      return Optional.empty();
    }
    Entry entry = song(number, text);
    begun = true;
    return Optional.of(entry);
  }

  private void takeHeading(String text) {
    for (char delimiter : CsvRows.DELIMITERS) {
      List<String> names = List.of(text.replace("\"", "").split("[" + delimiter + "]", -1));
      int column = indexOf(names, name -> TITLE_HEADING.matcher(name.strip()).matches());
      if (names.size() > 1 && column >= 0) {
        titleColumn = column;
        startColumn = indexOf(names, name -> START_HEADING.matcher(name.strip()).matches());
        endColumn = indexOf(names, name -> END_HEADING.matcher(name.strip()).matches());
        return;
      }
    }
    throw unknownForm();
  }

  private Entry song(int number, String text) {
    String line = text.strip();
    if (DECIMAL_COMMA.matcher(line).lookingAt()) {
      throw new BadInputException(
          "write a time's decimals after a point, or a title's digits in quotes");
    }
    Matcher typed = TIME_FIRST.matcher(line);
    if (typed.matches() && !SAVED_CELL.matcher(line).find()) {
      return entry(number, typed.group("title"), typed, typed.group("until"));
    }
    Matcher delimiter = BESIDE_A_TIME.matcher(line);
    if (line.contains("\t")) {
      return row(number, text, '\t');
    } else if (delimiter.find()) {
      return row(number, text, delimiter.group(delimiter.group(1) == null ? 2 : 1).charAt(0));
    }
    typed = TIME_LAST.matcher(line);
    if (!typed.matches()) {
      throw unknownForm();
    }
    return startAfterTitle(entry(number, typed.group("title"), typed, typed.group("until")));
  }

  /** The title is in the heading's column, or before the times, or else right after them. */
  private Entry row(int number, String text, char delimiter) {
    List<String> cells = new ArrayList<>();
    CsvRows.read(Reader.of(text), delimiter, number, (_, row) -> cells.addAll(row));
    int start = startColumn >= 0 ? startColumn : indexOf(cells, TIME_CELL.asMatchPredicate());
    Matcher from = TIME_CELL.matcher(cell(cells, start));
    if (!from.matches()) {
      throw unknownForm();
    }
    int end = startColumn >= 0 || endColumn >= 0 ? endColumn : start + 1;
    String next = cell(cells, end);
    Matcher until = TIME_CELL.matcher(next);
    boolean hasEnd = end != titleColumn && until.matches();
    if (endColumn >= 0 && !hasEnd && !next.isEmpty()) {
      throw new BadInputException("an end is like 8:45, not '" + next + "'");
    }
    int before = indexOf(cells.subList(0, start), cell -> !cell.matches("[0-9]{0,3}\\.?"));
    int after = start + (hasEnd || next.isEmpty() ? 2 : 1);
    int title = titleColumn >= 0 ? titleColumn : before >= 0 ? before : after;
    if (cell(cells, title).isEmpty()) {
      throw new BadInputException("the song has no title");
    }
    if (delimiter != '\t'
        && text.contains(cells.get(title) + delimiter + " ")
        && !cell(cells, title + 1).isEmpty()) {
      throw new BadInputException(
          "put the title in quotes, since a '" + delimiter + "' may or may not end it");
    }
    Entry entry =
        entry(number, cells.get(title), from, hasEnd ? until.group("from") : from.group("until"));
    return title < start && startColumn < 0 ? startAfterTitle(entry) : entry;
  }

  /** A record's sleeve has the same form, with the songs' lengths. */
  private Entry startAfterTitle(Entry entry) {
    if (!begun && entry.fromS > 0 && entry.untilS == null) {
      throw new BadInputException(
          "a time after the first title may be its length; put each song's start before its title, or begin at 0:00");
    }
    return entry;
  }

  private static Entry entry(int number, String title, Matcher range, @Nullable String until) {
    return new Entry(
        number,
        title,
        ShowTime.parse(range.group("from")),
        until == null ? null : ShowTime.parse(until));
  }

  private static String cell(List<String> cells, int index) {
    return index >= 0 && index < cells.size() ? cells.get(index) : "";
  }

  private static int indexOf(List<String> cells, Predicate<String> wanted) {
    return IntStream.range(0, cells.size())
        .filter(at -> wanted.test(cells.get(at)))
        .findFirst()
        .orElse(-1);
  }

  private static BadInputException unknownForm() {
    return new BadInputException("a song is like '4:10 Title' or '4:10-8:45 Title'");
  }
}
