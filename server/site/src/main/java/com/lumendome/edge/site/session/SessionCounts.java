package com.lumendome.edge.site.session;

import com.lumendome.protocol.SiteMessage.Standing;

/** Totals over a shard's sessions. Each session keeps its own part up to date. */
public final class SessionCounts {
  /**
   * A clearing values the bid of each viewer that it seats, which takes about 0.1 ms where nobody
   * else watches those segments. All the seats of a dead site come free at one moment.
   */
  private static final long SEATING_GAP_US = 250;

  private int seated;
  private long seatsLeft;
  private int cutOff;
  private long baseMisses;

  public void startTick(long tickUs) {
    seatsLeft = tickUs / SEATING_GAP_US;
  }

  boolean tickSeatsMore() {
    return seatsLeft > 0;
  }

  void move(Standing from, Standing to) {
    seatsLeft -= to == Standing.SEATED ? 1 : 0;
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
