package com.lumendome.host.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.lumendome.host.Json;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Remembers how far a folder had been synced, in memory that outlives the process and ends with the
 * boot. No backup or image brings that back, so a process that restarts can prove that its disk has
 * not gone back. A witness may forget, but never keeps an earlier mark in place of a later one.
 *
 * <p>Only the process that has locked the folder may use it, from any thread.
 */
public final class RestartWitness {
  private static final Path HOME = Path.of("/dev/shm", "lumen-" + System.getProperty("user.name"));
  private static final int MOST_BYTES = 16 << 10;

  /** Covers a longer note. To empty the file first would lose the note in a crash. */
  private static final String PADDING = " ".repeat(64);

  /** A folder that this process cannot see may be in use under other mounts. */
  private static final Duration LOST_AFTER = Duration.ofDays(1);

  private static final Logger LOG = LoggerFactory.getLogger(RestartWitness.class);

  /**
   * A state of a folder.
   *
   * @param series names the line of writes
   * @param count how far that line had come
   */
  public record Mark(long series, long count) {}

  private record Note(String boot, String folder, Mark mark) {
    Note {
      Json.requirePresent(boot, folder, mark);
    }
  }

  private final String boot;
  private final String folder;
  private final Path file;
  private @Nullable Mark mark;

  public RestartWitness(Path folder) {
    this(HOME, folder, Boot.id());
  }

  /** Keeps its note under {@code home}, which stands for the machine's memory. */
  public RestartWitness(Path home, Path folder, String boot) {
    this.boot = boot;
    this.folder = folder.toAbsolutePath().normalize().toString();
    file = home.resolve(Digest.of(this.folder.getBytes(UTF_8)).toString());
    try {
      dropNotesOfLostFolders(Folders.makePrivate(Files.createDirectories(home)));
      mark = read(file).filter(note -> note.boot.equals(boot)).map(Note::mark).orElse(null);
    } catch (IOException | BadInputException e) {
      LOG.warn("after a restart this node will not be sure of its disk: {}", e.toString());
    }
  }

  /** The last mark, if it is still known. */
  public synchronized Optional<Mark> recall() {
    return Optional.ofNullable(mark);
  }

  /**
   * Call it after the sync, and before anybody is told of what was synced.
   *
   * @throws IOException only if an earlier mark is left in its place
   */
  public synchronized void keep(Mark next) throws IOException {
    mark = next;
    String json = Json.MAPPER.writeValueAsString(new Note(boot, folder, next));
    try {
      Files.writeString(file, json + PADDING, CREATE, WRITE, NOFOLLOW_LINKS);
    } catch (IOException e) {
      LOG.debug("cannot write {}", file, e);
      deleteNote();
    }
  }

  public synchronized void forget() throws IOException {
    mark = null;
    deleteNote();
  }

  /** Call it now and then: when an ordinary user logs out, systemd deletes their shared memory. */
  public synchronized void renewIfGone() {
    try {
      if (mark != null && Files.notExists(file)) {
        Folders.makePrivate(Files.createDirectories(AtomicFiles.folderOf(file)));
        keep(mark);
      }
    } catch (IOException | BadInputException e) {
      LOG.debug("cannot write {}", file, e);
    }
  }

  private void deleteNote() throws IOException {
    if (Files.exists(file, NOFOLLOW_LINKS)) {
      Files.deleteIfExists(file);
    }
  }

  private static void dropNotesOfLostFolders(Path home) throws IOException {
    try (DirectoryStream<Path> notes = Files.newDirectoryStream(home)) {
      for (Path note : notes) {
        if (note.toFile().lastModified() < System.currentTimeMillis() - LOST_AFTER.toMillis()
            && read(note).filter(it -> Files.notExists(Path.of(it.folder))).isPresent()) {
          Files.deleteIfExists(note);
        }
      }
    } catch (InvalidPathException e) {
      LOG.debug("cannot tidy {}", home, e);
    }
  }

  private static Optional<Note> read(Path note) {
    try {
      return Files.isRegularFile(note, NOFOLLOW_LINKS) && Files.size(note) < MOST_BYTES
          ? Optional.of(Json.read(Files.readAllBytes(note), Note.class))
          : Optional.empty();
    } catch (IOException | BadInputException e) {
      return Optional.empty();
    }
  }
}
