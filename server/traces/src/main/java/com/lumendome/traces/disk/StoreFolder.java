package com.lumendome.traces.disk;

import com.lumendome.host.files.AtomicFiles;
import com.lumendome.host.files.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the engine leaves undone about its folder. */
final class StoreFolder {
  private final Path path;
  private @Nullable Object lockFile;
  private @Nullable Path newestLog;

  /** Makes the folder if it is missing, and closes it to other users. */
  StoreFolder(Path path) throws IOException {
    this.path = path;
    Path existing = path;
    while (!Files.exists(existing)) {
      existing = existing.resolve("..").normalize();
    }
    Folders.makePrivate(Files.createDirectories(path));
    // The engine syncs its own folder, but not the entries that lead to it.
    for (Path made = path; !made.equals(existing); made = made.resolve("..").normalize()) {
      AtomicFiles.sync(made.resolve(".."));
    }
  }

  /** A killed process leaves log records that are readable but were never synced. */
  void syncLogs() throws IOException {
    for (Path log : logs()) {
      AtomicFiles.sync(log);
    }
    AtomicFiles.sync(path);
  }

  /** Call when the engine has opened the folder for writing. */
  void opened() throws IOException {
    lockFile = lockFile();
    newestLog = logs().getLast();
  }

  /**
   * Whether the path still leads to the files that the engine has open. It would go on writing to
   * deleted ones, and syncing them, without an error.
   */
  boolean intact() {
    try {
      if (newestLog != null && !Files.exists(newestLog)) {
        // The engine deletes a log only after it has begun a later one.
        List<Path> logs = logs();
        if (logs.isEmpty() || number(logs.getLast()) < number(newestLog)) {
          return false;
        }
        newestLog = logs.getLast();
      }
      return Objects.equals(lockFile, lockFile());
    } catch (IOException gone) {
      return false;
    }
  }

  private Object lockFile() throws IOException {
    return Files.readAttributes(path.resolve("LOCK"), BasicFileAttributes.class).fileKey();
  }

  List<Path> tables() throws IOException {
    return numbered("sst");
  }

  private List<Path> logs() throws IOException {
    return numbered("log");
  }

  /** The oldest first. */
  private List<Path> numbered(String ending) throws IOException {
    try (Stream<Path> files = Files.list(path)) {
      return files
          .filter(file -> String.valueOf(file.getFileName()).matches("[0-9]{1,18}\\." + ending))
          .sorted((first, second) -> Long.compare(number(first), number(second)))
          .toList();
    }
  }

  private static long number(Path file) {
    return Long.parseLong(String.valueOf(file.getFileName()).replaceFirst("\\..*", ""));
  }
}
