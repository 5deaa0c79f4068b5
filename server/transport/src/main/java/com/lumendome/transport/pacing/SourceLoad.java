package com.lumendome.transport.pacing;

import java.nio.ByteBuffer;

/**
 * What a source's answer to a ping says of its {@link SendQueue}.
 *
 * @param bytesPerSecond of its link, or 0 if it does not know that and so keeps no queue
 * @param price of its bytes, or 0 while it has plenty. At 1, a lone viewer buys its share of a full
 *     site's link
 * @param backlogMs what it needs for the answer under way and the base layers that wait
 */
public record SourceLoad(float bytesPerSecond, float price, int backlogMs) {
  public static final SourceLoad UNKNOWN = new SourceLoad(0, 0, 0);

  /**
   * Bytes bought go by the price to the power of minus this: a level more costs 2.3 times the
   * bytes, and is worth a fifth as much for each.
   */
  public static final double ELASTICITY = 0.55;

  /** Below this price a lone viewer already buys the top level of all that it may see. */
  public static final double LEAST_PRICE = 0.04;

  /** Of the answers by which a site measures its path. An idle connection sends so much at once. */
  public static final int SAMPLE_BYTES = 14_000;

  private static final int BYTES = 12;

  public boolean hasQueue() {
    return bytesPerSecond > 0;
  }

  public double backlogBytes() {
    return bytesPerSecond * (backlogMs / 1e3);
  }

  public byte[] encode() {
    return ByteBuffer.allocate(BYTES)
        .putFloat(bytesPerSecond)
        .putFloat(price)
        .putInt(backlogMs)
        .array();
  }

  /** Whatever makes no sense says nothing. */
  public static SourceLoad decode(byte[] bytes) {
    if (bytes.length < BYTES) {
      return UNKNOWN;
    }
    ByteBuffer in = ByteBuffer.wrap(bytes);
    SourceLoad load = new SourceLoad(in.getFloat(), in.getFloat(), in.getInt());
    return load.hasQueue() && load.price >= 0 && Float.isFinite(load.bytesPerSecond + load.price)
        ? load
        : UNKNOWN;
  }
}
