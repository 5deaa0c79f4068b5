package com.lumendome.host;

import com.lumendome.media.BadInputException;
import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/** Splits a table, as spreadsheets save it, into rows of cells. */
public final class CsvRows {
  public static final List<Character> DELIMITERS = List.of(',', ';', '\t', '|');

  /** Hears of each row that is not blank. */
  public interface Listener {
    /** The cells have no spaces around them, and the last is not empty. */
    void row(long line, List<String> cells);
  }

  /** Its message names neither the file nor the line. */
  public static final class BadQuote extends BadInputException {
    private static final long serialVersionUID = 1;

    private final long line;

    private BadQuote(long line, Throwable cause) {
      super("a quote is misplaced or never closed", cause);
      this.line = line;
    }

    public long line() {
      return line;
    }
  }

  private CsvRows() {}

  /** Throws {@link BadQuote}, or {@link UncheckedIOException} if the text cannot be read. */
  public static void read(Reader in, char delimiter, long firstLine, Listener rows) {
    long line = firstLine;
    try (CSVParser parser =
        CSVFormat.DEFAULT
            .builder()
            .setDelimiter(delimiter)
            .setIgnoreSurroundingSpaces(true)
            .setIgnoreEmptyLines(false)
            .get()
            .parse(in)) {
      for (CSVRecord row : parser) {
        String[] cells = row.values();
        int filled = 0;
        for (int at = 0; at < cells.length; at++) {
          cells[at] = cells[at].replace('\u00A0', ' ').strip();
          filled = cells[at].isEmpty() ? filled : at + 1;
        }
        if (filled > 0) {
          rows.row(line, Arrays.asList(cells).subList(0, filled));
        }
        line = firstLine + parser.getCurrentLineNumber();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (UncheckedIOException e) {
      throw e.getCause() instanceof CSVException ? new BadQuote(line, e) : e;
    }
  }
}
