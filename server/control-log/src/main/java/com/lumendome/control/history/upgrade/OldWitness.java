package com.lumendome.control.history.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.host.Json;
import com.lumendome.host.files.Boot;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The note in shared memory by which a registrar of release 0.6.1 was sure of its log. */
public final class OldWitness {
  private record Synced(String era, long bytes) {}

  private OldWitness() {}

  /**
   * Whether the note vouches for a log of this length that was last sealed in this era. It is
   * deleted, since it would vouch for a backup of that log later.
   */
  public static boolean spend(Path logFolder, String era, long bytes) {
    String folder = logFolder.toAbsolutePath().normalize().toString();
    Path file = Path.of("/dev/shm", "lumen-control-" + Digest.of(folder.getBytes(UTF_8)));
    try {
      Synced last = Json.read(Files.readAllBytes(file), Synced.class);
      Files.delete(file);
      return era.startsWith(Boot.id()) && era.equals(last.era) && bytes >= last.bytes;
    } catch (IOException | BadInputException absent) {
      return false;
    }
  }
}
