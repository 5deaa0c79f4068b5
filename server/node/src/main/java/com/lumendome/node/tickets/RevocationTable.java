package com.lumendome.node.tickets;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.media.Digest;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/**
 * The serial of the latest revocation under each {@link RevocationKey}. Every origin and site holds
 * all of them, so they are kept in one array, with 128 bits of each key's digest: a million take 50
 * MB, and give the collector nothing to trace. One thread at a time.
 */
final class RevocationTable {
  /** Two words of the digest and the serial, which is 0 in a free slot. */
  private static final int SLOT = 3;

  private static final int FEWEST_SLOTS = 16;

  private long[] slots = new long[SLOT * FEWEST_SLOTS];
  private int size;

  int size() {
    return size;
  }

  /** 0 if there is none. */
  long serial(Digest key) {
    return slots[find(key.word0(), key.word1()) + 2];
  }

  /** Keeps the higher serial. */
  void raise(String key, long serial) {
    Digest digest = digest(key);
    raise(digest.word0(), digest.word1(), serial);
  }

  static Digest digest(String key) {
    return Digest.of(key.getBytes(UTF_8));
  }

  /** Drops the revocations with this serial or a lower one. */
  void dropUpTo(long serial) {
    int kept = 0;
    for (int at = 0; at < slots.length; at += SLOT) {
      kept += slots[at + 2] > serial ? 1 : 0;
    }
    rebuild(kept, serial);
  }

  void writeTo(DataOutput out) throws IOException {
    out.writeInt(size);
    for (int at = 0; at < slots.length; at += SLOT) {
      if (slots[at + 2] != 0) {
        out.writeLong(slots[at]);
        out.writeLong(slots[at + 1]);
        out.writeLong(slots[at + 2]);
      }
    }
  }

  static RevocationTable readFrom(DataInput in) throws IOException {
    RevocationTable table = new RevocationTable();
    int count = in.readInt();
    // Entries come in the order of their slots, and would pile up in a table that is still small.
    table.rebuild(count, 0);
    for (int i = 0; i < count; i++) {
      table.raise(in.readLong(), in.readLong(), in.readLong());
    }
    return table;
  }

  private void raise(long word0, long word1, long serial) {
    int at = find(word0, word1);
    if (serial > slots[at + 2]) {
      size += slots[at + 2] == 0 ? 1 : 0;
      slots[at] = word0;
      slots[at + 1] = word1;
      slots[at + 2] = serial;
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
        raise(old[at], old[at + 1], old[at + 2]);
      }
    }
  }

  private static boolean isFull(int entries, int slotCount) {
    return entries > slotCount / 4 * 3;
  }
}
