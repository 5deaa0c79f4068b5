package com.lumendome.lab.csv;

import com.lumendome.host.CsvRows;
import com.lumendome.media.BadInputException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Reads named columns from a UTF-8 table. It accepts a byte-order mark, any line ending, commas,
 * semicolons or tabs, a title above the header, blank rows, other columns, and any order and letter
 * case of columns.
 */
public final class CsvTable {
  public static final long MAX_BYTES = 256L << 20;

  private static final int MAX_TITLE_LINES = 20;

  /** Splitting a line into names takes time with the square of its length. */
  private static final int MAX_HEADER_CHARS = 20_000;

  private CsvTable() {}

  /**
   * Hands each row to {@code rows}, in order. The row is valid only during that call.
   *
   * @param columns the columns that the file must have, in lower case
   */
  public static void read(Path file, List<String> columns, Consumer<Row> rows) {
    try (BufferedReader in = Files.newBufferedReader(file)) {
      if (Files.size(file) > MAX_BYTES) {
        throw new BadInputException(file + ": a table may have at most 256 MiB");
      }
      readRows(in, readHeader(file, in, columns), rows);
    } catch (UncheckedIOException e) {
      throw unreadable(file, Objects.requireNonNull(e.getCause()));
    } catch (IOException e) {
      throw unreadable(file, e);
    }
  }

  /** Names the columns of a file and says where its rows start. */
  record Header(Path file, int line, char delimiter, List<String> names) {}

  private static Header readHeader(Path file, BufferedReader in, List<String> columns)
      throws IOException {
    Header closest = new Header(file, 1, ',', List.of());
    String text;
    for (int line = 1; line <= MAX_TITLE_LINES && (text = in.readLine()) != null; line++) {
      if (text.length() > MAX_HEADER_CHARS) {
        throw new BadInputException(file + ":" + line + ": too long for a title or a header");
      }
      for (char delimiter : CsvRows.DELIMITERS) {
        Header header = new Header(file, line, delimiter, names(text, delimiter));
        if (missing(header, columns).size() < missing(closest, columns).size()) {
          closest = header;
        }
      }
      if (missing(closest, columns).isEmpty()) {
        return checkedForRepeats(closest, columns);
      }
    }
    throw new BadInputException(
        "%s:%d: the header lacks %s; it should be %s"
            .formatted(
                file,
                closest.line(),
                String.join(", ", missing(closest, columns)),
                String.join(",", columns)));
  }

  private static Header checkedForRepeats(Header header, List<String> columns) {
    for (String column : columns) {
      if (header.names().indexOf(column) != header.names().lastIndexOf(column)) {
        throw new BadInputException(
            "%s:%d: the column %s appears twice".formatted(header.file(), header.line(), column));
      }
    }
    return header;
  }

  private static List<String> names(String line, char delimiter) {
    // Splits at each delimiter that has an even number of quotes after it.
    return Arrays.stream(line.split("[" + delimiter + "](?=(?:[^\"]*+\"[^\"]*+\")*+[^\"]*+$)", -1))
        .map(name -> name.replaceAll("[\"\uFEFF\u00A0]", " ").strip().toLowerCase(Locale.ROOT))
        .map(name -> name.replaceAll("[ -]+", "_"))
        .toList();
  }

  private static List<String> missing(Header header, List<String> columns) {
    return columns.stream().filter(column -> !header.names().contains(column)).toList();
  }

  private static void readRows(BufferedReader in, Header header, Consumer<Row> rows) {
    Row row = new Row(header);
    try {
      CsvRows.read(
          in,
          header.delimiter(),
          header.line() + 1L,
          (line, cells) -> {
            row.moveTo(line, cells);
            rows.accept(row);
          });
    } catch (CsvRows.BadQuote e) {
      throw new BadInputException(header.file() + ":" + e.line() + ": " + e.getMessage(), e);
    }
  }

  private static BadInputException unreadable(Path file, IOException e) {
    String cause =
        switch (e) {
          case NoSuchFileException _ -> "no such file";
          case CharacterCodingException _ -> "not UTF-8 text; save it as CSV UTF-8";
          default -> "cannot be read (" + e.getMessage() + ")";
        };
    return new BadInputException(file + ": " + cause, e);
  }
}
