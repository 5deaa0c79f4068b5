package com.lumendome.seats;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Claims that go from site to site.
 *
 * <pre>
 * 'R' | 2 (1) | when it set out, by its first sender's clock (8) | a {@link ClaimList}, not empty
 * </pre>
 */
record RelayedClaims(long sentAtUs, ClaimList list) {
  private static final short TAG = 'R' << 8 | 2;
  private static final int HEADER_BYTES = 10;

  /** The same for all copies of one message, since a claim's nonce is its connection's own. */
  record Id(long sentAtUs, ClaimList.Claim first) {}

  Id id() {
    return new Id(sentAtUs, list.claims().getFirst());
  }

  byte[] encode() {
    byte[] body = list.encode();
    ByteBuffer out = ByteBuffer.allocate(HEADER_BYTES + body.length);
    return out.putShort(TAG).putLong(sentAtUs).put(body).array();
  }

  /** Returns null if the message is something else, or not whole. */
  static @Nullable RelayedClaims decode(byte[] message) {
    ByteBuffer in = ByteBuffer.wrap(message);
    if (message.length < HEADER_BYTES || in.getShort() != TAG) {
      return null;
    }
    ClaimList list = ClaimList.decode(Arrays.copyOfRange(message, HEADER_BYTES, message.length));
    return list == null || list.claims().isEmpty() ? null : new RelayedClaims(in.getLong(), list);
  }
}
