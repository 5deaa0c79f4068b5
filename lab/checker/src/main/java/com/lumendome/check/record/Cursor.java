package com.lumendome.check.record;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.charset.StandardCharsets.US_ASCII;

import java.lang.foreign.MemorySegment;
import java.util.HexFormat;
import java.util.regex.Pattern;

/** Reads the fields of a record's lines. Each method takes one field and the space after it. */
public final class Cursor {
  /** Keeps sums and differences of times far from overflow. */
  private static final int MAX_DIGITS = 18;

  private static final int MAX_NAME_BYTES = 4096;
  private static final int DIGEST_DIGITS = 16;
  private static final Pattern SHOW = Pattern.compile("[0-9a-f]{64}");
  private static final Pattern DECIMAL = Pattern.compile("[0-9]+(\\.[0-9]+)?([eE]-?[0-9]{1,2})?");

  private final MappedRecord file;
  private final MemorySegment bytes;
  private final long size;
  private long offset;

  Cursor(MappedRecord file, long offset) {
    this.file = file;
    this.bytes = file.bytes();
    this.size = file.size();
    this.offset = offset;
  }

  public long offset() {
    return offset;
  }

  public boolean atEndOfFile() {
    return offset >= size;
  }

  boolean atEndOfLine() {
    int next = peek();
    return next == '\n' || next == '\r';
  }

  public int peek() {
    if (offset >= size) {
      throw error("the file is cut short");
    }
    return bytes.get(JAVA_BYTE, offset);
  }

  public void endLine() {
    if (peek() == '\r') {
      offset++;
    }
    if (peek() != '\n') {
      throw error("the line has too many fields");
    }
    offset++;
  }

  public void endLastLine() {
    endLine();
    if (!atEndOfFile()) {
      throw error("the file goes on after 'end'");
    }
  }

  public void skipLine() {
    while (peek() != '\n') {
      offset++;
    }
    offset++;
  }

  public Word word() {
    long start = offset;
    long letters = 0;
    for (int next = peek(); next > ' '; next = step()) {
      letters = letters << 8 | next;
    }
    Word word = Word.of(letters);
    if (word == null) {
      offset = start;
      throw error("no line starts with '" + name() + "'");
    }
    endField(start, "a word");
    return word;
  }

  public long number() {
    boolean negative = peek() == '-';
    long start = negative ? ++offset : offset;
    long value = 0;
    for (int next = peek(); next >= '0' && next <= '9'; next = step()) {
      value = value * 10 + (next - '0');
    }
    if (offset - start > MAX_DIGITS) {
      throw error("a number has at most " + MAX_DIGITS + " digits");
    }
    endField(start, "a whole number");
    return negative ? -value : value;
  }

  /** A number that is not negative and fits an int. */
  public int count() {
    long value = number();
    if (value < 0 || value > Integer.MAX_VALUE) {
      throw error(value + " is out of range");
    }
    return (int) value;
  }

  public double decimal() {
    return Double.parseDouble(matching(DECIMAL, "a number"));
  }

  public String show() {
    return matching(SHOW, "a show's id of 64 hex digits");
  }

  public long incarnation() {
    return hex(1, "an incarnation of 1 to 16 hex digits");
  }

  public long digest() {
    return hex(DIGEST_DIGITS, "a digest of 16 hex digits");
  }

  /** A name, still encoded, and so safe to print. */
  public String name() {
    long start = offset;
    int next = peek();
    while (next > ' ' && next < 0x7f && offset - start < MAX_NAME_BYTES) {
      next = step();
    }
    byte[] name = new byte[(int) (offset - start)];
    MemorySegment.copy(bytes, JAVA_BYTE, start, name, 0, name.length);
    endField(start, "a word or name in printable ASCII");
    return new String(name, US_ASCII);
  }

  public BadRecordException error(String cause) {
    return file.error(offset, cause);
  }

  private String matching(Pattern pattern, String expected) {
    String text = name();
    if (!pattern.matcher(text).matches()) {
      throw error("expected " + expected + ", not '" + text + "'");
    }
    return text;
  }

  private long hex(int minDigits, String expected) {
    long start = offset;
    long value = 0;
    for (int next = peek(); HexFormat.isHexDigit(next); next = step()) {
      value = value << 4 | HexFormat.fromHexDigit(next);
    }
    if (offset - start < minDigits || offset - start > DIGEST_DIGITS) {
      throw error("expected " + expected);
    }
    endField(start, expected);
    return value;
  }

  private int step() {
    offset++;
    return peek();
  }

  private void endField(long start, String expected) {
    if (offset > start && peek() == ' ') {
      offset++;
    } else if (offset == start || !atEndOfLine()) {
      throw error("expected " + expected);
    }
  }
}
