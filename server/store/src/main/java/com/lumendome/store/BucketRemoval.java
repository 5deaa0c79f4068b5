package com.lumendome.store;

import com.lumendome.media.Digest;
import com.lumendome.origin.UnpublishMarks;
import com.lumendome.store.S3Storage.Stored;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/**
 * Deletes a show from a bucket, old versions too, while somebody may begin to publish it again.
 *
 * <p>A bucket has no locks. A remover raises a flag, and then reads the stamp before each batch. A
 * publisher writes its stamp, and then waits until no flag is up. So one of them sees the other.
 */
final class BucketRemoval {
  /** At 100 ms each, a two-hour show goes in 80 s. */
  private static final int DELETES_AT_ONCE = 64;

  private static final int BATCH = 4 * DELETES_AT_ONCE;

  private final S3Storage store;
  private final RemovalFlags flags;
  private final Digest show;
  private final long serial;
  private final String origin;

  private Optional<Stored> flag = Optional.empty();
  private boolean holdsSpare;

  /** Whether a delete got no answer, so that the store may yet carry it out. */
  private boolean inDoubt;

  BucketRemoval(S3Storage store, RemovalFlags flags, Digest show, long serial, String origin) {
    this.store = store;
    this.flags = flags;
    this.show = show;
    this.serial = serial;
    this.origin = origin;
  }

  void run() throws IOException {
    // So a key that may write and not delete leaves one flag, and not one for each attempt.
    flags.lowerDue(show);
    // An origin comes here for every unpublished show as it starts, and a stop would leave the
    // flag.
    if (store.names(show.toString()).isEmpty() && versions(false).isEmpty()) {
      return;
    }
    flag = flags.raise(show, origin);
    try (Closeable _ = this::lowerFlag) {
      boolean keepsVersions = flag.filter(Stored::isVersion).isPresent();
      // The manifest first, so that no origin lists half a show.
      if (!delete(current(show + "/manifest"))) {
        return;
      }
      // To name a version takes a right of its own, even where it is the only one, "null".
      if ((keepsVersions || delete(current(show + "/"))) && delete(versions(keepsVersions))) {
        delete(current(show + "/"));
      }
    }
  }

  private void lowerFlag() throws IOException {
    Duration wait = inDoubt ? RemovalFlags.REQUEST_LIFE : Duration.ZERO;
    flag.ifPresent(up -> flags.release(up, wait));
    if (holdsSpare) {
      flags.spare().release(wait);
      flags.spare().tidy(origin);
    }
    flags.lowerDue(show);
  }

  private List<Stored> current(String pathStart) throws IOException {
    return store.files(pathStart).stream().map(path -> new Stored(path, null)).toList();
  }

  /** A store that keeps no versions need not be able to list them. */
  private List<Stored> versions(boolean keepsVersions) throws IOException {
    try {
      return store.versions(show + "/");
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

  /**
   * False if it stopped for a new copy. The stamp goes last, since a part of a show that has none
   * is taken for a copy that is still arriving.
   */
  private boolean delete(List<Stored> files) throws IOException {
    Map<Boolean, List<Stored>> isStamp =
        files.stream()
            .collect(
                Collectors.partitioningBy(file -> file.path().endsWith(UnpublishMarks.STAMP_FILE)));
    return deleteInBatches(isStamp.getOrDefault(false, List.of()))
        && deleteInBatches(isStamp.getOrDefault(true, List.of()));
  }

  private boolean deleteInBatches(List<Stored> files) throws IOException {
    for (List<Stored> batch : files.stream().gather(Gatherers.windowFixed(BATCH)).toList()) {
      if (flag.isEmpty() && !holdsSpare) {
        raiseSpare();
      }
      if (new UnpublishMarks(store).stampOf(show.toString()) >= serial) {
        return false;
      }
      // All of a batch is waited for, so that no delete is under way once the flag is down.
      List<IOException> failures =
          batch.stream()
              .gather(Gatherers.mapConcurrent(DELETES_AT_ONCE, this::tryToDelete))
              .flatMap(Optional::stream)
              .toList();
      if (!failures.isEmpty()) {
        inDoubt = failures.stream().anyMatch(S3Storage::wentUnanswered);
        throw failures.getFirst();
      }
    }
    return true;
  }

  private void raiseSpare() throws IOException {
    holdsSpare = flags.spare().raise(origin);
    if (!holdsSpare) {
      throw new IOException(
          ("%s takes no file, and %s has no spare flag in it to hold publishers off while it"
                  + " deletes. Make room for an empty file, or let the key write")
              .formatted(store.name(), origin));
    }
  }

  private Optional<IOException> tryToDelete(Stored file) {
    try {
      store.erase(file);
      return Optional.empty();
    } catch (IOException e) {
      return Optional.of(e);
    }
  }
}
