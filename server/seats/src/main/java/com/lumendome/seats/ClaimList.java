package com.lumendome.seats;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Claims that one site tells another of.
 *
 * <pre>
 * 'R' | version (1) | whether it is an answer (1) | claim ...
 * claim: viewer key (8) | counter (8) | nonce (8)
 * </pre>
 */
record ClaimList(boolean isAnswer, List<Claim> claims) {
  private static final short TAG = 'R' << 8 | 1;
  static final int HEADER_BYTES = 3;
  static final int CLAIM_BYTES = 24;

  record Claim(long key, long counter, long nonce) {
    static Claim of(Seat seat, long nowUs) {
      return new Claim(seat.key, seat.rank(nowUs), seat.nonce);
    }

    boolean beats(Claim other) {
      return counter != other.counter ? counter > other.counter : nonce > other.nonce;
    }
  }

  /** The claims, in lists that each fit in a message. */
  static List<ClaimList> inParts(List<Claim> claims) {
    return claims.stream()
        .gather(Gatherers.windowFixed(SeatRequest.MAX_CLAIMS))
        .map(part -> new ClaimList(false, part))
        .toList();
  }

  byte[] encode() {
    ByteBuffer out = ByteBuffer.allocate(HEADER_BYTES + claims.size() * CLAIM_BYTES);
    out.putShort(TAG).put((byte) (isAnswer ? 1 : 0));
    claims.forEach(claim -> out.putLong(claim.key).putLong(claim.counter).putLong(claim.nonce));
    return out.array();
  }

  /** Returns null if the message is not a whole list. */
  static @Nullable ClaimList decode(byte[] message) {
    ByteBuffer in = ByteBuffer.wrap(message);
    int body = message.length - HEADER_BYTES;
    if (body < 0 || body % CLAIM_BYTES != 0 || in.getShort() != TAG) {
      return null;
    }
    boolean isAnswer = in.get() != 0;
    List<Claim> claims = new ArrayList<>(body / CLAIM_BYTES);
    while (in.hasRemaining()) {
      claims.add(new Claim(in.getLong(), in.getLong(), in.getLong()));
    }
    return new ClaimList(isAnswer, claims);
  }
}
