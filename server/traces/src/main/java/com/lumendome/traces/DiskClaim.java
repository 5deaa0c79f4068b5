package com.lumendome.traces;

import com.lumendome.traces.wire.Entry;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Says which disk votes under a store's id. The highest serial holds, so a process or a folder that
 * a move has left behind counts no more. It travels among the {@link Deletes#NOTES}.
 */
public record DiskClaim(String store, int serial, long disk) {
  /** Stands for the disk of a store that has made no claim. */
  public static final long NOBODY = 0;

  static final Comparator<DiskClaim> OLDEST_FIRST =
      Comparator.comparingInt(DiskClaim::serial).thenComparingLong(DiskClaim::disk);

  private static final Pattern FORM = Pattern.compile("(\\S+) ([0-9]{1,9}) ([0-9a-f]{16})");

  public static Optional<DiskClaim> in(Entry note) {
    Matcher parts = FORM.matcher(note.viewer());
    return Deletes.isGroupNote(note) && parts.matches()
        ? Optional.of(
            new DiskClaim(
                parts.group(1),
                Integer.parseInt(parts.group(2)),
                HexFormat.fromHexDigitsToLong(parts.group(3))))
        : Optional.empty();
  }

  /** Whether the disk may vote under this claim. */
  public boolean admits(long other) {
    return disk == NOBODY || disk == other;
  }

  public DiskClaim passedTo(long next) {
    return new DiskClaim(store, serial + 1, next);
  }

  public Entry.Tombstone note() {
    return new Entry.Tombstone(
        Deletes.NOTES, store + " " + serial + " " + HexFormat.of().toHexDigits(disk));
  }
}
