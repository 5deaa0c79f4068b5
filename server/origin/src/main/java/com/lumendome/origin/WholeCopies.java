package com.lumendome.origin;

import com.lumendome.node.Causes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The copies in which this origin has seen every file. A large catalogue has millions, so it notes
 * each copy on its own disk, and checks again only one that was put there anew. Any thread may use
 * it.
 */
final class WholeCopies {
  private static final Logger LOG = LoggerFactory.getLogger(WholeCopies.class);

  private final ShowStorage storage;
  private final Path notes;

  /** The {@link ShowStorage#arrival} of each. */
  private final Map<String, String> whole = new ConcurrentHashMap<>();

  private final Set<String> beingChecked = ConcurrentHashMap.newKeySet();

  WholeCopies(ShowStorage storage, Path notes) {
    this.storage = storage;
    this.notes = notes;
  }

  boolean check(String folder, int segments) throws IOException {
    // An upload writes the manifest last.
    if (storage.isBucket()) {
      return true;
    }
    String arrival = storage.arrival(folder);
    if (arrival.equals(whole.get(folder))) {
      return true;
    }
    if (!arrival.equals(noted(folder))) {
      beingChecked.add(folder);
      try {
        if (!storage.hasEveryFile(folder, segments)) {
          return false;
        }
        note(folder, arrival);
      } finally {
        beingChecked.remove(folder);
      }
    }
    whole.put(folder, arrival);
    return true;
  }

  boolean isBeingChecked(String folder) {
    return beingChecked.contains(folder);
  }

  private String noted(String folder) {
    try {
      return Files.readString(notes.resolve(folder));
    } catch (IOException none) {
      return "";
    }
  }

  /** Not synced, since a note that is lost or torn costs only another check. */
  private void note(String folder, String arrival) {
    try {
      Files.writeString(Files.createDirectories(notes).resolve(folder), arrival);
    } catch (IOException e) {
      LOG.warn("show {} will be checked again at the next start: {}", folder, Causes.describe(e));
    }
  }
}
