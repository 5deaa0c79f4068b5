package com.lumendome.store;

import com.lumendome.media.Digest;
import com.lumendome.origin.UnpublishMarks;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Set;

/** A publisher's side of a {@link BucketRemoval}. */
record BucketClaim(S3Storage store, Digest show) {
  /** An origin that runs, and can reach the bucket, ends its batch well within this. */
  static final Duration PATIENCE = Duration.ofSeconds(45);

  private static final Duration POLL = Duration.ofMillis(250);

  /** Stamps a new copy. Once this returns, no earlier unpublishing touches the show's files. */
  void make(long stamp, Duration patience) throws IOException {
    UnpublishMarks marks = new UnpublishMarks(store);
    long deadlineNs = System.nanoTime() + patience.toNanos();
    while (true) {
      marks.stamp(show.toString(), stamp);
      Set<String> flags = new RemovalFlags(store, System::nanoTime).of(show);
      // A remover that has just finished may have taken the stamp with it.
      if (flags.isEmpty() && marks.stampOf(show.toString()) >= stamp) {
        return;
      }
      if (!flags.isEmpty() && System.nanoTime() - deadlineNs > 0) {
        String flag = flags.iterator().next();
        throw new IOException(
            ("%s may still be deleting this show's earlier copy, and would damage a new one. It"
                    + " must run and reach the bucket, and waits %d minutes after a delete that got"
                    + " no answer, or after a restart. If it has stopped for good, delete %s from %s")
                .formatted(
                    RemovalFlags.owner(flag),
                    RemovalFlags.REQUEST_LIFE.toMinutes(),
                    flag,
                    store.name()));
      }
      try {
        Thread.sleep(POLL);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("publishing was interrupted");
      }
    }
  }
}
