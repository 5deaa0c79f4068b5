package com.lumendome.seats;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Claims that go from site to site.
 *
 * <pre>
 * 'R' | 2 (1) | hash of its first sender's id (4) | that sender's clock (4) | a {@link ClaimList}, not empty
 * </pre>
 */
record RelayedClaims(int sender, int sentAtUs, ClaimList list) {
  private static final short TAG = 'R' << 8 | 2;
  private static final int HEADER_BYTES = 10;

  static RelayedClaims of(String site, long nowUs, ClaimList list) {
    return new RelayedClaims(site.hashCode(), (int) nowUs, list);
  }

  /** The same for all copies of one message, since a claim's nonce is its connection's own. */
  static ByteBuffer idOf(byte[] message) {
    int bytes = HEADER_BYTES + ClaimList.HEADER_BYTES + ClaimList.CLAIM_BYTES;
    return ByteBuffer.wrap(Arrays.copyOf(message, bytes));
  }

  boolean isFrom(String site) {
    return site.hashCode() == sender;
  }

  byte[] encode() {
    byte[] body = list.encode();
    ByteBuffer out = ByteBuffer.allocate(HEADER_BYTES + body.length);
    return out.putShort(TAG).putInt(sender).putInt(sentAtUs).put(body).array();
  }

  /** Returns null if the message is something else, or not whole. */
  static @Nullable RelayedClaims decode(byte[] message) {
    ByteBuffer in = ByteBuffer.wrap(message);
    if (message.length < HEADER_BYTES || in.getShort() != TAG) {
      return null;
    }
    ClaimList list = ClaimList.decode(Arrays.copyOfRange(message, HEADER_BYTES, message.length));
    return list == null || list.claims().isEmpty()
        ? null
        : new RelayedClaims(in.getInt(), in.getInt(), list);
  }
}
