package com.lumendome.traces.operator;

import com.lumendome.media.Digest;
import com.lumendome.traces.Deletes;
import com.lumendome.traces.ShowHistory;
import com.lumendome.traces.wire.DeleteIntent;
import com.lumendome.traces.wire.Entry;
import com.lumendome.traces.wire.Entry.Tombstone;
import com.lumendome.traces.wire.RestoreNote;
import com.lumendome.traces.wire.ShowDelete;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Finds the shows that have a delete which a backup does not know. A restore leaves them out. */
final class DeletedShows {
  enum Verdict {
    AFTER_THE_BACKUP,
    /** The delete may have come before the backup, or have been another cluster's. */
    DOUBTFUL
  }

  private final Backup.Summary backup;
  private final Set<Entry> backedUp;
  private final Deletes remembered = new Deletes();

  /** {@code history} is the {@link ShowHistory} that has outlasted the stores. */
  DeletedShows(Backup.Summary backup, Set<Entry> backedUp, Stream<Tombstone> history) {
    this.backup = backup;
    this.backedUp = backedUp;
    // A delete that came to the backup's stores by a restore may have had no intent there.
    history
        .filter(
            note ->
                DeleteIntent.in(note).filter(it -> isInBackup(it) || precedesBackup(it)).isEmpty())
        .forEach(remembered::learn);
  }

  /** What the stores should learn of that history. */
  Set<Tombstone> remembered() {
    return remembered.all();
  }

  Map<Digest, Verdict> judge(Deletes stores) {
    Map<Digest, Verdict> verdicts = new HashMap<>();
    List<ShowDelete> deletes =
        Stream.concat(ShowHistory.in(stores.all()).stream(), remembered.all().stream())
            .flatMap(note -> ShowDelete.recordedIn(note).stream())
            .toList();
    for (ShowDelete delete : deletes) {
      List<DeleteIntent> intents =
          remembered.intents(delete).isEmpty() ? held(stores, delete) : remembered.intents(delete);
      if (!backedUp.contains(delete.record()) || isOfOtherStores(intents)) {
        Tombstone imported = RestoreNote.IMPORTED.on(delete);
        // Version 0.4.0 announced no delete, and wrote no list of intents in a backup.
        boolean undated =
            intents.isEmpty() && backup.intents() != null && !stores.has(delete.tombstone());
        if (undated
            || stores.has(imported)
            || remembered.has(imported)
            || cameBeforeElsewhere(intents)) {
          verdicts.putIfAbsent(delete.show(), Verdict.DOUBTFUL);
        } else {
          verdicts.put(delete.show(), Verdict.AFTER_THE_BACKUP);
        }
      }
    }
    return verdicts;
  }

  /** Unless these stores made the delete, its intents are history that a restore has put back. */
  private List<DeleteIntent> held(Deletes stores, ShowDelete delete) {
    return stores.intents(delete).stream()
        .filter(intent -> stores.has(delete.tombstone()) || !precedesBackup(intent))
        .toList();
  }

  /** Rebuilt stores can use a generation again, but its intent then has another time. */
  private boolean isOfOtherStores(List<DeleteIntent> intents) {
    return (!intents.isEmpty() && intents.stream().noneMatch(this::isInBackup))
        || intents.stream().anyMatch(intent -> !isInBackup(intent) && !precedesBackup(intent));
  }

  /** A backup of version 0.4.0 lists no intents. It has the delete's record, and its own time. */
  private boolean isInBackup(DeleteIntent intent) {
    List<String> listed = backup.intents();
    return listed != null ? listed.contains(intent.tombstone().viewer()) : precedesBackup(intent);
  }

  private boolean precedesBackup(DeleteIntent intent) {
    return backedUp.contains(intent.delete().record()) && intent.at().isBefore(backup.began());
  }

  /** Here clocks only decide whether the operator is asked. */
  private boolean cameBeforeElsewhere(List<DeleteIntent> intents) {
    return isOfOtherStores(intents)
        && intents.stream().allMatch(intent -> intent.at().isBefore(backup.began()));
  }
}
