package com.lumendome.seats;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A message that a registrar passes on between two machines of a site. On its way to the registrar
 * it names its receiver, and from there its sender.
 *
 * <pre>
 * 'V' | version (1) | length of the name (2) | name | message
 * </pre>
 */
public final class Forwarded {
  private static final short TAG = 'V' << 8 | 1;
  private static final int HEADER_BYTES = 4;

  public final String machine;
  public final byte[] message;

  public Forwarded(String machine, byte[] message) {
    this.machine = machine;
    this.message = message;
  }

  public byte[] encode() {
    byte[] name = machine.getBytes(UTF_8);
    ByteBuffer out = ByteBuffer.allocate(HEADER_BYTES + name.length + message.length);
    return out.putShort(TAG).putChar((char) name.length).put(name).put(message).array();
  }

  /** Returns null if the bytes are anything else. */
  public static @Nullable Forwarded decode(byte[] bytes) {
    ByteBuffer in = ByteBuffer.wrap(bytes);
    if (bytes.length < HEADER_BYTES || in.getShort() != TAG) {
      return null;
    }
    int length = in.getChar();
    return length > in.remaining()
        ? null
        : new Forwarded(
            new String(bytes, HEADER_BYTES, length, UTF_8),
            Arrays.copyOfRange(bytes, HEADER_BYTES + length, bytes.length));
  }
}
