package com.lumendome.origin.storage;

import com.lumendome.host.Causes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The names of the folders that this origin has seen whole, and that have been there since. A
 * catalogue has millions of files, so each name is also a file on the origin's own disk, and a
 * start checks none of them again unless its stamp has changed. Any thread may use it.
 */
public final class CheckedFolders {
  private static final Logger LOG = LoggerFactory.getLogger(CheckedFolders.class);

  private static final String NOTES = "whole-shows";

  /** Lies among the notes until the next listing, all of which then counts as checked. */
  private static final String ADOPT = "adopt";

  /** Begins a note that holds a stamp. Those of earlier releases hold something else. */
  private static final String STAMPED = "stamp ";

  /** Each folder's note. */
  private final Map<String, String> names = new ConcurrentHashMap<>();

  private final Path notes;
  private final AtomicBoolean adopts;

  CheckedFolders(Path ownFolder) {
    notes = ownFolder.resolve(NOTES);
    adopts = new AtomicBoolean(Files.exists(notes.resolve(ADOPT)));
    StoredCopy.among(List.of(Objects.requireNonNullElse(notes.toFile().list(), new String[0])))
        .forEach(folder -> names.put(folder, read(folder)));
  }

  private String read(String folder) {
    try {
      return Files.readString(notes.resolve(folder));
    } catch (IOException checkItAgain) {
      return STAMPED;
    }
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
    return names.containsKey(folder);
  }

  /** A note without a stamp takes this one, or an upgrade would check a whole catalogue. */
  boolean hasStamp(String folder, String stamp) {
    if (!names.getOrDefault(folder, STAMPED).startsWith(STAMPED)) {
      add(folder, stamp);
    }
    return (STAMPED + stamp).equals(names.get(folder));
  }

  void add(String folder, String stamp) {
    write(folder, STAMPED + stamp);
  }

  /** Takes a folder on trust. */
  void adopt(String folder) {
    if (!contains(folder)) {
      write(folder, "");
    }
  }

  /** Not synced, since a note that is lost costs only another check. */
  private void write(String folder, String note) {
    try {
      if (!note.equals(names.put(folder, note))) {
        Files.writeString(Files.createDirectories(notes).resolve(folder), note);
      }
    } catch (IOException e) {
      LOG.warn("show {} will be checked again at the next start: {}", folder, Causes.describe(e));
    }
  }

  void remove(String folder) {
    if (names.remove(folder) != null) {
      notes.resolve(folder).toFile().delete();
    }
  }

  void keepOnly(Set<String> folders) {
    if (adopts.getAndSet(false)) {
      folders.forEach(this::adopt);
      notes.resolve(ADOPT).toFile().delete();
    }
    names.keySet().stream().filter(folder -> !folders.contains(folder)).forEach(this::remove);
  }
}
