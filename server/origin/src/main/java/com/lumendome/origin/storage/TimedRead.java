package com.lumendome.origin.storage;

import com.lumendome.origin.storage.StorageThreads.Work;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;

/** A publisher's read of a show that is not its own, and whose disk may hang. */
public final class TimedRead {
  public static final int AT_ONCE = 32;

  /** For a read that the publish can do without. */
  public static final Duration BRIEF = Duration.ofSeconds(5);

  private TimedRead() {}

  /** A read that is late is left running, since to interrupt it waits for the disk too. */
  public static <T> T within(Duration wait, Work<T> read) throws IOException {
    FutureTask<T> task = new FutureTask<>(read::call);
    Thread.ofPlatform().name("timed-read").daemon().start(task);
    try {
      return StorageThreads.result(task, wait.toMillis());
    } catch (TimeoutException e) {
      throw new IOException("the storage did not answer in " + wait.toSeconds() + " s", e);
    }
  }
}
