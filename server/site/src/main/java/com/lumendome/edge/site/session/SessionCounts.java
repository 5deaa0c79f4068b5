package com.lumendome.edge.site.session;

import com.lumendome.protocol.SiteMessage.Standing;

/** Totals over a shard's sessions. Each session keeps its own part up to date. */
public final class SessionCounts {
  /**
   * A clearing values the bid of each viewer that it seats, which takes about 0.1 ms where nobody
   * else watches those segments. All the seats of a dead site come free at one moment.
   */
  private static final int MOST_SEATED_A_TICK = 100;

  private int seated;
  private int seatedInTick;
  private int cutOff;
  private long baseMisses;

  public void startTick() {
    seatedInTick = 0;
  }

  boolean tickSeatsMore() {
    return seatedInTick < MOST_SEATED_A_TICK;
  }

  void move(Standing from, Standing to) {
    seatedInTick += to == Standing.SEATED ? 1 : 0;
    seated += (to == Standing.SEATED ? 1 : 0) - (from == Standing.SEATED ? 1 : 0);
    cutOff += (to == Standing.CUT_OFF ? 1 : 0) - (from == Standing.CUT_OFF ? 1 : 0);
  }

  void missedBase() {
    baseMisses++;
  }

  public int seated() {
    return seated;
  }

  public int cutOff() {
    return cutOff;
  }

  public long baseMisses() {
    return baseMisses;
  }
}
