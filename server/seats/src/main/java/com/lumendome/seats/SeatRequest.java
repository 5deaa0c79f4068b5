package com.lumendome.seats;

import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A site's batch of claims, read in place. With no claims it only asks whether the registrar is
 * there and has the same map.
 *
 * <pre>
 * 'S' | version (1) | map (8) | incarnation (8) | number (8) | claim ...
 * claim: viewer key (8) | counter (8) | nonce (8)
 * </pre>
 */
record SeatRequest(ByteBuffer bytes) {
  /** Keeps a message under 25 kB, so that no batch holds up a connection or a registrar. */
  static final int MAX_CLAIMS = 1024;

  private static final short TAG = 'S' << 8 | 1;
  private static final int HEADER_BYTES = 26;
  private static final int CLAIM_BYTES = 24;

  static byte[] encode(long map, long incarnation, long number, List<Seat> seats, long nowUs) {
    ByteBuffer out = ByteBuffer.allocate(HEADER_BYTES + seats.size() * CLAIM_BYTES);
    out.putShort(TAG).putLong(map).putLong(incarnation).putLong(number);
    for (Seat seat : seats) {
      out.putLong(seat.key).putLong(seat.rank(nowUs)).putLong(seat.nonce);
    }
    return out.array();
  }

  /** Returns null if the message is not a whole request. */
  static @Nullable SeatRequest decode(byte[] message) {
    ByteBuffer bytes = ByteBuffer.wrap(message);
    int body = message.length - HEADER_BYTES;
    boolean whole = body >= 0 && body % CLAIM_BYTES == 0 && body / CLAIM_BYTES <= MAX_CLAIMS;
    return whole && bytes.getShort(0) == TAG ? new SeatRequest(bytes) : null;
  }

  long map() {
    return bytes.getLong(2);
  }

  long incarnation() {
    return bytes.getLong(10);
  }

  long number() {
    return bytes.getLong(18);
  }

  int claims() {
    return (bytes.capacity() - HEADER_BYTES) / CLAIM_BYTES;
  }

  long key(int claim) {
    return bytes.getLong(HEADER_BYTES + claim * CLAIM_BYTES);
  }

  long counter(int claim) {
    return bytes.getLong(HEADER_BYTES + claim * CLAIM_BYTES + 8);
  }

  long nonce(int claim) {
    return bytes.getLong(HEADER_BYTES + claim * CLAIM_BYTES + 16);
  }
}
