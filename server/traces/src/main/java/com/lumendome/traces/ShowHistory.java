package com.lumendome.traces;

import com.lumendome.traces.wire.DeleteIntent;
import com.lumendome.traces.wire.Entry;
import com.lumendome.traces.wire.Entry.Tombstone;
import com.lumendome.traces.wire.RestoreNote;
import com.lumendome.traces.wire.ShowDelete;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;

/**
 * What sites and operators' machines remember of whole shows' deletes: the record of each, its
 * intents, and whether it was {@link RestoreNote#IMPORTED}. None of it erases anything.
 */
public final class ShowHistory {
  private ShowHistory() {}

  /** An intent that no delete has followed is left out. */
  public static Set<Tombstone> in(Collection<Tombstone> tombstones) {
    Set<Tombstone> history = new HashSet<>();
    Set<Entry> imported = new HashSet<>();
    for (Tombstone tombstone : tombstones) {
      ShowDelete.in(tombstone)
          .or(() -> ShowDelete.recordedIn(tombstone))
          .ifPresent(
              delete -> {
                history.add(delete.record());
                imported.add(RestoreNote.IMPORTED.on(delete));
              });
    }
    for (Tombstone note : tombstones) {
      if (imported.contains(note)
          || DeleteIntent.in(note)
              .filter(it -> history.contains(it.delete().record()))
              .isPresent()) {
        history.add(note);
      }
    }
    return history;
  }
}
