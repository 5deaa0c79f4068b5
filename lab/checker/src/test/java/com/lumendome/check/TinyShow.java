package com.lumendome.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** A show in the origin's layout, whose tiles are their own names. */
record TinyShow(int segments, String format) {
  TinyShow(int segments) {
    this(segments, "");
  }

  String id() {
    return HexFormat.of().formatHex(sha256(manifest()));
  }

  void write(Path shows) throws IOException {
    Path folder = Files.createDirectories(shows.resolve(id()));
    Files.write(folder.resolve("manifest"), manifest());
    for (int segment = 0; segment < segments; segment++) {
      Path segmentFolder = Files.createDirectories(folder.resolve("" + segment));
      ByteBuffer index = ByteBuffer.allocate(6 * 72 * 38);
      for (int level = 0; level < 6; level++) {
        ByteArrayOutputStream pack = new ByteArrayOutputStream();
        for (int tile = 0; tile < 72; tile++) {
          byte[] bytes = tile(segment, tile, level);
          pack.writeBytes(bytes);
          index.putInt(bytes.length).putShort((short) 3000).put(sha256(bytes));
        }
        Files.write(segmentFolder.resolve(level + ".pack"), pack.toByteArray());
      }
      Files.write(segmentFolder.resolve("index"), index.array());
    }
  }

  static String tileDigest(int segment, int tile, int level) {
    return HexFormat.of().formatHex(sha256(tile(segment, tile, level)), 0, 8);
  }

  static String baseDigest(int segment) {
    ByteBuffer digests = ByteBuffer.allocate(72 * 32);
    for (int tile = 0; tile < 72; tile++) {
      digests.put(sha256(tile(segment, tile, 0)));
    }
    return HexFormat.of().formatHex(sha256(digests.array()), 0, 8);
  }

  private byte[] manifest() {
    byte[] text = format.getBytes(UTF_8);
    ByteBuffer manifest = ByteBuffer.allocate(46 + text.length);
    return manifest.put((byte) 1).putInt(segments).putDouble(1).put(46, text).array();
  }

  private static byte[] tile(int segment, int tile, int level) {
    return (segment + "/" + tile + "/" + level).getBytes(UTF_8);
  }

  private static byte[] sha256(byte[] bytes) {
    try {
      return MessageDigest.getInstance("SHA-256").digest(bytes);
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError(e);
    }
  }
}
