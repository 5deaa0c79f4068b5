package com.lumendome.traces.operator;

import com.lumendome.traces.Deletes;
import com.lumendome.traces.wire.Entry.Tombstone;
import com.lumendome.traces.wire.ShowDelete;

/**
 * A restore has brought the record of a show's delete to stores that held chunks of the show, which
 * may be from before it. The stores keep the question as a note that erases nothing, so that every
 * repeat of the restore asks it until the operator has answered.
 */
record ShowDoubt(ShowDelete delete) {
  Tombstone raised() {
    return note("doubted");
  }

  Tombstone dismissed() {
    return note("dismissed");
  }

  /** A later delete of the show answers it too. */
  boolean isOpen(Deletes stores) {
    return stores.has(raised())
        && !stores.has(dismissed())
        && stores.generation(delete.show()) < delete.generation();
  }

  private Tombstone note(String word) {
    return new Tombstone(ShowDelete.RECORDS, delete.record().viewer() + " " + word);
  }
}
