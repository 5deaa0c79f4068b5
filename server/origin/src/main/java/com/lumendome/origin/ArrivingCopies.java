package com.lumendome.origin;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.media.Grid;
import com.lumendome.media.Manifest;
import com.lumendome.node.MachineLoop;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Judges copies of unpublished shows that somebody may still be copying in, file by file and in any
 * order. Until its stamp has come, nobody can tell a new copy from a restored one.
 */
final class ArrivingCopies {
  /** A copy of version 0.3 may have no stamp at all. In any other, it follows the rest at once. */
  private static final long STAMP_WAIT_US = 30_000_000;

  private final ShowStorage storage;
  private final Map<Digest, Long> wholeSinceUs = new ConcurrentHashMap<>();

  /** The last file that each lacked. To look for it is far quicker than to list them all. */
  private final Map<Digest, String> lacking = new ConcurrentHashMap<>();

  ArrivingCopies(ShowStorage storage) {
    this.storage = storage;
  }

  /** Whether some files are there, and the stamp is yet to come. */
  boolean awaitsStamp(Digest show) throws IOException {
    // Before the stamp is read, so that files which came after it are not judged without it.
    Set<String> files = storage.filesOf(show);
    if (files.isEmpty() || new UnpublishMarks(storage).findStamp(show.toString()).isPresent()) {
      wholeSinceUs.remove(show);
      return false;
    }
    if (!isWhole(show, files)) {
      wholeSinceUs.remove(show);
      return true;
    }
    long nowUs = MachineLoop.nowUs();
    return nowUs - wholeSinceUs.computeIfAbsent(show, _ -> nowUs) < STAMP_WAIT_US;
  }

  /** Whether every file is there. Sites check what is in them. */
  boolean isWhole(Digest show) throws IOException {
    return !stillLacksAFile(show) && isWhole(show, storage.filesOf(show));
  }

  private boolean stillLacksAFile(Digest show) throws IOException {
    String file = lacking.get(show);
    if (file != null) {
      try {
        storage.open(file, "").bytes().close();
        lacking.remove(show, file);
      } catch (NoSuchFileException missing) {
        return true;
      }
    }
    return false;
  }

  private boolean isWhole(Digest show, Set<String> files) throws IOException {
    if (!files.containsAll(List.of(show + "/manifest", show + "/catalog", show + "/published"))) {
      return false;
    }
    try {
      Optional<String> missing =
          IntStream.range(
                  0, Manifest.decode(ByteBuffer.wrap(storage.read(show + "/manifest"))).segments())
              .mapToObj(segment -> show + "/" + segment + "/")
              .flatMap(
                  folder ->
                      Stream.concat(
                          Stream.of(folder + "index"),
                          IntStream.range(0, Grid.LEVELS)
                              .mapToObj(level -> folder + level + ".pack")))
              .filter(file -> !files.contains(file))
              .reduce((_, later) -> later);
      missing.ifPresent(file -> lacking.put(show, file));
      return missing.isEmpty();
    } catch (NoSuchFileException | BadInputException halfWritten) {
      return false;
    }
  }
}
