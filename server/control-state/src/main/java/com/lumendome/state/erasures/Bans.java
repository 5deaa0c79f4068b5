package com.lumendome.state.erasures;

import com.lumendome.control.StateImage;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The deletes of viewers, oldest first. Every node keeps them for good, so they are packed: a ban
 * takes 36 bytes of a page, and up to 16 of the index. Any thread may use it.
 */
final class Bans {
  /** They take 89 MB of every node's heap, and 128 MB of a snapshot. */
  static final int MOST = 2_000_000;

  private static final int PAGE_BANS = 4_096;

  /** The viewer's digest, and the show's place in {@link #shows}. */
  private static final int PACKED_BYTES = Digest.BYTES + Integer.BYTES;

  private final List<ByteBuffer> pages = new ArrayList<>();
  private final List<Digest> shows = new ArrayList<>();
  private final Map<Digest, Integer> showNumbers = new HashMap<>();

  /** An open hash table, at most half full. A slot has a ban's number plus one, or 0. */
  private int[] slots = new int[16];

  private volatile int count;
  private volatile long fingerprint;

  int count() {
    return count;
  }

  /** Equal for equal sets of bans, and 0 if there is none. */
  long fingerprint() {
    return fingerprint;
  }

  synchronized boolean has(Ban ban) {
    return slots[slotOf(ban)] != 0;
  }

  /** Up to so many of the bans that follow the first {@code skip}. The list only grows. */
  synchronized List<Ban> after(int skip, int most) {
    return IntStream.range(skip, skip + Math.min(most, count - skip)).mapToObj(this::get).toList();
  }

  /** Oldest first. */
  List<Ban> missingFrom(Bans other) {
    return IntStream.range(0, count).mapToObj(this::get).filter(ban -> !other.has(ban)).toList();
  }

  /** Throws {@link BadInputException} unless these would fit. */
  void requireRoomFor(List<Ban> bans) {
    if (count + bans.stream().filter(ban -> !has(ban)).count() > MOST) {
      throw new BadInputException("a cluster holds up to " + MOST + " deletes of viewers");
    }
  }

  synchronized void add(Ban ban) {
    int slot = slotOf(ban);
    if (slots[slot] != 0) {
      return;
    }
    if (count % PAGE_BANS == 0) {
      pages.add(ByteBuffer.allocate(PAGE_BANS * PACKED_BYTES));
    }
    ban.viewer().write(pages.getLast()).putInt(numberOf(ban.show()));
    count = count + 1;
    slots[slot] = count;
    fingerprint = fingerprint ^ ban.hash();
    if (2 * count > slots.length) {
      slots = new int[2 * slots.length];
      for (int number = 0; number < count; number++) {
        slots[slotOf(get(number))] = number + 1;
      }
    }
  }

  private int numberOf(Digest show) {
    return showNumbers.computeIfAbsent(
        show,
        _ -> {
          shows.add(show);
          return shows.size() - 1;
        });
  }

  private synchronized Ban get(int number) {
    ByteBuffer packed =
        pages.get(number / PAGE_BANS).slice(number % PAGE_BANS * PACKED_BYTES, PACKED_BYTES);
    return new Ban(Digest.read(packed), shows.get(packed.getInt()));
  }

  /** The slot that has the ban, or else the free one where it belongs. */
  private int slotOf(Ban ban) {
    int mask = slots.length - 1;
    // Multiplying by the golden ratio spreads hashes that lie close together.
    int slot = (ban.hashCode() * 0x9e3779b9) >>> Integer.numberOfLeadingZeros(mask);
    while (slots[slot] != 0 && !get(slots[slot] - 1).equals(ban)) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  void save(DataOutput out) throws IOException {
    int saved = count;
    StateImage.writeLater(out, later -> saveFirst(saved, later));
  }

  private void saveFirst(int saved, DataOutput out) throws IOException {
    out.writeInt(saved);
    ByteBuffer both = ByteBuffer.allocate(2 * Digest.BYTES);
    for (int number = 0; number < saved; number++) {
      Ban ban = get(number);
      out.write(ban.show().write(ban.viewer().write(both.clear())).array());
    }
  }

  void load(DataInput in) throws IOException {
    ByteBuffer both = ByteBuffer.allocate(2 * Digest.BYTES);
    for (int left = in.readInt(); left > 0; left--) {
      in.readFully(both.clear().array());
      add(new Ban(Digest.read(both), Digest.read(both)));
    }
  }
}
