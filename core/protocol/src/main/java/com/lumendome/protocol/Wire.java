package com.lumendome.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.media.HashTree;
import com.lumendome.media.Utf8;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Function;

/** The field types that both codecs use. Numbers are big-endian. */
final class Wire {
  private Wire() {}

  /** Reads one whole message, and refuses one that is too short or too long. */
  static <T> T readAll(ByteBuffer in, Function<ByteBuffer, T> reader) {
    try {
      T message = reader.apply(in);
      if (in.hasRemaining()) {
        throw new BadInputException("a message has " + in.remaining() + " bytes too many");
      }
      return message;
    } catch (BufferUnderflowException e) {
      throw new BadInputException("a message is cut short", e);
    }
  }

  static int u8(ByteBuffer in) {
    return in.get() & 0xff;
  }

  static int inRange(int value, int min, int max, String field) {
    if (value < min || value > max) {
      throw new BadInputException("a message's " + field + " cannot be " + value);
    }
    return value;
  }

  /** Enums travel as their position in a list that is part of the wire format. */
  static <E> E choice(ByteBuffer in, List<E> choices, String field) {
    return choices.get(inRange(u8(in), 0, choices.size() - 1, field));
  }

  static <E> void putChoice(ByteBuffer out, List<E> choices, E value) {
    out.put((byte) choices.indexOf(value));
  }

  static String text(ByteBuffer in) {
    byte[] bytes = new byte[in.getChar()];
    in.get(bytes);
    return Utf8.decode(ByteBuffer.wrap(bytes));
  }

  static void putText(ByteBuffer out, String text) {
    byte[] bytes = text.getBytes(UTF_8);
    out.putChar((char) bytes.length).put(bytes);
  }

  static List<Digest> digests(ByteBuffer in, int count) {
    Digest[] digests = new Digest[count];
    for (int i = 0; i < count; i++) {
      digests[i] = Digest.read(in);
    }
    return List.of(digests);
  }

  static void putDigests(ByteBuffer out, List<Digest> digests) {
    HashTree.write(digests, out);
  }

  static byte[] rest(ByteBuffer in) {
    return bytes(in, in.remaining());
  }

  static byte[] bytes(ByteBuffer in, int count) {
    byte[] bytes = new byte[count];
    in.get(bytes);
    return bytes;
  }
}
