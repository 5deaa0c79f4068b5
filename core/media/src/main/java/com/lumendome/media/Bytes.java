package com.lumendome.media;

import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;

/** A payload of real bytes: those that remain in the buffer, which nobody may change or consume. */
public record Bytes(ByteBuffer buffer) implements Payload {
  @Override
  public int length() {
    return buffer.remaining();
  }

  @Override
  public Bytes slice(int offset, int length) {
    int from = buffer.position() + Objects.checkFromIndexSize(offset, length, length());
    if (length == length()) {
      return this;
    }
    ByteBuffer part = buffer.duplicate();
    ((Buffer) part).position(from).limit(from + length); // Android has only Buffer's methods.
    return new Bytes(part.slice());
  }

  @Override
  public Bytes followedBy(List<Payload> rest) {
    if (rest.isEmpty()) {
      return this;
    }
    ByteBuffer joined =
        ByteBuffer.allocate(length() + rest.stream().mapToInt(Payload::length).sum());
    joined.put(buffer.duplicate());
    for (Payload part : rest) {
      joined.put(((Bytes) part).buffer.duplicate());
    }
    return new Bytes(ByteBuffer.wrap(joined.array()));
  }

  @Override
  public Digest digest() {
    return Digest.of(buffer);
  }
}
