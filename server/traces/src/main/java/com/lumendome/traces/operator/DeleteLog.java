package com.lumendome.traces.operator;

import com.lumendome.host.Causes;
import com.lumendome.host.files.AtomicFiles;
import com.lumendome.media.Digest;
import com.lumendome.traces.wire.Entry;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The deletes that this machine has made or seen, kept with the operator's keys. It outlasts the
 * loss of every node, so a restore knows of deletes that came after its backup.
 *
 * <p>Each addition is a file of entries, named by its SHA-256. So commands that run at once need no
 * lock, and damage shows.
 */
public record DeleteLog(Path folder) {

  private static final Logger LOG = LoggerFactory.getLogger(DeleteLog.class);

  /** For deletes that are safe elsewhere, as in a backup. It adds those that it lacks. */
  void addOrWarn(Set<Entry> deletes) {
    try {
      Set<Entry> news = new HashSet<>(deletes);
      news.removeAll(read().entries());
      add(news);
    } catch (IOException e) {
      LOG.warn("deletes cannot be noted in {}: {}", folder, Causes.describe(e));
    }
  }

  void add(Collection<? extends Entry> tombstones) throws IOException {
    if (tombstones.isEmpty()) {
      return;
    }
    byte[] bytes = Entry.encodeAll(tombstones);
    AtomicFiles.writePrivate(folder.resolve(Digest.of(bytes).toString()), bytes);
  }

  public DeleteList read() throws IOException {
    DeleteList all = new DeleteList();
    if (Files.notExists(folder)) {
      return all;
    }
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(folder, "[0-9a-f]".repeat(2 * Digest.BYTES))) {
      for (Path file : files) {
        byte[] bytes = Files.readAllBytes(file);
        if (!file.endsWith(Digest.of(bytes).toString())) {
          throw new IOException(
              file + " is damaged. Put a good copy back, or remove it and repeat its delete");
        }
        all.add(Entry.readAll(bytes));
      }
    }
    return all;
  }
}
