package com.lumendome.traces.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.host.files.Folders;
import com.lumendome.host.files.RestartWitness;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;

/**
 * The note in shared memory by which a trace store of release 0.6.1 was sure of its disk.
 *
 * <pre>
 * fingerprint u64 | entries u64, or -1 for no mark | the machine's monotonic clock, ns i64
 * </pre>
 */
public final class OldStoreWitness {
  public static final Path HOME =
      Path.of("/dev/shm", "lumen-traces-" + System.getProperty("user.name"));

  /** That release trusted a note for no longer. */
  private static final Duration LIFE = Duration.ofMinutes(5);

  private OldStoreWitness() {}

  /** Gives the note's mark, and deletes it, since it would vouch for a backup of the disk later. */
  public static Optional<RestartWitness.Mark> spend(Path home, Path storeFolder) {
    Path file = home.resolve(Digest.of(storeFolder.toString().getBytes(UTF_8)).toString());
    try {
      ByteBuffer note = ByteBuffer.wrap(Files.readAllBytes(file));
      Folders.makePrivate(home);
      Files.delete(file);
      RestartWitness.Mark mark = new RestartWitness.Mark(note.getLong(), note.getLong());
      boolean fresh = Math.abs(System.nanoTime() - note.getLong()) <= LIFE.toNanos();
      return Optional.of(mark).filter(_ -> fresh && mark.count() >= 0);
    } catch (IOException | BadInputException | BufferUnderflowException absent) {
      return Optional.empty();
    }
  }
}
