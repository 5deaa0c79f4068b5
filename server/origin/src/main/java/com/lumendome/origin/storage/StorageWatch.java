package com.lumendome.origin.storage;

import com.lumendome.host.Causes;
import com.lumendome.origin.publishing.Unpublisher;
import com.lumendome.origin.storage.ShowStorage.Span;
import com.lumendome.state.catalogue.ShowEntry;
import com.lumendome.transport.FailingParts;
import com.lumendome.transport.MachineLoop;
import com.lumendome.transport.http.HttpError;
import java.io.EOFException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Follows an origin's storage, also while nobody asks for a show. A bucket bills a listing at
 * twelve times a read, so it lists one only each minute, and when the catalogue or the {@link
 * LatestPublish} has changed.
 */
public final class StorageWatch implements AutoCloseable {
  private static final Duration PERIOD = Duration.ofSeconds(2);
  private static final long BUCKET_LISTING_PERIOD_US = 60_000_000;
  private static final int WAIT_MS = StoredShows.LISTING_WAIT_MS;

  private static final Duration STARTING_STEP = Duration.ofMillis(50);

  private static final String READING = "the reading of shows";

  private final ShowStorage storage;
  private final StorageThreads threads;
  private final StoredShows stored;
  private final Unpublisher unpublisher;
  private final FailingParts parts;
  private final Thread watcher = Thread.ofVirtual().name("storage-watch").unstarted(this::watch);
  private final AtomicReference<@Nullable String> failedPath = new AtomicReference<>();
  private final CompletableFuture<Boolean> firstScan = new CompletableFuture<>();
  private volatile boolean listed;
  private volatile @Nullable String failure;

  // The watcher's thread only.
  private long listDueUs = MachineLoop.nowUs();
  private String lastNews = "";
  private List<ShowEntry> lastCatalogue = List.of();

  public StorageWatch(
      ShowStorage storage,
      StorageThreads threads,
      StoredShows stored,
      Unpublisher unpublisher,
      FailingParts parts) {
    this.unpublisher = unpublisher;
    this.storage = storage;
    this.threads = threads;
    this.stored = stored;
    this.parts = parts;
  }

  public void start() {
    watcher.start();
  }

  public Optional<String> notYetLooked() {
    return listed || failure != null
        ? Optional.empty()
        : Optional.of("it has not yet listed " + storage.name());
  }

  /** Throws status 503 if the storage has not been listed once, after a wait. */
  public void awaitFirstScan() {
    int waitMs = failure == null ? WAIT_MS : 0;
    if (!firstScan.copy().completeOnTimeout(false, waitMs, TimeUnit.MILLISECONDS).join()) {
      throw new HttpError(
          503, "the shows cannot be listed: " + Objects.requireNonNullElse(failure, "not yet"));
    }
  }

  /** The status names the failure until that file can be read, or is gone. */
  public void readFailed(String path, Exception cause) {
    parts.fails(READING, path + ": " + Causes.describe(cause));
    failedPath.set(path);
  }

  @Override
  public void close() {
    watcher.interrupt();
  }

  private void watch() {
    try {
      while (true) {
        look(MachineLoop.nowUs());
        // Without the catalogue, every show would be read as a new one.
        for (long steps = PERIOD.dividedBy(STARTING_STEP);
            steps > 0 && !stored.isInformed();
            steps--) {
          Thread.sleep(STARTING_STEP);
        }
        if (firstScan.isDone() || failure != null) {
          Thread.sleep(PERIOD);
        }
      }
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }

  private void look(long nowUs) {
    String failed = failedPath.get();
    if (failed != null && answers(failed) && failedPath.compareAndSet(failed, null)) {
      parts.works(READING);
    }
    try {
      if (stored.isInformed()) {
        follow(nowUs);
      } else if (!listed || failure != null) {
        stored.list();
      }
      listed = true;
      failure = null;
      parts.works(storage.name());
    } catch (InterruptedIOException closing) {
      // The sleep that follows ends the thread.
    } catch (IOException | RuntimeException e) {
      parts.failsAndStopsNode(storage.name(), Causes.describe(e));
      failure = Causes.describe(e);
    }
  }

  private void follow(long nowUs) throws IOException {
    boolean news = hasNews();
    List<ShowEntry> catalogue = stored.catalogue().all();
    if (!storage.isBucket() || news || !catalogue.equals(lastCatalogue) || nowUs >= listDueUs) {
      listDueUs = nowUs;
      unpublisher.review(stored.look(_ -> news && !storage.isBucket()));
      listDueUs = nowUs + BUCKET_LISTING_PERIOD_US;
      lastCatalogue = catalogue;
      firstScan.complete(true);
    }
    try {
      stored.commitRequests();
    } catch (HttpError logIsDown) {
      // The status names that by itself.
    }
  }

  /** True also if it cannot be read, since a listing then tells whether the storage fails. */
  private boolean hasNews() {
    try {
      String last = lastNews;
      lastNews = threads.call(LatestPublish.PATH, WAIT_MS, new LatestPublish(storage)::read);
      return !lastNews.equals(last);
    } catch (IOException | RuntimeException e) {
      return true;
    }
  }

  private boolean answers(String path) {
    try {
      return threads.call(
          StoredCopy.idOf(path),
          WAIT_MS,
          () -> {
            storage.read(List.of(new Span(path, 0, 1)), ByteBuffer.allocate(1));
            return true;
          });
    } catch (NoSuchFileException | EOFException gone) {
      listDueUs = MachineLoop.nowUs();
      return true;
    } catch (IOException | RuntimeException e) {
      readFailed(path, e);
      return false;
    }
  }
}
