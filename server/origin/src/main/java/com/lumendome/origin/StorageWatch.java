package com.lumendome.origin;

import com.lumendome.node.Causes;
import com.lumendome.node.FailingParts;
import com.lumendome.node.MachineLoop;
import com.lumendome.node.http.HttpError;
import com.lumendome.origin.ShowStorage.Span;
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
 * twelve times a read, so between listings it reads only the {@link UnpublishMarks#news}.
 */
final class StorageWatch implements AutoCloseable {
  private static final Duration PERIOD = Duration.ofSeconds(2);
  private static final long BUCKET_LISTING_PERIOD_US = 60_000_000;
  private static final int WAIT_MS = StoredShows.LISTING_WAIT_MS;

  private static final Duration STARTING_STEP = Duration.ofMillis(50);
  private static final int STARTING_STEPS = 60;

  private static final String READING = "the reading of shows";

  private final ShowStorage storage;
  private final StorageThreads threads;
  private final StoredShows stored;
  private final Unpublisher unpublisher;
  private final FailingParts parts;
  private final Thread watcher = Thread.ofVirtual().name("storage-watch").unstarted(this::watch);
  private final AtomicReference<@Nullable String> failedPath = new AtomicReference<>();
  private final CompletableFuture<Boolean> firstScan = new CompletableFuture<>();
  private volatile @Nullable String failure;

  // The watcher's thread only.
  private long listDueUs = MachineLoop.nowUs();
  private String lastNews = "";

  StorageWatch(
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

  void start() {
    watcher.start();
  }

  Optional<String> notYetLooked() {
    return firstScan.isDone() || failure != null
        ? Optional.empty()
        : Optional.of("it has not yet listed " + storage.name());
  }

  /** Throws status 503 if the storage has not been listed once, after a wait. */
  void awaitFirstScan() {
    int waitMs = failure == null ? WAIT_MS : 0;
    if (!firstScan.copy().completeOnTimeout(false, waitMs, TimeUnit.MILLISECONDS).join()) {
      throw new HttpError(
          503, "the shows cannot be listed: " + Objects.requireNonNullElse(failure, "not yet"));
    }
  }

  /** The status names the failure until that file can be read, or is gone. */
  void readFailed(String path, Exception cause) {
    parts.fails(READING, path + ": " + Causes.describe(cause));
    failedPath.set(path);
  }

  @Override
  public void close() {
    watcher.interrupt();
  }

  private void watch() {
    try {
      // Without the catalogue, every show in a bucket would be read as a new one.
      for (int waited = 0;
          storage.isBucket() && waited < STARTING_STEPS && !stored.isInformed();
          waited++) {
        Thread.sleep(STARTING_STEP);
      }
      while (true) {
        look(MachineLoop.nowUs());
        Thread.sleep(stored.isInformed() ? PERIOD : PERIOD.dividedBy(4));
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
      if (!storage.isBucket() || hasNews() || nowUs >= listDueUs) {
        listDueUs = nowUs;
        List<String> names = stored.scan(() -> firstScan.complete(true));
        failure = null;
        parts.works(storage.name());
        if (followUp(names)) {
          listDueUs = nowUs + BUCKET_LISTING_PERIOD_US;
        }
      } else {
        followUp(List.of());
      }
    } catch (InterruptedIOException closing) {
      // The sleep that follows ends the thread.
    } catch (IOException | RuntimeException e) {
      parts.failsAndStopsNode(storage.name(), Causes.describe(e));
      failure = Causes.describe(e);
    }
  }

  /** False if that must wait for the control log, whose absence the status names by itself. */
  private boolean followUp(List<String> names) throws IOException {
    if (!stored.isInformed()) {
      return false;
    }
    unpublisher.followCatalogue();
    unpublisher.review(names);
    try {
      stored.offer();
      return true;
    } catch (HttpError logIsDown) {
      return false;
    }
  }

  /** True also if it cannot be read, since a listing then tells whether the bucket fails. */
  private boolean hasNews() {
    UnpublishMarks marks = new UnpublishMarks(storage);
    try {
      String news = threads.call(UnpublishMarks.FOLDER, WAIT_MS, marks::news);
      if (news.equals(lastNews)) {
        return false;
      }
      lastNews = news;
      stored.forgetReadings();
      return true;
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
