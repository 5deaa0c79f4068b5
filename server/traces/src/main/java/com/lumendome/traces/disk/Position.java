package com.lumendome.traces.disk;

import java.nio.ByteBuffer;

/**
 * An entry's place in a stream. Each start of a store opens a stream of its own and numbers what it
 * takes from 1, so an old or empty disk can never give a position a second meaning.
 */
public record Position(long stream, long number) {
  static final int BYTES = 16;

  byte[] toBytes() {
    return ByteBuffer.allocate(BYTES).putLong(stream).putLong(number).array();
  }

  static Position read(byte[] value) {
    ByteBuffer in = ByteBuffer.wrap(value);
    return new Position(in.getLong(), in.getLong());
  }
}
