package com.lumendome.origin.storage;

import com.lumendome.state.catalogue.ShowEntry;
import com.lumendome.transport.http.HttpError;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Goes through the files of the shows on sale, without end. A file that is cut short in place
 * changes no stamp, and no site may ask for it until the show has been sold many times. No show
 * plays without its base layers, so a second, quick walk looks only at those.
 */
public final class FolderPatrol implements AutoCloseable {
  /** About 220 files a second, which takes under four minutes for a two-hour show. */
  static final int SEGMENTS_A_STEP = 32;

  private static final int BASES_A_STEP = 256;

  private static final Duration STEP = Duration.ofSeconds(1);

  /** The quick walk rests so many times as long as it reads, and so suits any disk. */
  private static final int REST = 9;

  private interface Round {
    void walk(ShowEntry show) throws IOException, InterruptedException;
  }

  private final StoredShows stored;
  private final StorageThreads threads;
  private final List<Thread> walkers =
      List.of(
          Thread.ofVirtual().name("folder-patrol").unstarted(() -> repeat(this::walkAll)),
          Thread.ofVirtual().name("base-patrol").unstarted(() -> repeat(this::walkBasesInTurn)));

  public FolderPatrol(StoredShows stored, StorageThreads threads) {
    this.stored = stored;
    this.threads = threads;
  }

  public void start() {
    walkers.forEach(Thread::start);
  }

  @Override
  public void close() {
    walkers.forEach(Thread::interrupt);
  }

  private void repeat(Round round) {
    try {
      while (true) {
        Thread.sleep(STEP);
        for (ShowEntry show : stored.catalogue().all()) {
          attempt(round, show);
        }
      }
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }

  private static void attempt(Round round, ShowEntry show) throws InterruptedException {
    try {
      round.walk(show);
    } catch (IOException | HttpError storageFails) {
      // A read that fails shows no gap. The next round tries again.
    }
  }

  private void walkAll(ShowEntry show) throws IOException, InterruptedException {
    String folder = stored.folderOf(show);
    for (int next = 0; goesOn(show, folder, next); next += SEGMENTS_A_STEP) {
      int from = next;
      Thread.sleep(STEP);
      threads.call(
          show.id(),
          StoredShows.LISTING_WAIT_MS,
          () -> {
            stored.checks().inspect(folder, from, SEGMENTS_A_STEP);
            return from;
          });
    }
  }

  /** Every other turn is for a show that is being sold, however large the catalogue. */
  private void walkBasesInTurn(ShowEntry show) throws IOException, InterruptedException {
    Optional<String> sold = stored.checks().takeSold();
    if (sold.isPresent() && !sold.get().equals(show.id())) {
      attempt(this::walkBases, stored.catalogue().listing(sold.get()));
    }
    walkBases(show);
  }

  private void walkBases(ShowEntry show) throws IOException, InterruptedException {
    String folder = stored.folderOf(show);
    for (int next = 0; goesOn(show, folder, next); next += BASES_A_STEP) {
      int from = next;
      long beganNs = System.nanoTime();
      threads.call(
          show.id(),
          StoredShows.LISTING_WAIT_MS,
          () -> {
            stored
                .checks()
                .inspectBases(folder, from, Math.min(BASES_A_STEP, show.seconds() - from));
            return from;
          });
      Thread.sleep(Duration.ofNanos(REST * (System.nanoTime() - beganNs)));
    }
  }

  private boolean goesOn(ShowEntry show, String folder, int segment) {
    return segment < show.seconds() && show.sellable() && stored.isPlayable(folder);
  }
}
