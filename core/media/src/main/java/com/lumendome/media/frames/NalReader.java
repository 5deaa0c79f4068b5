package com.lumendome.media.frames;

import com.lumendome.media.BadInputException;
import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Reads the fields of one H.264 NAL unit, after its header byte. */
final class NalReader {
  private final ByteBuffer unit;
  private int next = 1;
  private int current;
  private int bitsLeft;

  /** {@code unit} begins at index 0, with no start code. */
  NalReader(ByteBuffer unit) {
    this.unit = unit;
  }

  /** The next unit and all that follows it, from index 0. */
  static ByteBuffer afterStartCode(ByteBuffer bytes) {
    int at = 3;
    while (at < bytes.limit()
        && (bytes.get(at - 1) != 1 || bytes.get(at - 2) != 0 || bytes.get(at - 3) != 0)) {
      at++;
    }
    require(at < bytes.limit());
    ByteBuffer rest = bytes.duplicate();
    ((Buffer) rest).position(at);
    return rest.slice();
  }

  static void require(boolean holds) {
    if (!holds) {
      throw new BadInputException("a clip is not H.264 with one reference picture on each side");
    }
  }

  int type() {
    return at(0) & 0x1f;
  }

  boolean areNext(int... numbers) {
    return Arrays.stream(numbers).allMatch(number -> number() == number);
  }

  int bits(int count) {
    int value = 0;
    for (int i = 0; i < count; i++) {
      if (bitsLeft == 0) {
        load();
      }
      value = (value << 1) | ((current >> --bitsLeft) & 1);
    }
    return value;
  }

  /** An Exp-Golomb number. A signed one is read, and written, as the unsigned one of its bits. */
  int number() {
    int zeros = 0;
    while (bits(1) == 0) {
      if (++zeros > 30) {
        throw new BadInputException("a tile's header has a number that is too long");
      }
    }
    return (1 << zeros) - 1 + bits(zeros);
  }

  /** All from the next whole byte on, as it is stored. */
  ByteBuffer rest() {
    ByteBuffer rest = unit.duplicate();
    ((Buffer) rest).position(next); // Android has only Buffer's methods.
    return rest;
  }

  /** A 3 after two zeros is no data: it keeps the bytes from looking like a start code. */
  private void load() {
    if (next > 2 && at(next) == 3 && at(next - 1) == 0 && at(next - 2) == 0) {
      next++;
    }
    current = at(next++);
    bitsLeft = Byte.SIZE;
  }

  private int at(int index) {
    if (index >= unit.limit()) {
      throw new BadInputException("a tile's header is cut short");
    }
    return unit.get(index) & 0xff;
  }
}
