package com.lumendome.edge.site.link;

/**
 * What other sites fetch from this one over the viewers' link. Their bytes leave only once a tick
 * has booked them. Any thread may call it, for its own slice of the link.
 */
public interface PeerShare {
  PeerShare NONE = new PeerShare() {};

  /** Takes what the due base layers have left of a tick, and returns how much of that to book. */
  default long takeBeforeSale(long leftBytes) {
    return 0;
  }

  /** The same for what no viewer has bought. */
  default long takeUnsold(long leftBytes) {
    return 0;
  }
}
