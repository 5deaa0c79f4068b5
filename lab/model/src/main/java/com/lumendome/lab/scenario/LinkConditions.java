package com.lumendome.lab.scenario;

import com.lumendome.lab.link.LinkTrace;
import org.jspecify.annotations.Nullable;

/**
 * What a viewer's own link does beyond having a rate and a round trip.
 *
 * @param lossPct packets lost at random, each way
 * @param trace its rate over time, if that changes
 * @param batchUs it hands over what has crossed only this often, as Wi-Fi does to save power; or 0
 */
public record LinkConditions(double lossPct, @Nullable LinkTrace trace, long batchUs) {
  public static final LinkConditions CLEAN = new LinkConditions(0, null);

  static final int MAX_LOSS_PCT = 50;
  static final int MAX_BATCH_MS = 1_000;

  public LinkConditions(double lossPct, @Nullable LinkTrace trace) {
    this(lossPct, trace, 0);
  }

  public boolean clean() {
    return lossPct == 0 && trace == null && batchUs == 0;
  }
}
