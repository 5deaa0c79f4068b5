package com.lumendome.traces.operator;

import com.lumendome.media.Digest;
import com.lumendome.node.Causes;
import com.lumendome.node.files.AtomicFiles;
import com.lumendome.traces.Deletes;
import com.lumendome.traces.ShowHistory;
import com.lumendome.traces.wire.Entry;
import com.lumendome.traces.wire.ShowDelete;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The deletes that this machine has made or seen, kept with the operator's keys. It outlasts the
 * loss of every store, so a restore knows of deletes that came after its backup.
 *
 * <p>Each addition is a file of entries, named by its SHA-256. So commands that run at once need no
 * lock, and damage shows.
 */
record DeleteLog(Path folder) {
  /** Leaves nearly five million later deletes of one show. */
  private static final int MAX_FIRST_GENERATION = 5_000_000;

  private static final Logger LOG = LoggerFactory.getLogger(DeleteLog.class);

  /**
   * What of a store's tombstones may go to other stores: viewers' deletes, and records of shows'.
   */
  static Set<Entry> portable(Deletes deletes) {
    Set<Entry> kept = new HashSet<>();
    for (Entry.Tombstone tombstone : deletes.all()) {
      ShowDelete.in(tombstone).ifPresent(delete -> kept.add(delete.record()));
      if (isPortable(tombstone)) {
        kept.add(tombstone);
      }
    }
    return kept;
  }

  static boolean isPortable(Entry entry) {
    return entry instanceof Entry.Tombstone
        && (!Deletes.holdsNotes(entry.show()) || ShowDelete.recordedIn(entry).isPresent());
  }

  /** The deletes that succeeded. */
  Set<Entry> finished() throws IOException {
    Set<Entry> all = read();
    all.removeIf(entry -> !isPortable(entry));
    return all;
  }

  /** The {@link ShowHistory} of the deletes that succeeded. */
  Set<Entry.Tombstone> showHistory() throws IOException {
    return ShowHistory.in(
        read().stream()
            .filter(entry -> entry.show().equals(ShowDelete.RECORDS))
            .map(entry -> new Entry.Tombstone(entry.show(), entry.viewer()))
            .toList());
  }

  /**
   * Picks the generation of a show's delete: above the stores', and above every attempt from here,
   * which one store may hold. The first is drawn at random, since stores that were rebuilt from
   * nothing must not repeat a number that a backup knows.
   */
  ShowDelete begin(Digest show, int storesGeneration) {
    int highest =
        readOrWarn().stream()
            .flatMap(entry -> ShowDelete.in(entry).or(() -> ShowDelete.recordedIn(entry)).stream())
            .filter(earlier -> earlier.show().equals(show))
            .mapToInt(ShowDelete::generation)
            .reduce(storesGeneration, Math::max);
    int step = highest == 0 ? new SecureRandom().nextInt(1, MAX_FIRST_GENERATION) : 1;
    ShowDelete delete = new ShowDelete(show, highest + step);
    addOrWarn(List.of(delete.tombstone()));
    return delete;
  }

  /** For deletes that are safe elsewhere, as in a backup. */
  void addOrWarn(Collection<? extends Entry> tombstones) {
    try {
      add(tombstones);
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

  private Set<Entry> readOrWarn() {
    try {
      return read();
    } catch (IOException e) {
      LOG.warn("{}", Causes.describe(e));
      return Set.of();
    }
  }

  private Set<Entry> read() throws IOException {
    Set<Entry> all = new HashSet<>();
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
        all.addAll(Entry.readAll(bytes));
      }
    }
    return all;
  }
}
