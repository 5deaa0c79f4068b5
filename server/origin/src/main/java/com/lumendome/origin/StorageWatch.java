package com.lumendome.origin;

import com.lumendome.node.Causes;
import com.lumendome.node.FailingParts;
import com.lumendome.node.MachineLoop;
import com.lumendome.origin.ShowStorage.Span;
import java.io.EOFException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether an origin's storage works, also while nobody asks for a show. A bucket bills a
 * listing at twelve times a read, so between listings it reads one byte.
 */
final class StorageWatch implements AutoCloseable {
  private static final Duration PERIOD = Duration.ofSeconds(2);
  private static final long PROBE_PERIOD_US = 5_000_000;

  private static final int WAIT_MS = ShowList.LISTING_WAIT_MS;

  private static final String READING = "the reading of shows";

  private static final String FOLLOWING = "the following up of unpublished shows";

  private final ShowStorage storage;
  private final StorageThreads threads;
  private final ShowList shows;
  private final Unpublisher unpublisher;
  private final FailingParts parts;
  private final Thread watcher = Thread.ofVirtual().name("storage-watch").unstarted(this::watch);
  private final AtomicReference<@Nullable String> failedPath = new AtomicReference<>();
  private final CompletableFuture<Void> firstLook = new CompletableFuture<>();

  // The watcher's thread only.
  private long listDueUs = MachineLoop.nowUs();
  private long probeDueUs;

  StorageWatch(
      ShowStorage storage,
      StorageThreads threads,
      ShowList shows,
      Unpublisher unpublisher,
      FailingParts parts) {
    this.unpublisher = unpublisher;
    this.storage = storage;
    this.threads = threads;
    this.shows = shows;
    this.parts = parts;
  }

  void start() {
    watcher.start();
  }

  Optional<String> notYetLooked() {
    return firstLook.isDone()
        ? Optional.empty()
        : Optional.of("it has not yet listed " + storage.name());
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
      while (true) {
        look(MachineLoop.nowUs());
        firstLook.complete(null);
        followUp();
        Thread.sleep(PERIOD);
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
    if (nowUs < listDueUs && nowUs >= probeDueUs) {
      probeDueUs = nowUs + PROBE_PERIOD_US;
      if (!shows.any().map(show -> answers(show + "/manifest")).orElse(true)) {
        listDueUs = nowUs;
      }
    }
    if (nowUs >= listDueUs) {
      try {
        shows.refresh(WAIT_MS);
        parts.works(storage.name());
        listDueUs = nowUs + storage.listingPeriod().toNanos() / 1_000;
      } catch (InterruptedIOException closing) {
        // The sleep that follows ends the thread.
      } catch (IOException | RuntimeException e) {
        parts.failsAndStopsNode(storage.name(), Causes.describe(e));
      }
    }
  }

  private void followUp() {
    try {
      threads.call(
          UnpublishMarks.FOLDER,
          WAIT_MS,
          () -> {
            unpublisher.tidy();
            if (storage.listingPeriod().compareTo(PERIOD) > 0) {
              unpublisher.followNews();
            }
            return true;
          });
      parts.works(FOLLOWING);
    } catch (InterruptedIOException closing) {
      // The sleep that follows ends the thread.
    } catch (IOException | RuntimeException e) {
      parts.fails(FOLLOWING, Causes.describe(e));
    }
  }

  private boolean answers(String path) {
    try {
      return threads.call(
          path.substring(0, path.indexOf('/')),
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
