package com.lumendome.lab.report;

import com.lumendome.media.Decimals;
import org.jspecify.annotations.Nullable;

/** How much of their head traces viewers had saved when they left. */
public final class TraceTally {
  private long chunks;
  private long saved;
  private Distribution saveUs = new Distribution();

  /**
   * The figures of a run.
   *
   * @param chunks those that players recorded
   * @param saveMs from a saved chunk's first upload until its receipt
   */
  public record Figures(long chunks, double savedShare, @Nullable Percentiles saveMs) {}

  public void savedAfter(long waitUs) {
    saveUs.recordUs(waitUs);
  }

  public void left(long savedChunks, long unsavedChunks) {
    chunks += savedChunks + unsavedChunks;
    saved += savedChunks;
  }

  void add(TraceTally other) {
    left(other.saved, other.chunks - other.saved);
    saveUs.add(other.saveUs);
  }

  @Nullable Figures figures() {
    return chunks == 0
        ? null
        : new Figures(chunks, Decimals.rounded((double) saved / chunks, 4), saveUs.inMs());
  }
}
