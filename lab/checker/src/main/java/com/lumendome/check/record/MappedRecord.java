package com.lumendome.check.record;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** One file of a record, mapped into memory so that any thread can read any part of it. */
public record MappedRecord(Path path, MemorySegment bytes) {
  private static final int VERSION = 1;

  public static MappedRecord map(Path path, Arena arena) {
    try (FileChannel channel = FileChannel.open(path)) {
      return new MappedRecord(
          path, channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena));
    } catch (IOException e) {
      throw new BadRecordException(path + ": cannot be read: " + e, e);
    }
  }

  public long size() {
    return bytes.byteSize();
  }

  /** The file without a last line that was cut short. */
  public MappedRecord wholeLines() {
    long size = size();
    while (size > 0 && bytes.get(JAVA_BYTE, size - 1) != '\n') {
      size--;
    }
    return new MappedRecord(path, bytes.asSlice(0, size));
  }

  /** Checks the first line, and returns a cursor on the second. */
  public Cursor open() {
    Cursor in = at(0);
    if (size() == 0) {
      throw in.error("the file is empty");
    }
    if (!in.name().equals("lumen-record")) {
      throw in.error("expected 'lumen-record " + VERSION + "'");
    }
    long version = in.number();
    if (version != VERSION) {
      throw in.error("version " + version + " of the record is not known");
    }
    in.endLine();
    return in;
  }

  public Cursor at(long offset) {
    return new Cursor(this, offset);
  }

  /** Lines are counted only here, since a reader may start anywhere. */
  public BadRecordException error(long offset, String cause) {
    long line = 1;
    for (long i = 0; i < Math.min(offset, size()); i++) {
      line += bytes.get(JAVA_BYTE, i) == '\n' ? 1 : 0;
    }
    return new BadRecordException(path + ":" + line + ": " + cause);
  }
}
