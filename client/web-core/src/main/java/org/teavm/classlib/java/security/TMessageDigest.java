package org.teavm.classlib.java.security;

import java.nio.ByteBuffer;
import org.teavm.jso.JSBody;
import org.teavm.jso.JSBodyImport;
import org.teavm.jso.JSObject;
import org.teavm.jso.typedarrays.Int8Array;

/** SHA-256 by js-sha256. The browser's own answers only later, and the player cannot wait. */
public final class TMessageDigest {
  private static final int BYTES = 32;

  private JSObject hash = begin();

  private TMessageDigest() {}

  public static TMessageDigest getInstance(String algorithm) {
    if (!algorithm.equals("SHA-256")) {
      throw new IllegalArgumentException(algorithm);
    }
    return new TMessageDigest();
  }

  public void update(byte[] bytes, int offset, int length) {
    add(hash, Int8Array.fromJavaArray(bytes), offset, length);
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
    byte[] digest = new byte[BYTES];
    digest(digest, 0, BYTES);
    return digest;
  }

  public int digest(byte[] out, int offset, int length) {
    finish(hash, Int8Array.fromJavaArray(out), offset);
    hash = begin();
    return length;
  }

  @JSBody(
      script = "return library.sha256.create();",
      imports = @JSBodyImport(alias = "library", fromModule = "js-sha256"))
  private static native JSObject begin();

  @JSBody(
      params = {"hash", "bytes", "offset", "length"},
      script = "hash.update(new Uint8Array(bytes.buffer, bytes.byteOffset + offset, length));")
  private static native void add(JSObject hash, Int8Array bytes, int offset, int length);

  @JSBody(
      params = {"hash", "out", "offset"},
      script = "out.set(hash.array(), offset);")
  private static native void finish(JSObject hash, Int8Array out, int offset);
}
