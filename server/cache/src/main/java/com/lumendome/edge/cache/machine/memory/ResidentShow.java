package com.lumendome.edge.cache.machine.memory;

import com.lumendome.edge.cache.machine.fetch.StoreLevel;
import com.lumendome.media.Catalog;
import com.lumendome.media.Digest;
import java.util.concurrent.atomic.AtomicReferenceArray;

/** What is in memory of one open show. */
public class ResidentShow {
  public final Digest id;

  /** Written by the machine's thread. */
  public final AtomicReferenceArray<CachedSegment> segments;

  public final StoreLevel storeLevel;

  /** How many of its segments are in memory. The machine's thread only. */
  public int resident;

  public volatile boolean gone;

  private final Catalog catalog;

  public ResidentShow(Digest id, Catalog catalog, StoreLevel storeLevel) {
    this.id = id;
    this.catalog = catalog;
    this.storeLevel = storeLevel;
    segments = new AtomicReferenceArray<>(catalog.manifest().segments());
  }

  public Catalog catalog() {
    return catalog;
  }
}
