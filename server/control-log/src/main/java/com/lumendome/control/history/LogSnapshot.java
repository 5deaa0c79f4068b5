package com.lumendome.control.history;

import com.lumendome.control.StateImage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * The state after a committed entry.
 *
 * @param members the registrars that held the log then, sorted
 */
public record LogSnapshot(LogPosition at, List<String> members, SnapshotBytes bytes) {
  public static final LogSnapshot NONE =
      new LogSnapshot(LogPosition.START, List.of(), SnapshotBytes.of(new byte[0]));

  /** One that has been taken, and that any thread may write. */
  public record Unwritten(LogPosition at, List<String> members, StateImage image) {
    public LogSnapshot writeTo(SnapshotBytes.Writer writer) {
      try {
        image.writeTo(writer);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      return new LogSnapshot(at, members, writer.finish());
    }
  }
}
