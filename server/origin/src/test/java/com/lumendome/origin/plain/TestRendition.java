package com.lumendome.origin.plain;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.lumendome.host.Json;
import com.lumendome.origin.storage.StoredCopy;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;

/** A plain rendition of one rung and two segments, whose boxes hold noise. */
public final class TestRendition {
  static final String SEGMENT = "64-1.m4s";

  private TestRendition() {}

  /** Returns its files. Release 0.7.0 wrote no sums. */
  public static Map<String, byte[]> write(StoredCopy copy, Random random, boolean withSums)
      throws IOException {
    Map<String, byte[]> files = new TreeMap<>();
    files.put("64-init.mp4", boxes(random, "ftyp", "moov", 900));
    files.put("64-0.m4s", boxes(random, "moof", "mdat", 2 * PlainFile.PIECE_BYTES));
    files.put(SEGMENT, boxes(random, "moof", "mdat", 300_000));
    PlainFolder folder = new PlainFolder(copy);
    Map<String, PlainLadder.Sum> sums = new TreeMap<>();
    for (Map.Entry<String, byte[]> file : files.entrySet()) {
      folder.write(file.getKey(), file.getValue());
      sums.put(file.getKey(), PlainLadder.Sum.of(file.getValue()));
    }
    List<PlainLadder.Rung> rungs = List.of(new PlainLadder.Rung(64, "avc1.64000a", 1, 1));
    folder.write(
        PlainFolder.LADDER, Json.write(new PlainLadder(8, 2, rungs, withSums ? sums : null)));
    return files;
  }

  private static byte[] boxes(Random random, String first, String last, int length) {
    byte[] file = new byte[length];
    random.nextBytes(file);
    ByteBuffer bytes = ByteBuffer.wrap(file).putInt(100).put(first.getBytes(US_ASCII));
    bytes.position(100).putInt(length - 100).put(last.getBytes(US_ASCII));
    return file;
  }
}
