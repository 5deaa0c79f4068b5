package com.lumendome.edge.site.session;

import com.lumendome.protocol.SiteMessage.Standing;

/** Totals over a shard's sessions. Each session keeps its own part up to date. */
public final class SessionCounts {
  private int seated;
  private int cutOff;
  private long baseMisses;

  void move(Standing from, Standing to) {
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
