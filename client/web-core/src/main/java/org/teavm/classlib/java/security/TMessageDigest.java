package org.teavm.classlib.java.security;

import java.nio.ByteBuffer;
import java.util.stream.IntStream;

/**
 * SHA-256, by FIPS 180-4. The browser's own answers only later, and the player cannot wait. See
 * journal/one-player.md for the library that was too slow.
 */
public final class TMessageDigest {
  private static final int BLOCK_BYTES = 64;
  private static final int DIGEST_BYTES = 32;
  private static final int[] FIRST_STATE = rootsOfPrimes(8, 2);
  private static final int[] ROUND_CONSTANTS = rootsOfPrimes(64, 3);

  private final int[] state = FIRST_STATE.clone();
  private final int[] words = new int[64];

  /** Has the bytes since the last whole block. */
  private final byte[] block = new byte[BLOCK_BYTES];

  /** No message comes near 2 GB, and a browser is slow with longs. */
  private int length;

  private TMessageDigest() {}

  public static TMessageDigest getInstance(String algorithm) {
    if (!algorithm.equals("SHA-256")) {
      throw new IllegalArgumentException(algorithm);
    }
    return new TMessageDigest();
  }

  public void update(byte[] bytes, int offset, int count) {
    int end = offset + count;
    for (int at = offset; at < end; ) {
      if (length % BLOCK_BYTES == 0 && end - at >= BLOCK_BYTES) {
        compress(bytes, at);
        at += BLOCK_BYTES;
        length += BLOCK_BYTES;
      } else {
        add(bytes[at++]);
      }
    }
  }

  public void update(ByteBuffer bytes) {
    update(bytes.array(), bytes.arrayOffset() + bytes.position(), bytes.remaining());
    bytes.position(bytes.limit());
  }

  public byte[] digest(byte[] bytes) {
    update(bytes, 0, bytes.length);
    return digest();
  }

  public byte[] digest() {
    byte[] digest = new byte[DIGEST_BYTES];
    digest(digest, 0, DIGEST_BYTES);
    return digest;
  }

  public int digest(byte[] out, int offset, int room) {
    int[] bits = {length >>> 29, length << 3};
    add((byte) 0x80);
    while (length % BLOCK_BYTES != BLOCK_BYTES - Long.BYTES) {
      add((byte) 0);
    }
    for (int at = 0; at < Long.BYTES; at++) {
      add(byteOf(bits, at));
    }
    for (int at = 0; at < DIGEST_BYTES; at++) {
      out[offset + at] = byteOf(state, at);
    }
    System.arraycopy(FIRST_STATE, 0, state, 0, state.length);
    length = 0;
    return DIGEST_BYTES;
  }

  private void add(byte next) {
    block[length++ % BLOCK_BYTES] = next;
    if (length % BLOCK_BYTES == 0) {
      compress(block, 0);
    }
  }

  /** The rotations are written out, since the compiled call for each would cost more than it. */
  private void compress(byte[] bytes, int from) {
    int[] w = words;
    int[] k = ROUND_CONSTANTS;
    for (int t = 0, at = from; t < 16; t++, at += 4) {
      w[t] =
          bytes[at] << 24
              | (bytes[at + 1] & 0xff) << 16
              | (bytes[at + 2] & 0xff) << 8
              | (bytes[at + 3] & 0xff);
    }
    for (int t = 16; t < 64; t++) {
      int x = w[t - 15];
      int y = w[t - 2];
      int sigma0 = (x >>> 7 | x << 25) ^ (x >>> 18 | x << 14) ^ (x >>> 3);
      int sigma1 = (y >>> 17 | y << 15) ^ (y >>> 19 | y << 13) ^ (y >>> 10);
      w[t] = w[t - 16] + sigma0 + w[t - 7] + sigma1;
    }
    int a = state[0];
    int b = state[1];
    int c = state[2];
    int d = state[3];
    int e = state[4];
    int f = state[5];
    int g = state[6];
    int h = state[7];
    for (int t = 0; t < 64; t++) {
      int sum1 = (e >>> 6 | e << 26) ^ (e >>> 11 | e << 21) ^ (e >>> 25 | e << 7);
      int sum0 = (a >>> 2 | a << 30) ^ (a >>> 13 | a << 19) ^ (a >>> 22 | a << 10);
      int first = h + sum1 + ((e & f) ^ (~e & g)) + k[t] + w[t];
      int second = sum0 + ((a & b) ^ (a & c) ^ (b & c));
      h = g;
      g = f;
      f = e;
      e = d + first;
      d = c;
      c = b;
      b = a;
      a = first + second;
    }
    state[0] += a;
    state[1] += b;
    state[2] += c;
    state[3] += d;
    state[4] += e;
    state[5] += f;
    state[6] += g;
    state[7] += h;
  }

  private static byte byteOf(int[] bigEndian, int at) {
    return (byte) (bigEndian[at / 4] >>> (24 - 8 * (at % 4)));
  }

  /** The first 32 bits of the fraction of a root of each of the first primes. */
  private static int[] rootsOfPrimes(int count, int degree) {
    return IntStream.iterate(2, number -> number + 1)
        .filter(number -> IntStream.range(2, number).allMatch(factor -> number % factor != 0))
        .limit(count)
        .map(prime -> (int) (long) (Math.pow(prime, 1.0 / degree) * 0x1p32))
        .toArray();
  }
}
