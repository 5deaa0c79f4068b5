package com.lumendome.origin.storage;

import com.lumendome.host.Causes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The names of the folders that this origin has seen whole, and that have been there since. A
 * catalogue has millions of files, so each name is also an empty file on the origin's own disk, and
 * a start checks none of them again. Any thread may use it.
 */
public final class CheckedFolders {
  private static final Logger LOG = LoggerFactory.getLogger(CheckedFolders.class);

  private static final String NOTES = "whole-shows";

  /** Lies among the notes until the next listing, all of which then counts as checked. */
  private static final String ADOPT = "adopt";

  private final Set<String> names = ConcurrentHashMap.newKeySet();
  private final Path notes;
  private final AtomicBoolean adopts;

  CheckedFolders(Path ownFolder) {
    notes = ownFolder.resolve(NOTES);
    adopts = new AtomicBoolean(Files.exists(notes.resolve(ADOPT)));
    names.addAll(
        StoredCopy.among(
            List.of(Objects.requireNonNullElse(notes.toFile().list(), new String[0]))));
  }

  /**
   * For each start, before the origin opens its copy of the log. Release 0.6.0 kept no notes, and
   * what it sold stays on sale.
   */
  public static void prepare(Path ownFolder) {
    Path notes = ownFolder.resolve(NOTES);
    try {
      boolean ranWithoutNotes =
          Files.notExists(notes) && Files.exists(ownFolder.resolve("control"));
      Files.createDirectories(notes);
      if (ranWithoutNotes) {
        Files.write(notes.resolve(ADOPT), new byte[0]);
      }
    } catch (IOException e) {
      LOG.warn("{} cannot be written: {}", notes, Causes.describe(e));
    }
  }

  boolean contains(String folder) {
    return names.contains(folder);
  }

  /** Not synced, since a note that is lost costs only another check. */
  void add(String folder) {
    try {
      if (names.add(folder)) {
        Files.write(Files.createDirectories(notes).resolve(folder), new byte[0]);
      }
    } catch (IOException e) {
      LOG.warn("show {} will be checked again at the next start: {}", folder, Causes.describe(e));
    }
  }

  void remove(String folder) {
    if (names.remove(folder)) {
      notes.resolve(folder).toFile().delete();
    }
  }

  void keepOnly(Set<String> folders) {
    if (adopts.getAndSet(false)) {
      folders.forEach(this::add);
      notes.resolve(ADOPT).toFile().delete();
    }
    names.stream().filter(folder -> !folders.contains(folder)).forEach(this::remove);
  }
}
