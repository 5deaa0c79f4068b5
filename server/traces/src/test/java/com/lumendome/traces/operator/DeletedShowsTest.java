package com.lumendome.traces.operator;

import static com.lumendome.traces.Chunks.SHOW;
import static com.lumendome.traces.operator.DeletedShows.Verdict.AFTER_THE_BACKUP;
import static com.lumendome.traces.operator.DeletedShows.Verdict.DOUBTFUL;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.traces.DeletedViewers;
import com.lumendome.traces.Deletes;
import com.lumendome.traces.wire.DeleteIntent;
import com.lumendome.traces.wire.Entry;
import com.lumendome.traces.wire.Entry.Tombstone;
import com.lumendome.traces.wire.RestoreNote;
import com.lumendome.traces.wire.ShowDelete;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The stores are empty, and a site remembers what they once held. */
class DeletedShowsTest {
  private static final Instant BEGAN = Instant.ofEpochSecond(1_000);
  private static final ShowDelete DELETE = new ShowDelete(SHOW, 1);
  private static final Tombstone EARLIER =
      new DeleteIntent(DELETE, BEGAN.minusSeconds(1)).tombstone();
  private static final Tombstone LATER = new DeleteIntent(DELETE, BEGAN.plusSeconds(1)).tombstone();

  @Test
  void aDeleteThatTheBackupLacksIsJudgedByItsTime() {
    assertThat(verdict(Set.of(), DELETE.tombstone(), LATER)).isEqualTo(AFTER_THE_BACKUP);
    assertThat(verdict(Set.of(), DELETE.tombstone(), EARLIER)).isEqualTo(DOUBTFUL);
  }

  @Test
  void aLostDeleteOfVersion040MayHaveComeBeforeALaterVersionsBackup() {
    assertThat(verdict(Set.of(), DELETE.tombstone())).isEqualTo(DOUBTFUL);
  }

  @Test
  void anIntentThatARestoreBroughtBackDoesNotHideTheStoresOwn() {
    Deletes stores = new Deletes();
    List.of(DELETE.tombstone(), LATER, EARLIER).forEach(stores::learn);
    var backup = new Backup.Summary(1, BEGAN, 1, 1, 1, List.of(EARLIER.viewer()), null, null, null);
    assertThat(new DeletedShows(backup, Set.of(DELETE.record()), Stream.of()).judge(stores))
        .containsEntry(SHOW, AFTER_THE_BACKUP);
  }

  @Test
  void anIntentThatARestoreBroughtBackCastsNoDoubtOnABackupThatHasItsDelete() {
    Deletes stores = new Deletes();
    List.of(DELETE.record(), EARLIER).forEach(stores::learn);
    var backup = new Backup.Summary(1, BEGAN, 1, 1, 1, List.of(), null, null, null);
    var shows = new DeletedShows(backup, Set.of(DELETE.record()), stores.all().stream());
    assertThat(shows.judge(stores)).isEmpty();

    stores.learn(DELETE.tombstone());
    assertThat(shows.judge(stores)).as("if these stores made it").containsEntry(SHOW, DOUBTFUL);
  }

  @Test
  void anIntentAloneIsNoDelete() {
    assertThat(verdict(Set.of(), LATER)).isNull();
  }

  @Test
  void aGenerationThatRebuiltStoresUsedAgainIsAnotherDelete() {
    Set<Entry> backedUp = Set.of(DELETE.record());
    assertThat(verdict(backedUp, DELETE.tombstone(), EARLIER)).isNull();
    assertThat(verdict(backedUp, DELETE.tombstone(), EARLIER, LATER)).isEqualTo(AFTER_THE_BACKUP);
  }

  @Test
  void aDeleteThatOnlyAnotherBackupKnewIsDoubtful() {
    assertThat(verdict(Set.of(), DELETE.record(), LATER, RestoreNote.IMPORTED.on(DELETE)))
        .isEqualTo(DOUBTFUL);
  }

  private static DeletedShows.Verdict verdict(Set<Entry> backedUp, Tombstone... held) {
    Backup.Summary backup =
        new Backup.Summary(1, BEGAN, 1, backedUp.size(), 1, List.of(), null, null, null);
    return new DeletedShows(backup, backedUp, DeletedViewers.of(List.of(held)).ofShows().stream())
        .judge(new Deletes())
        .get(SHOW);
  }
}
