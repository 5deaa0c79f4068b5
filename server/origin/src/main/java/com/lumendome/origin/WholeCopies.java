package com.lumendome.origin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.node.Causes;
import com.lumendome.node.files.AtomicFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.format.DateTimeParseException;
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

  private static final String NOTES = "whole-shows";

  /** Dates from this release's first start, and says whether one without the check ran before. */
  private static final String UPGRADED = "upgraded";

  /** Ends the name of the note that holds a copy's {@link ShowStorage#identity}. */
  private static final String IDENTITY = ".identity";

  private final ShowStorage storage;
  private final Path notes;

  /** The {@link ShowStorage#arrival} of each. */
  private final Map<String, String> whole = new ConcurrentHashMap<>();

  private final Set<String> beingChecked = ConcurrentHashMap.newKeySet();

  WholeCopies(ShowStorage storage, Path ownFolder) {
    this.storage = storage;
    notes = ownFolder.resolve(NOTES);
  }

  /** For each start, before the origin opens its copy of the log, which shows an earlier run. */
  static void noteAnyUpgrade(Path ownFolder) {
    Path note = ownFolder.resolve(NOTES).resolve(UPGRADED);
    try {
      if (Files.notExists(note)) {
        boolean ranBefore = Files.exists(ownFolder.resolve("control"));
        AtomicFiles.write(note, String.valueOf(ranBefore).getBytes(UTF_8));
      }
    } catch (IOException e) {
      LOG.warn("{} cannot be written: {}", note, Causes.describe(e));
    }
  }

  /**
   * A copy that loses a file after its check stays on sale. So does one that was on sale before the
   * upgrade, or that only seems to have arrived anew, as after a chmod, if it can play.
   */
  boolean check(String folder, int segments, boolean onSale) throws IOException {
    // An upload writes the manifest last.
    if (storage.isBucket()) {
      return true;
    }
    String arrival = storage.arrival(folder);
    if (arrival.equals(whole.get(folder))) {
      return true;
    }
    String identity = storage.identity(folder);
    boolean passedBefore = identity.equals(noted(folder + IDENTITY));
    if (!arrival.equals(noted(folder))) {
      beingChecked.add(folder);
      try {
        boolean passes =
            (onSale && (passedBefore || cameBeforeTheUpgrade(arrival)))
                ? storage.hasEveryBaseLayer(folder, segments)
                : storage.hasEveryFile(folder, segments);
        if (!passes) {
          return false;
        }
        note(folder, arrival);
      } finally {
        beingChecked.remove(folder);
      }
    }
    if (!passedBefore) {
      note(folder + IDENTITY, identity);
    }
    whole.put(folder, arrival);
    return true;
  }

  boolean isBeingChecked(String folder) {
    return beingChecked.contains(folder);
  }

  private boolean cameBeforeTheUpgrade(String arrival) {
    try {
      return Boolean.parseBoolean(noted(UPGRADED))
          && Instant.parse(arrival)
              .isBefore(Files.getLastModifiedTime(notes.resolve(UPGRADED)).toInstant());
    } catch (IOException | DateTimeParseException unknown) {
      return false;
    }
  }

  private String noted(String name) {
    try {
      return Files.readString(notes.resolve(name));
    } catch (IOException none) {
      return "";
    }
  }

  /** Not synced, since a note that is lost or torn costs only another check. */
  private void note(String name, String text) {
    try {
      Files.writeString(Files.createDirectories(notes).resolve(name), text);
    } catch (IOException e) {
      LOG.warn("note {} is lost, so its show will be checked again: {}", name, Causes.describe(e));
    }
  }
}
