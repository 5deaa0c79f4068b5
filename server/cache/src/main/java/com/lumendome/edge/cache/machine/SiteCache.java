package com.lumendome.edge.cache.machine;

import com.lumendome.media.Digest;
import java.util.Map;
import java.util.function.DoubleSupplier;
import java.util.function.ToDoubleBiFunction;

/** What an edge's other parts tell its cache and learn from it, with or without threads. */
public interface SiteCache {

  /**
   * Sets how to learn one viewer's share of the link, which decides how few make a crowd, and how
   * much memory is filled.
   */
  void useShare(DoubleSupplier bytesPerSecond);

  /** Sets how to learn what share of a show's base layer another edge has on its disk. */
  void useSharesOnDisk(ToDoubleBiFunction<String, Digest> shareOnDisk);

  /** The share of each show's sharp tiles that was on disk a second ago. Any thread may ask. */
  Map<Digest, Double> sharpShares();

  /** The same for the base layers that other sites should hear of. */
  Map<Digest, Double> keptBaseShares();
}
