package com.lumendome.origin.storage;

import com.lumendome.state.catalogue.ShowEntry;
import com.lumendome.transport.http.HttpError;
import java.io.IOException;
import java.time.Duration;

/**
 * Goes through the files of the shows on sale, slowly and without end. A file that is cut short in
 * place changes no stamp, and no site may ask for it until the show has been sold many times.
 */
public final class FolderPatrol implements AutoCloseable {
  /** About 220 files a second, which takes under four minutes for a two-hour show. */
  static final int SEGMENTS_A_STEP = 32;

  private static final Duration STEP = Duration.ofSeconds(1);

  private final StoredShows stored;
  private final StorageThreads threads;
  private final Thread walker = Thread.ofVirtual().name("folder-patrol").unstarted(this::walk);

  public FolderPatrol(StoredShows stored, StorageThreads threads) {
    this.stored = stored;
    this.threads = threads;
  }

  public void start() {
    walker.start();
  }

  @Override
  public void close() {
    walker.interrupt();
  }

  private void walk() {
    try {
      while (true) {
        Thread.sleep(STEP);
        for (ShowEntry show : stored.catalogue().all()) {
          walk(show);
        }
      }
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }

  private void walk(ShowEntry show) throws InterruptedException {
    String folder = stored.folderOf(show);
    try {
      for (int next = 0;
          next < show.seconds() && show.sellable() && stored.isPlayable(folder);
          next += SEGMENTS_A_STEP) {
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
    } catch (IOException | HttpError storageFails) {
      // A read that fails shows no gap. The next round tries again.
    }
  }
}
