package com.lumendome.node.control.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.node.http.Json;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notes how much of a member's log was synced, in memory that outlives the process and ends with
 * the boot. A file system that is rolled back in place keeps its inodes and times, so only
 * something outside it can tell. Where there is no such memory, it has nothing to say.
 */
final class SyncWitness {
  private static final Path SHARED_MEMORY = Path.of("/dev/shm");
  private static final String PREFIX = "lumen-control-";
  private static final int MOST_BYTES = 16 << 10;

  /** Covers a longer note. To empty the file first would lose the note in a crash. */
  private static final String PADDING = " ".repeat(64);

  private static final Logger LOG = LoggerFactory.getLogger(SyncWitness.class);

  /** The log in that folder had this length in this era of its seal. */
  private record Synced(String folder, String era, long bytes) {
    Synced {
      Json.requirePresent(folder, era);
    }
  }

  private final String folder;
  private final Path file;
  private @Nullable Synced noted;

  SyncWitness(Path logFolder) {
    folder = logFolder.toAbsolutePath().normalize().toString();
    file = SHARED_MEMORY.resolve(PREFIX + Digest.of(folder.getBytes(UTF_8)));
  }

  Path file() {
    return file;
  }

  boolean sawLaterThan(String era, long bytes) {
    return read(file).filter(last -> !last.era.equals(era) || last.bytes > bytes).isPresent();
  }

  /** When an ordinary user logs out, systemd deletes that user's shared memory. */
  synchronized void renewIfGone() {
    if (noted != null && Files.notExists(file)) {
      note(noted.era, noted.bytes);
    }
  }

  synchronized void note(String era, long bytes) {
    noted = new Synced(folder, era, bytes);
    try {
      String json = Json.MAPPER.writeValueAsString(noted);
      Files.writeString(
          file,
          json + PADDING,
          StandardOpenOption.CREATE,
          StandardOpenOption.WRITE,
          LinkOption.NOFOLLOW_LINKS);
    } catch (IOException e) {
      LOG.debug("cannot write {}", file, e);
    }
  }

  /** Deletes the notes on folders that are gone. */
  static void tidy() {
    try (DirectoryStream<Path> notes = Files.newDirectoryStream(SHARED_MEMORY, PREFIX + "*")) {
      for (Path note : notes) {
        if (read(note).filter(it -> Files.notExists(Path.of(it.folder))).isPresent()) {
          FileUtils.deleteQuietly(note.toFile());
        }
      }
    } catch (IOException | InvalidPathException e) {
      LOG.debug("cannot tidy {}", SHARED_MEMORY, e);
    }
  }

  /** Anybody may put a file there, so it may be anything. */
  private static Optional<Synced> read(Path note) {
    try {
      return Files.isRegularFile(note, LinkOption.NOFOLLOW_LINKS) && Files.size(note) < MOST_BYTES
          ? Optional.of(Json.read(Files.readAllBytes(note), Synced.class))
          : Optional.empty();
    } catch (IOException | BadInputException e) {
      return Optional.empty();
    }
  }
}
