package com.lumendome.control.wire;

import com.lumendome.control.history.LogPosition;
import com.lumendome.control.history.LogSnapshot;
import com.lumendome.control.history.SnapshotBytes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;

/** A snapshot of some parts, as it travels to a command. */
public record LogExcerpt(LogPosition at, List<String> members, byte[] bytes) {
  public static LogExcerpt of(LogSnapshot.Unwritten parts) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    parts.image().writeTo(bytes);
    return new LogExcerpt(parts.at(), parts.members(), bytes.toByteArray());
  }

  LogSnapshot snapshot() {
    return new LogSnapshot(at, members, SnapshotBytes.of(bytes));
  }
}
