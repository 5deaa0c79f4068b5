package com.lumendome.origin.storage;

import static com.lumendome.media.Grid.LEVELS;
import static com.lumendome.media.Grid.TILES;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import com.lumendome.host.files.AtomicFiles;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.media.SegmentIndex;
import com.lumendome.origin.publishing.Synthesizer;
import com.lumendome.origin.publishing.TileBytes;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.security.GeneralSecurityException;
import java.util.List;

/** Writes, or checks, the index and packs of one segment. */
public record SegmentFiles(ShowFolder show, int segment) {
  /** Goes tile by tile, so that a tile is hashed and written while it is in the CPU's cache. */
  public void write(Synthesizer synthesizer, Digest recipe)
      throws IOException, GeneralSecurityException {
    Files.createDirectories(show.segment(segment));
    TileBytes encoder = new TileBytes(recipe);
    Digest[][] digests = new Digest[LEVELS][TILES];
    int largest = 0;
    for (int tile = 0; tile < TILES; tile++) {
      largest = Math.max(largest, synthesizer.size(segment, tile, LEVELS - 1));
    }
    byte[] buffer = new byte[largest + (64 << 10)];
    for (int level = 0; level < LEVELS; level++) {
      try (OutputStream pack = Files.newOutputStream(show.pack(segment, level))) {
        int filled = 0;
        for (int tile = 0; tile < TILES; tile++) {
          int size = synthesizer.size(segment, tile, level);
          if (filled + size > buffer.length) {
            pack.write(buffer, 0, filled);
            filled = 0;
          }
          encoder.fill(segment, tile, level, buffer, filled, size);
          digests[level][tile] = Digest.of(ByteBuffer.wrap(buffer, filled, size));
          filled += size;
        }
        pack.write(buffer, 0, filled);
      }
    }
    SegmentIndex index = synthesizer.index(segment, (tile, level) -> digests[level][tile]);
    Files.write(show.index(segment), index.encode());
    sync();
  }

  /** Writes and syncs tiles that are in memory, given level by level and tile by tile. */
  public void write(List<ByteBuffer> tiles, SegmentIndex index) throws IOException {
    Files.createDirectories(show.segment(segment));
    for (int level = 0; level < LEVELS; level++) {
      try (OutputStream pack = Files.newOutputStream(show.pack(segment, level))) {
        for (ByteBuffer tile : tiles.subList(level * TILES, (level + 1) * TILES)) {
          pack.write(tile.array(), tile.arrayOffset() + tile.position(), tile.remaining());
        }
      }
    }
    Files.write(show.index(segment), index.encode());
    sync();
  }

  /** Makes this segment a synced copy of another. */
  public void copyFrom(ShowFolder source, int other) throws IOException {
    Files.createDirectories(show.segment(segment));
    for (int level = 0; level < LEVELS; level++) {
      Files.copy(source.pack(other, level), show.pack(segment, level), REPLACE_EXISTING);
    }
    Files.copy(source.index(other), show.index(segment), REPLACE_EXISTING);
    sync();
  }

  /** Whether the packs are those of the index, which is written last. */
  public boolean syncIfWhole() throws IOException {
    try {
      boolean whole = isIntact(show.readIndex(segment).digest());
      if (whole) {
        sync();
      }
      return whole;
    } catch (IOException | BadInputException unfinishedOrDamaged) {
      return false;
    }
  }

  public SegmentFiles sync() throws IOException {
    for (int level = 0; level < LEVELS; level++) {
      AtomicFiles.sync(show.pack(segment, level));
    }
    AtomicFiles.sync(show.index(segment));
    AtomicFiles.sync(show.segment(segment));
    return this;
  }

  /** Whether every byte can be read, and is the one that {@code indexDigest} vouches for. */
  public boolean isIntact(Digest indexDigest) {
    return isIntact(name -> Files.newInputStream(show.segment(segment).resolve(name)), indexDigest);
  }

  /** Opens a segment's files by their names. */
  interface Opener {
    InputStream open(String name) throws IOException;
  }

  static boolean isIntact(Opener files, Digest indexDigest) {
    try (InputStream indexFile = files.open("index")) {
      SegmentIndex index = SegmentIndex.decode(ByteBuffer.wrap(indexFile.readAllBytes()));
      boolean intact = index.digest().equals(indexDigest);
      for (int level = 0; intact && level < LEVELS; level++) {
        try (InputStream pack = files.open(level + ".pack")) {
          intact = isIntact(pack, index, level);
        }
      }
      return intact;
    } catch (IOException | BadInputException damaged) {
      return false;
    }
  }

  static boolean isIntact(InputStream pack, SegmentIndex index, int level) throws IOException {
    for (int tile = 0; tile < TILES; tile++) {
      byte[] bytes = pack.readNBytes(index.size(tile, level));
      if (!Digest.of(bytes).equals(index.tileDigest(tile, level))) {
        return false;
      }
    }
    return pack.read() < 0;
  }
}
