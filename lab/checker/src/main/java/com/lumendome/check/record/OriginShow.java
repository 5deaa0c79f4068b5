package com.lumendome.check.record;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One show as the origin's files have it, read without the product's code. Thread-safe.
 *
 * <pre>
 * manifest: version u8 | segments u32 | ...        its SHA-256 is the show's id
 *           it may end in 0 | video3 ... base-gop=N base-loop=N ...
 * index:    6 levels x 72 tiles x (size u32 | PSNR u16 | SHA-256)
 * pack:     one level's 72 tiles, end to end
 * </pre>
 */
public final class OriginShow {
  static final int TILES = 72;
  static final int LEVELS = 6;

  private static final int SHA_BYTES = 32;
  private static final int TITLE_OFFSET = 1 + 4 + 8 + SHA_BYTES;
  private static final int SHA_OFFSET = 4 + 2;
  private static final int ENTRY_BYTES = SHA_OFFSET + SHA_BYTES;

  private final Path folder;
  private final boolean hasPacks;
  private final int segments;
  private final int gopSeconds;
  private final int loopSeconds;

  /** For each segment and level: every tile's digest, and last the digest over them all. */
  private final Map<Integer, long[]> digests = new ConcurrentHashMap<>();

  /** The same by real path, for all shows, since the segments of a large catalogue are links. */
  private final Map<List<Path>, long[]> byFiles;

  public OriginShow(Run run, String id, Map<List<Path>, long[]> byFiles) {
    this.byFiles = byFiles;
    folder = run.shows().resolve(id);
    hasPacks = !run.simulated();
    Path path = folder.resolve("manifest");
    byte[] manifest = read(path);
    if (manifest.length < 5 || !HexFormat.of().formatHex(sha256().digest(manifest)).equals(id)) {
      throw new BadRecordException(path + ": not the manifest of the show that its folder names");
    }
    segments = ByteBuffer.wrap(manifest).getInt(1);
    String text = new String(manifest, StandardCharsets.ISO_8859_1);
    int format = text.indexOf("\0video3 ", TITLE_OFFSET);
    gopSeconds = feature(format < 0 ? "" : text.substring(format), "base-gop", 1);
    loopSeconds = feature(format < 0 ? "" : text.substring(format), "base-loop", Integer.MAX_VALUE);
  }

  private static int feature(String format, String name, int usual) {
    Matcher value = Pattern.compile(" " + name + "=([1-9][0-9]{0,5})").matcher(format);
    return value.find() ? Integer.parseInt(value.group(1)) : usual;
  }

  /** The first segment of its GOP. A base layer cannot be decoded without all from there on. */
  public int keyOf(int segment) {
    return segment - segment % loopSeconds % gopSeconds;
  }

  public int segments() {
    return segments;
  }

  public boolean hasBase(int segment, long digest) {
    return segment < segments && digests(segment, 0)[TILES] == digest;
  }

  public boolean hasTile(int segment, int tile, int level, long digest) {
    return segment < segments
        && tile < TILES
        && level < LEVELS
        && digests(segment, level)[tile] == digest;
  }

  private long[] digests(int segment, int level) {
    Integer key = segment * LEVELS + level;
    long[] known = digests.get(key);
    return known != null ? known : digests.computeIfAbsent(key, _ -> load(segment, level));
  }

  private long[] load(int segment, int level) {
    Path indexPath = folder.resolve(segment + "/index");
    Path packPath = folder.resolve(segment + "/" + level + ".pack");
    return hasPacks
        ? byFiles.computeIfAbsent(
            List.of(real(indexPath), real(packPath)), _ -> load(indexPath, packPath, level))
        : load(indexPath, packPath, level);
  }

  private long[] load(Path indexPath, Path packPath, int level) {
    byte[] index = read(indexPath);
    if (index.length != LEVELS * TILES * ENTRY_BYTES) {
      throw new BadRecordException(indexPath + ": an index is not " + index.length + " bytes long");
    }
    ByteBuffer pack = ByteBuffer.wrap(hasPacks ? read(packPath) : new byte[0]);
    MessageDigest whole = sha256();
    long[] found = new long[TILES + 1];
    for (int tile = 0; tile < TILES; tile++) {
      int entry = (level * TILES + tile) * ENTRY_BYTES;
      byte[] sha =
          hasPacks
              ? hashNext(pack, ByteBuffer.wrap(index).getInt(entry), packPath)
              : Arrays.copyOfRange(index, entry + SHA_OFFSET, entry + ENTRY_BYTES);
      whole.update(sha);
      found[tile] = ByteBuffer.wrap(sha).getLong();
    }
    found[TILES] = ByteBuffer.wrap(whole.digest()).getLong();
    return found;
  }

  private static byte[] hashNext(ByteBuffer pack, int size, Path path) {
    if (size < 0 || size > pack.remaining()) {
      throw new BadRecordException(path + ": shorter than its index says");
    }
    MessageDigest sha = sha256();
    sha.update(pack.slice(pack.position(), size));
    pack.position(pack.position() + size);
    return sha.digest();
  }

  private static byte[] read(Path path) {
    try {
      return Files.readAllBytes(path);
    } catch (IOException e) {
      throw unreadable(path, e);
    }
  }

  private static Path real(Path path) {
    try {
      return path.toRealPath();
    } catch (IOException e) {
      throw unreadable(path, e);
    }
  }

  private static BadRecordException unreadable(Path path, IOException cause) {
    return new BadRecordException(
        path + ": this file of the origin's is missing or unreadable", cause);
  }

  private static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every Java runtime has SHA-256", e);
    }
  }
}
