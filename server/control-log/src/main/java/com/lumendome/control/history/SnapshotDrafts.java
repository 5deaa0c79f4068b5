package com.lumendome.control.history;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/** The {@link SnapshotFile}s of one folder, and when each is given up. Any thread may use it. */
final class SnapshotDrafts {
  private static final String PREFIX = "log.draft";

  /** One that waits to be saved, one that is being taken, and one that is being fetched. */
  private static final int MOST = 3;

  private final Path folder;

  /** The one that was used longest ago is first. */
  private final SequencedSet<SnapshotFile> drafts = new LinkedHashSet<>();

  private @Nullable SnapshotFile ofLog;
  private long made;

  SnapshotDrafts(Path folder) {
    this.folder = folder;
  }

  /** Of an earlier process. */
  void deleteLeftovers() throws IOException {
    try (DirectoryStream<Path> left = Files.newDirectoryStream(folder, PREFIX + "*")) {
      for (Path draft : left) {
        Files.delete(draft);
      }
    }
  }

  synchronized SnapshotFile next(byte[] head) {
    made++;
    return SnapshotFile.draft(folder.resolve(PREFIX + made), head, this::use);
  }

  synchronized void use(SnapshotFile file) {
    if (!file.equals(ofLog)) {
      drafts.addLast(file);
    }
    drafts.removeIf(SnapshotFile::isDiscarded);
    if (drafts.size() > MOST) {
      drafts.removeFirst().discard();
    }
  }

  synchronized void giveUp(SnapshotFile draft) {
    if (drafts.remove(draft)) {
      draft.discard();
    }
  }

  /** The file has the log's name now, and the one that had it is closed. */
  synchronized void becomeLog(SnapshotFile file) {
    drafts.remove(file);
    if (ofLog != null) {
      ofLog.discard();
    }
    ofLog = file;
  }

  synchronized void close() {
    drafts.forEach(SnapshotFile::discard);
    if (ofLog != null) {
      ofLog.discard();
    }
  }
}
