package com.lumendome.state.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.control.StateImage;
import com.lumendome.media.Digest;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The serial and the id of a revocation under each {@link RevocationKey}. Every origin and site
 * holds all of them, so they are kept in one array, with 128 bits of each key's digest: a million
 * take 67 MB, and give the collector nothing to trace. One thread at a time.
 */
public final class RevocationTable {
  /** The id of a revocation from before the gate. */
  static final long NO_ID = 0;

  /** Two words of the digest, the serial, which is 0 in a free slot, and the id. */
  private static final int SLOT = 4;

  private static final int FEWEST_SLOTS = 16;

  /** As much of a key's digest as is kept. */
  record ShortDigest(long word0, long word1) {
    static ShortDigest of(Digest digest) {
      return new ShortDigest(digest.word0(), digest.word1());
    }
  }

  private long[] slots = new long[SLOT * FEWEST_SLOTS];
  private int size;

  public static Digest digest(String key) {
    return Digest.of(key.getBytes(UTF_8));
  }

  int size() {
    return size;
  }

  /** 0 if there is none. */
  long serial(ShortDigest key) {
    return slots[find(key.word0, key.word1) + 2];
  }

  long id(ShortDigest key) {
    return slots[find(key.word0, key.word1) + 3];
  }

  /** Does nothing if the key has a higher serial. */
  void raise(ShortDigest key, long serial, long id) {
    raise(key.word0, key.word1, serial, id);
  }

  Stream<ShortDigest> keysAbove(long serial) {
    return IntStream.iterate(0, at -> at < slots.length, at -> at + SLOT)
        .filter(at -> slots[at + 2] > serial)
        .mapToObj(at -> new ShortDigest(slots[at], slots[at + 1]));
  }

  /** Drops the revocations with this serial or a lower one. */
  void dropUpTo(long serial) {
    rebuild((int) keysAbove(serial).count(), serial);
  }

  void writeTo(DataOutput out, boolean withIds) throws IOException {
    out.writeInt(size);
    long[] copy = slots.clone();
    StateImage.writeLater(out, later -> write(copy, withIds, later));
  }

  private static void write(long[] slots, boolean withIds, DataOutput out) throws IOException {
    for (int at = 0; at < slots.length; at += SLOT) {
      for (int word = 0; slots[at + 2] != 0 && word < (withIds ? SLOT : SLOT - 1); word++) {
        out.writeLong(slots[at + word]);
      }
    }
  }

  static RevocationTable readFrom(DataInput in, boolean withIds) throws IOException {
    RevocationTable table = new RevocationTable();
    int count = in.readInt();
    // Entries come in the order of their slots, and would pile up in a table that is still small.
    table.rebuild(count, 0);
    for (int i = 0; i < count; i++) {
      table.raise(in.readLong(), in.readLong(), in.readLong(), withIds ? in.readLong() : NO_ID);
    }
    return table;
  }

  private void raise(long word0, long word1, long serial, long id) {
    int at = find(word0, word1);
    if (serial > slots[at + 2]) {
      size += slots[at + 2] == 0 ? 1 : 0;
      slots[at] = word0;
      slots[at + 1] = word1;
      slots[at + 2] = serial;
      slots[at + 3] = id;
      if (isFull(size, slots.length / SLOT)) {
        rebuild(size, 0);
      }
    }
  }

  /** Where the key is, or else the free slot where it belongs. */
  private int find(long word0, long word1) {
    int at = SLOT * ((int) word0 & (slots.length / SLOT - 1));
    while (slots[at + 2] != 0 && (slots[at] != word0 || slots[at + 1] != word1)) {
      at = (at + SLOT) % slots.length;
    }
    return at;
  }

  private void rebuild(int entries, long above) {
    int count = FEWEST_SLOTS;
    while (isFull(entries, count)) {
      count *= 2;
    }
    long[] old = slots;
    slots = new long[SLOT * count];
    size = 0;
    for (int at = 0; at < old.length; at += SLOT) {
      if (old[at + 2] > above) {
        raise(old[at], old[at + 1], old[at + 2], old[at + 3]);
      }
    }
  }

  private static boolean isFull(int entries, int slotCount) {
    return entries > slotCount / 4 * 3;
  }
}
