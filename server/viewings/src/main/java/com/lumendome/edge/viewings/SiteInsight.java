package com.lumendome.edge.viewings;

import com.lumendome.edge.cache.machine.port.BaseSupply;
import com.lumendome.media.Digest;
import java.util.function.BiFunction;

/** What a site knows of its own part in a stall. Any thread may ask. */
public final class SiteInsight {
  /** A site's loop runs at every tick, or as a rule at least this often when it is short of CPU. */
  private static final long USUAL_GAP_US = 400_000;

  private final BiFunction<Digest, Integer, BaseSupply> cache;
  private volatile Cycle last;

  private record Cycle(long atUs, long lostUs) {}

  public SiteInsight(BiFunction<Digest, Integer, BaseSupply> cache, long nowUs) {
    this.cache = cache;
    last = new Cycle(nowUs, 0);
  }

  /** The site's loop has ended a cycle. */
  public void ran(long nowUs) {
    last = new Cycle(nowUs, lostUs(nowUs));
  }

  /** For how long the loop has stood still since the start. */
  long lostUs(long nowUs) {
    Cycle cycle = last;
    long gapUs = nowUs - cycle.atUs;
    return cycle.lostUs + (gapUs > USUAL_GAP_US ? gapUs : 0);
  }

  BaseSupply supply(Digest show, int segment) {
    return cache.apply(show, segment);
  }
}
