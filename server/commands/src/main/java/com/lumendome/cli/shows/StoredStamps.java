package com.lumendome.cli.shows;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.config.StoreSpec;
import com.lumendome.node.keys.Keys;
import com.lumendome.origin.FolderStorage;
import com.lumendome.origin.ShowStorage;
import com.lumendome.origin.UnpublishMarks;
import com.lumendome.store.S3Storage;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Reads copies' stamps from the storage itself, in place of origins that do not answer. An
 * unpublishing must name the copies that it covers; see {@link UnpublishMarks}.
 */
final class StoredStamps {
  private record Copy(String storage, String id, long stamp) {}

  private final ClusterFile cluster;
  private final Duration timeout;
  private final Set<Copy> found = ConcurrentHashMap.newKeySet();

  StoredStamps(ClusterFile cluster, Duration timeout) {
    this.cluster = cluster;
    this.timeout = timeout;
  }

  /** Looks for the copies that this machine can read in time. */
  void read(Set<String> ids) {
    inEachStorage(storage -> ids.forEach(id -> read(storage, id)));
  }

  Set<Long> of(String id) {
    return found.stream()
        .filter(copy -> copy.id.equals(id))
        .map(Copy::stamp)
        .collect(Collectors.toSet());
  }

  /** Marks the unpublishing beside each copy that was read, so that the next there follows it. */
  void mark(long serial) {
    if (!found.isEmpty()) {
      inEachStorage(
          storage ->
              found.stream()
                  .filter(copy -> copy.storage.equals(storage.name()) && copy.stamp < serial)
                  .forEach(copy -> mark(storage, copy.id, serial)));
    }
  }

  private void read(ShowStorage storage, String id) {
    try {
      long stamp = new UnpublishMarks(storage).stampOf(id);
      if (stamp > 0) {
        found.add(new Copy(storage.name(), id, stamp));
      }
    } catch (IOException notOursToRead) {
      // The caller sees that nothing was found.
    }
  }

  private static void mark(ShowStorage storage, String id, long serial) {
    try {
      new UnpublishMarks(storage).leave(Digest.parse(id), serial);
    } catch (IOException notOursToWrite) {
      // A copy that is published there with no node up is then kept off sale, and named.
    }
  }

  private void inEachStorage(Consumer<ShowStorage> work) {
    CompletableFuture.runAsync(() -> visit(work), Thread::startVirtualThread)
        .completeOnTimeout(null, timeout.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  private void visit(Consumer<ShowStorage> work) {
    Optional<StoreSpec.Bucket> bucket = cluster.settings().store().s3();
    if (bucket.isEmpty()) {
      cluster.origins().stream()
          .map(origin -> new FolderStorage(cluster.dataFolder(origin.id())))
          .distinct()
          .forEach(work);
      return;
    }
    try (S3Storage store = S3Storage.quick(bucket.get(), new Keys(cluster.settings().keys()))) {
      work.accept(store);
    } catch (BadInputException noKeyOnThisMachine) {
      // As for a storage that cannot be read.
    }
  }
}
