package com.lumendome.lab.csv;

import com.lumendome.media.BadInputException;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;

/** The current row of a {@link CsvTable}. Its errors name the file and the line. */
public final class Row {
  private static final Pattern NUMBER =
      Pattern.compile("[-+]?(\\d++[.,]?\\d*+|[.,]\\d++)([eE][-+]?\\d++)?");
  private static final Pattern MAYBE_THOUSANDS = Pattern.compile("[-+]?[1-9]\\d{0,2},\\d{3}");
  private static final Set<String> NO_VALUE =
      Set.of("", "nan", "-nan", "na", "n/a", "#n/a", "null");

  private final CsvTable.Header header;
  private List<String> cells = List.of();
  private long line;
  private boolean sawDecimalPoint;
  private boolean sawDecimalComma;

  Row(CsvTable.Header header) {
    this.header = header;
  }

  void moveTo(long line, List<String> cells) {
    this.line = line;
    this.cells = cells;
    if (cells.size() > header.names().size()) {
      throw error(
          "the row has " + cells.size() + " values, but the header has " + header.names().size());
    }
  }

  public long line() {
    return line;
  }

  /** The cell without surrounding spaces; empty if the row or the file has no such column. */
  public String text(String column) {
    int index = header.names().indexOf(column);
    return index < 0 || index >= cells.size() ? "" : cells.get(index);
  }

  /** Whether the cell is empty or says that it has no value, like {@code NaN}. */
  public boolean lacks(String column) {
    return NO_VALUE.contains(text(column).toLowerCase(Locale.ROOT));
  }

  /** A finite number, with a decimal point or comma, but the same one throughout the file. */
  public double number(String column) {
    String text = text(column).replace('\u2212', '-');
    if (!NUMBER.matcher(text).matches()) {
      throw error(column + " should be a number, not '" + text + "'");
    }
    sawDecimalPoint |= text.indexOf('.') >= 0;
    if (text.indexOf(',') >= 0) {
      sawDecimalComma = true;
      if (header.delimiter() != ';' && MAYBE_THOUSANDS.matcher(text).matches()) {
        throw error(column + " '" + text + "' is ambiguous; write it with no comma");
      }
    }
    if (sawDecimalPoint && sawDecimalComma) {
      throw error(
          column
              + " '"
              + text
              + "': the file's numbers have both points and commas; use points, and no thousands separator");
    }
    double number = Double.parseDouble(text.replace(',', '.'));
    if (Double.isInfinite(number)) {
      throw error(column + " '" + text + "' is too large");
    }
    return number;
  }

  /** A number from {@code min} to {@code max}, both included. */
  public double number(String column, long min, long max) {
    double number = number(column);
    if (number < min || number > max) {
      throw error(column + " should be from " + min + " to " + max + ", not " + text(column));
    }
    return number;
  }

  public BadInputException error(String cause) {
    return new BadInputException(header.file() + ":" + line + ": " + cause);
  }
}
