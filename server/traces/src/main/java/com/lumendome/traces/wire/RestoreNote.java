package com.lumendome.traces.wire;

import java.util.Locale;

/**
 * What a restore notes in the stores about a {@link ShowDelete} of its backup. It erases nothing.
 */
public enum RestoreNote {
  /** Only a backup knew of the delete, so it may have been another cluster's. */
  IMPORTED,
  /** The stores held chunks of the show, which may be from before the delete. */
  DOUBTED,
  /** The operator has said that those may stay, or older copies of the disks held none. */
  DISMISSED;

  public Entry.Tombstone on(ShowDelete delete) {
    return new Entry.Tombstone(
        ShowDelete.RECORDS, delete.record().viewer() + " " + name().toLowerCase(Locale.ROOT));
  }
}
