package com.lumendome.media;

import java.nio.ByteBuffer;
import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import java.util.Locale;

/** A SHA-256 value, as four big-endian words. Prints as 64 hex digits. */
public record Digest(long word0, long word1, long word2, long word3) {
  public static final int BYTES = 32;
  public static final Digest ZERO = new Digest(0, 0, 0, 0);

  private static final String HEX = "0123456789abcdef";
  private static final ThreadLocal<MessageDigest> SHA_256 = ThreadLocal.withInitial(Digest::sha256);

  public static Digest of(byte[] bytes) {
    return read(ByteBuffer.wrap(SHA_256.get().digest(bytes)));
  }

  /** Hashes the remaining bytes, and leaves the buffer's position alone. */
  public static Digest of(ByteBuffer bytes) {
    MessageDigest sha = SHA_256.get();
    sha.update(bytes.duplicate());
    return read(ByteBuffer.wrap(sha.digest()));
  }

  /** Hashes digests laid end to end. */
  public static Digest of(List<Digest> parts) {
    ByteBuffer joined = ByteBuffer.allocate(parts.size() * BYTES);
    for (Digest part : parts) {
      part.write(joined);
    }
    return of(joined.array());
  }

  /** Hashes two digests that lie end to end in the array, and writes the result there too. */
  static void hashPair(byte[] digests, int from, int to) {
    MessageDigest sha = SHA_256.get();
    sha.update(digests, from, 2 * BYTES);
    try {
      sha.digest(digests, to, BYTES);
    } catch (DigestException e) {
      throw new IllegalArgumentException("no digest fits at " + to, e);
    }
  }

  public static Digest read(ByteBuffer in) {
    return new Digest(in.getLong(), in.getLong(), in.getLong(), in.getLong());
  }

  public static Digest parse(String text) {
    String hex = text.toLowerCase(Locale.ROOT);
    if (hex.length() != 2 * BYTES) {
      throw malformed();
    }
    return new Digest(word(hex, 0), word(hex, 1), word(hex, 2), word(hex, 3));
  }

  private static long word(String hex, int index) {
    long word = 0;
    for (int at = 16 * index; at < 16 * index + 16; at++) {
      int digit = HEX.indexOf(hex.charAt(at));
      if (digit < 0) {
        throw malformed();
      }
      word = word << 4 | digit;
    }
    return word;
  }

  private static BadInputException malformed() {
    return new BadInputException("a SHA-256 digest is 64 hex digits");
  }

  public ByteBuffer write(ByteBuffer out) {
    return out.putLong(word0).putLong(word1).putLong(word2).putLong(word3);
  }

  public byte[] toBytes() {
    return write(ByteBuffer.allocate(BYTES)).array();
  }

  @Override
  public String toString() {
    return hex(word0) + hex(word1) + hex(word2) + hex(word3);
  }

  private static String hex(long word) {
    String digits = Long.toHexString(word);
    return "0000000000000000".substring(digits.length()) + digits;
  }

  /** A new hasher, for bytes that come in parts. */
  public static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every Java runtime has SHA-256", e);
    }
  }
}
