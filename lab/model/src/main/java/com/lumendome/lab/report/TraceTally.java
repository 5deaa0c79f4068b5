package com.lumendome.lab.report;

import com.lumendome.media.Decimals;
import org.jspecify.annotations.Nullable;

/** How much of their head traces viewers had saved when they left. */
public final class TraceTally {
  private long chunks;
  private long saved;

  /**
   * The figures of a run.
   *
   * @param chunks those that players recorded
   */
  public record Figures(long chunks, double savedShare) {}

  public void left(long savedChunks, long unsavedChunks) {
    chunks += savedChunks + unsavedChunks;
    saved += savedChunks;
  }

  void add(TraceTally other) {
    left(other.saved, other.chunks - other.saved);
  }

  @Nullable Figures figures() {
    return chunks == 0 ? null : new Figures(chunks, Decimals.rounded((double) saved / chunks, 4));
  }
}
