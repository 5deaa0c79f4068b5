package com.lumendome.store;

import com.lumendome.media.Digest;
import com.lumendome.origin.UnpublishMarks;
import com.lumendome.store.S3Storage.Stored;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * The files by which an origin says that it may yet delete a show's files. Only that origin takes
 * one away, since nobody else can tell that it has stopped: it may be paused, or cut off.
 */
final class RemovalFlags {
  /** S3 refuses a request whose signature is older. */
  static final Duration REQUEST_LIFE = Duration.ofMinutes(15);

  private static final String REMOVING = ".removing-";
  static final String BY = "-by-";

  private final S3Storage store;
  private final LongSupplier clockNs;

  /** Tells this run's flags from those of the origin's earlier runs. */
  private final String run = UUID.randomUUID().toString();

  /** Flags that no removal holds any more, and when each may go. */
  private final Map<Stored, Long> dueNs = new ConcurrentHashMap<>();

  private final SpareFlag spare;
  private volatile boolean sweptEarlierRuns;

  RemovalFlags(S3Storage store, LongSupplier clockNs) {
    this.clockNs = clockNs;
    this.store = store;
    spare = new SpareFlag(store, clockNs);
  }

  SpareFlag spare() {
    return spare;
  }

  /** The paths of the show's flags, whoever raised them. */
  Set<String> of(Digest show) throws IOException {
    Set<String> flags = new TreeSet<>(store.files(start(show)));
    flags.addAll(SpareFlag.raised(store));
    return flags;
  }

  /** Those of version 0.4.0 name nobody. */
  static String owner(String flag) {
    return flag.contains(BY) ? flag.substring(flag.indexOf(BY) + BY.length()) : "an origin";
  }

  /** Empty if the bucket is full. It must still be emptied, under the {@link #spare}. */
  Optional<Stored> raise(Digest show, String origin) throws IOException {
    String path = start(show) + run + "." + UUID.randomUUID() + BY + origin;
    try {
      return Optional.of(store.put(path, new byte[0]));
    } catch (IOException e) {
      if (S3Storage.isRefusal(e) || S3Storage.status(e) == 507) {
        return Optional.empty();
      }
      // It may have been written all the same.
      release(new Stored(path, null), Duration.ZERO);
      throw e;
    }
  }

  /** Has {@link #lowerDue} take the flag away once that time has passed. */
  void release(Stored flag, Duration after) {
    dueNs.put(flag, clockNs.getAsLong() + after.toNanos());
  }

  void lowerDue(Digest show) throws IOException {
    lowerDue(start(show));
  }

  /**
   * Lowers all that are due. Deletes of the origin's last run may still be on their way, so its
   * flags wait as long.
   */
  void tidy(String origin) throws IOException {
    if (!sweptEarlierRuns) {
      store.files(UnpublishMarks.FOLDER + "/").stream()
          .filter(path -> path.contains(REMOVING) && path.contains(BY))
          .filter(path -> owner(path).equals(origin) && !path.contains(run))
          .forEach(path -> release(new Stored(path, null), REQUEST_LIFE));
      sweptEarlierRuns = true;
    }
    lowerDue("");
    spare.tidy(origin);
  }

  private void lowerDue(String pathStart) throws IOException {
    for (Map.Entry<Stored, Long> flag : Map.copyOf(dueNs).entrySet()) {
      if (flag.getKey().path().startsWith(pathStart)
          && clockNs.getAsLong() - flag.getValue() >= 0) {
        store.erase(flag.getKey());
        dueNs.remove(flag.getKey());
      }
    }
  }

  private static String start(Digest show) {
    return UnpublishMarks.FOLDER + "/" + show + REMOVING;
  }
}
