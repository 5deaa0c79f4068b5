package com.lumendome.player.decode;

import java.io.ByteArrayOutputStream;

/** Writes one H.264 NAL unit in Annex B form. */
final class NalWriter {
  private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
  private int current;
  private int bitsUsed;
  private int zeros;

  NalWriter(int header) {
    bytes.write(new byte[] {0, 0, 0, 1, (byte) header}, 0, 5);
  }

  NalWriter bits(int count, int value) {
    for (int bit = count - 1; bit >= 0; bit--) {
      current = (current << 1) | ((value >> bit) & 1);
      if (++bitsUsed == Byte.SIZE) {
        store();
      }
    }
    return this;
  }

  /** Exp-Golomb numbers. */
  NalWriter numbers(int... values) {
    for (int value : values) {
      int length = Integer.SIZE - Integer.numberOfLeadingZeros(value + 1);
      bits(length - 1, 0).bits(length, value + 1);
    }
    return this;
  }

  /** Fills the last byte with this bit. */
  byte[] finish(int fill) {
    while (bitsUsed > 0) {
      bits(1, fill);
    }
    return bytes.toByteArray();
  }

  private void store() {
    if (zeros >= 2 && current <= 3) {
      bytes.write(3);
      zeros = 0;
    }
    bytes.write(current);
    zeros = current == 0 ? zeros + 1 : 0;
    current = 0;
    bitsUsed = 0;
  }
}
