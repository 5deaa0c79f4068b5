package com.lumendome.transport.peers;

/** Two nodes have a connection for each lane that they use, so no lease waits behind a tile. */
public enum PeerLane {
  CONTROL(500, 150),
  BULK(1_500, 500);

  /** The first byte of a bulk connection. That of a frame is 0. */
  static final byte BULK_MARK = 1;

  /**
   * TCP doubles its pause between retransmissions, so a connection that outlived a partition of n
   * seconds could stay silent for n more. One that goes unacknowledged for this long is dropped,
   * and {@link PeerLink} dials at a steady pace.
   */
  final int unacknowledgedMs;

  final long dialEveryMs;

  PeerLane(int unacknowledgedMs, long dialEveryMs) {
    this.unacknowledgedMs = unacknowledgedMs;
    this.dialEveryMs = dialEveryMs;
  }
}
