package com.lumendome.traces.disk;

import com.lumendome.media.Digest;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Where one disk keeps one viewing's chunks. Slots are numbered as viewings begin, so both a
 * viewing and a day lie together in the engine's files. {@link Layout} has the rows.
 */
final class Slot {
  static final int SECRET_BYTES = 16;

  /** A chunk's number and hash, which tell it from the others of its viewing. */
  static final int CHUNK_ID_BYTES = 4 + Digest.BYTES;

  private static final byte CHUNK = 0;
  private static final byte WINDOW = 1;
  private static final byte OWNER = 2;

  final long number;
  final int generation;

  /** Whether its generation's shelf lists it. See {@link Layout}. */
  final boolean shelved;

  /** What the {@link Layout#key}s of its chunks begin with: their show, viewer and viewing. */
  final byte[] viewing;

  /** The {@link Layout#shuffled} viewer, and the viewing. */
  final byte[] shuffledViewing;

  private final byte[] secret;

  // What the writer of the slot knows without a read. Reads were 40% of the cost of a write.

  /** No chunk of the slot has a higher number. */
  long highestChunk = Long.MAX_VALUE;

  /** The row of the stretch that was last written to, and its value. */
  byte[] lastStretch = {};

  int lastWindows;

  Slot(long number, int generation, boolean shelved, byte[] secret, byte[] viewing) {
    this.shelved = shelved;
    this.number = number;
    this.generation = generation;
    this.secret = secret;
    this.viewing = viewing;
    byte[] id = Arrays.copyOfRange(viewing, viewing.length - Layout.VIEWING_BYTES, viewing.length);
    shuffledViewing = Layout.join(Layout.shuffled(Layout.viewer(viewing)), id);
  }

  static Slot decode(byte[] bytes) {
    ByteBuffer in = ByteBuffer.wrap(bytes);
    byte[] viewing = Layout.viewingOf(bytes);
    byte[] secret = new byte[SECRET_BYTES];
    in.position(viewing.length).get(secret);
    return new Slot(in.getLong(), in.getInt(), in.hasRemaining(), secret, viewing);
  }

  byte[] encode() {
    ByteBuffer rest = ByteBuffer.allocate(SECRET_BYTES + 8 + 4);
    byte[] owner =
        Layout.join(viewing, rest.put(secret).putLong(number).putInt(generation).array());
    return shelved ? Layout.join(owner, new byte[] {1}) : owner;
  }

  byte[] directoryRow() {
    return shelved ? Layout.onShelf(viewing, generation) : Layout.inDirectory(viewing);
  }

  /** What the rows begin with that list its viewing for crowd maps. */
  byte[] stretches() {
    return shelved ? Layout.stretchesOnShelf(show(), generation) : Layout.stretches(show());
  }

  /** What all rows of the slot begin with. */
  static byte[] rows(long number) {
    return ByteBuffer.allocate(9).put(Layout.SLOTS).putLong(number).array();
  }

  static byte[] ownerRow(long number) {
    return Layout.join(rows(number), new byte[] {OWNER});
  }

  static long numberIn(byte[] reference) {
    return ByteBuffer.wrap(reference).getLong(Layout.SLOTS.length);
  }

  /** For a row of a chunk or of a window. */
  static byte[] chunkIdIn(byte[] row) {
    return Arrays.copyOfRange(row, row.length - CHUNK_ID_BYTES, row.length);
  }

  static int windowIn(byte[] row) {
    return ByteBuffer.wrap(row).getInt(row.length - CHUNK_ID_BYTES - 4);
  }

  Digest show() {
    return Layout.show(viewing);
  }

  byte[] chunkRows() {
    return Layout.join(rows(number), new byte[] {CHUNK});
  }

  byte[] chunkRow(byte[] chunkKey) {
    return Layout.join(chunkRows(), chunkIdOf(chunkKey));
  }

  int chunkNumberOf(byte[] chunkKey) {
    return ByteBuffer.wrap(chunkKey).getInt(viewing.length);
  }

  byte[] windowRows() {
    return Layout.join(rows(number), new byte[] {WINDOW});
  }

  byte[] windowRows(int window) {
    return Layout.join(windowRows(), Layout.number(window));
  }

  byte[] windowRow(int window, byte[] chunkKey) {
    return Layout.join(windowRows(window), chunkIdOf(chunkKey));
  }

  byte[] chunkKey(byte[] chunkId) {
    return Layout.inGeneration(Layout.join(viewing, chunkId), generation);
  }

  /**
   * How a stream names the chunk. A viewer's references lie all over the streams, so a delete
   * leaves them there, and erases the secret without which they say nothing of the chunk.
   */
  byte[] reference(byte[] chunkKey) {
    return Layout.join(rows(number), masked(chunkIdOf(chunkKey)));
  }

  byte[] chunkKeyOfReference(byte[] reference) {
    return chunkKey(masked(chunkIdIn(reference)));
  }

  /** A key that is cut short is filled up with zeros. */
  private byte[] chunkIdOf(byte[] chunkKey) {
    return Arrays.copyOfRange(chunkKey, viewing.length, viewing.length + CHUNK_ID_BYTES);
  }

  /** Masking twice gives the hash back. */
  private byte[] masked(byte[] chunkId) {
    byte[] mask = Digest.of(Layout.join(secret, Arrays.copyOf(chunkId, 4))).toBytes();
    for (int i = 0; i < mask.length; i++) {
      chunkId[4 + i] ^= mask[i];
    }
    return chunkId;
  }
}
