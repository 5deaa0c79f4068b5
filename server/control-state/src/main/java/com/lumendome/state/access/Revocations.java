package com.lumendome.state.access;

import com.lumendome.control.ControlView;
import com.lumendome.control.Format;
import com.lumendome.state.access.RevocationTable.ShortDigest;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The latest revocation under each key, which ends every ticket that does not name it, and the ids
 * of a few before it. A ticket names those too, so that it still plays if a restore loses the
 * latest. One thread at a time.
 */
public final class Revocations {
  /** Under one key. The longest ticket has room for those of all its keys. */
  public static final int MOST_IDS = 9;

  /** Earlier ids in all, in 17 MB. Beyond that a ticket names fewer, which is the safe side. */
  private static final int MOST_EARLIER = 350_000;

  private RevocationTable latest = new RevocationTable();
  private RevocationTable earlier = new RevocationTable();

  /** For those that were handed back: the serial as in {@code latest}, and the date for an id. */
  private RevocationTable dates = new RevocationTable();

  int size() {
    return latest.size();
  }

  /** Of the latest, or 0. */
  long serial(ShortDigest key) {
    return latest.serial(key);
  }

  /**
   * The serial by which every revocation under the key had been made. That is the latest's own,
   * unless it was handed back long after its time.
   */
  long date(ShortDigest key) {
    long serial = serial(key);
    return serial > 0 && dates.serial(key) == serial ? dates.id(key) : serial;
  }

  /** Sets the {@link #date} until the key's next revocation. */
  void backdate(ShortDigest key, long date) {
    dates.raise(key, serial(key), date);
  }

  boolean isFromBeforeGate(ShortDigest key) {
    return latest.id(key) == RevocationTable.NO_ID;
  }

  /** Of the latest. One from before the gate goes by its serial. */
  long id(ShortDigest key) {
    return isFromBeforeGate(key) ? latest.serial(key) : latest.id(key);
  }

  /** The latest first. */
  List<Long> ids(ShortDigest key) {
    List<Long> ids = new ArrayList<>();
    if (serial(key) > 0) {
      ids.add(id(key));
      while (ids.size() < MOST_IDS && earlier.serial(placeOf(key, ids.size())) > 0) {
        ids.add(earlier.id(placeOf(key, ids.size())));
      }
    }
    return ids;
  }

  void addFromBeforeGate(ShortDigest key, long serial) {
    latest.raise(key, serial, RevocationTable.NO_ID);
  }

  /** Puts these ids, the latest first, before those that the key has. */
  void add(ShortDigest key, long serial, List<Long> news) {
    List<Long> ids =
        Stream.concat(news.stream(), ids(key).stream()).distinct().limit(MOST_IDS).toList();
    latest.raise(key, serial, ids.getFirst());
    for (int age = 1; age < ids.size() && earlier.size() < MOST_EARLIER; age++) {
      earlier.raise(placeOf(key, age), serial, ids.get(age));
    }
  }

  Stream<ShortDigest> keysAbove(long serial) {
    return latest.keysAbove(serial);
  }

  void dropUpTo(long serial) {
    latest.dropUpTo(serial);
    earlier.dropUpTo(serial);
    dates.dropUpTo(serial);
  }

  void writeTo(DataOutput out, ControlView state) throws IOException {
    boolean pastGate = state.has(Format.OF_0_7);
    latest.writeTo(out, pastGate);
    if (pastGate) {
      earlier.writeTo(out, true);
    }
    if (state.has(Format.OF_0_8)) {
      dates.writeTo(out, true);
    }
  }

  void readFrom(DataInput in, ControlView state) throws IOException {
    boolean pastGate = state.has(Format.OF_0_7);
    latest = RevocationTable.readFrom(in, pastGate);
    earlier = pastGate ? RevocationTable.readFrom(in, true) : new RevocationTable();
    dates = state.has(Format.OF_0_8) ? RevocationTable.readFrom(in, true) : new RevocationTable();
  }

  private static ShortDigest placeOf(ShortDigest key, int age) {
    return new ShortDigest(key.word0() + age, key.word1());
  }
}
