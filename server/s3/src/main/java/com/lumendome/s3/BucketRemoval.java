package com.lumendome.s3;

import com.lumendome.origin.storage.StoredCopy;
import com.lumendome.s3.S3Storage.Stored;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;

/**
 * Deletes one copy of a show from a bucket, old versions too. It may be paused for any time, since
 * the catalogue publishes nothing under this prefix again.
 */
record BucketRemoval(S3Storage store, String folder) {
  /** S3 gives a prefix 3,500 deletes a second. At 25 ms each, these are 2,560. */
  private static final int DELETES_AT_ONCE = 64;

  private interface Listing {
    List<Stored> get() throws IOException;
  }

  /** The manifest goes first, so that nobody lists half a show, and the date that names it last. */
  void run() throws IOException {
    boolean keepsVersions = keepsVersions();
    delete(current(folder + "/manifest"));
    Predicate<Stored> isDate = file -> file.path().equals(folder + "/" + StoredCopy.DATE_FILE);
    for (Predicate<Stored> which : List.<Predicate<Stored>>of(isDate.negate(), _ -> true)) {
      // To name a version takes a right of its own, even where it is the only one, "null".
      if (!keepsVersions) {
        deleteAll(() -> current(folder + "/").stream().filter(which).toList());
      }
      deleteAll(() -> versions(keepsVersions).stream().filter(which).toList());
    }
  }

  private boolean keepsVersions() throws IOException {
    for (String name : store.names(folder)) {
      try {
        if (!name.matches("[0-9]+")) {
          return store.current(folder + "/" + name).isVersion();
        }
      } catch (NoSuchFileException e) {
        // Another origin was first.
      }
    }
    return false;
  }

  private List<Stored> current(String pathStart) throws IOException {
    return store.tags(pathStart).keySet().stream().map(path -> new Stored(path, null)).toList();
  }

  /** A store that keeps no versions need not be able to list them. */
  private List<Stored> versions(boolean keepsVersions) throws IOException {
    try {
      return store.versions(folder + "/");
    } catch (IOException e) {
      if (!S3Storage.isRefusal(e)) {
        throw e;
      }
      if (keepsVersions) {
        throw S3Storage.forVersions(e);
      }
      return List.of();
    }
  }

  /** Each round takes a random quarter of what is left, so origins seldom take the same files. */
  private void deleteAll(Listing listing) throws IOException {
    for (boolean last = false; !last; ) {
      List<Stored> left = new ArrayList<>(listing.get());
      Collections.shuffle(left);
      last = left.size() <= S3Storage.PAGE;
      delete(last ? left : left.subList(0, left.size() / 4));
    }
  }

  private void delete(List<Stored> files) throws IOException {
    SideBySide.map(
        files,
        DELETES_AT_ONCE,
        file -> {
          store.delete(file);
          return file;
        });
  }
}
