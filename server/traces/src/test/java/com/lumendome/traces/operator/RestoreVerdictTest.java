package com.lumendome.traces.operator;

import static com.lumendome.traces.Chunks.SHOW;
import static com.lumendome.traces.operator.Restore.Verdict.BLOCKED;
import static com.lumendome.traces.operator.Restore.Verdict.DELETED;
import static com.lumendome.traces.operator.Restore.Verdict.DOUBTFUL;
import static com.lumendome.traces.operator.Restore.Verdict.RESTORED;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.state.erasures.Erasures;
import com.lumendome.state.erasures.ShowEras;
import com.lumendome.traces.operator.Restore.Verdict;
import com.lumendome.traces.upgrade.OldDeletes;
import com.lumendome.traces.wire.BanNote;
import com.lumendome.traces.wire.Entry;
import java.time.Instant;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Whether a show is restored, by its eras in the backup and in the log. */
class RestoreVerdictTest {
  private static final Instant BEGAN = Instant.ofEpochMilli(1_000);

  @Test
  void aShowIsLeftOutJustIfItsEraIsErased() {
    ShowEras here = new ShowEras(7, Set.of("now"), Set.of("first"));
    assertThat(Verdict.of(Set.of("first"), here)).isEqualTo(DELETED);
    assertThat(Verdict.of(Set.of("now"), here)).isEqualTo(RESTORED);
    assertThat(Verdict.of(Set.of("elsewhere"), here)).isEqualTo(RESTORED);
    assertThat(Verdict.of(Set.of("elsewhere", "first"), here)).isEqualTo(DOUBTFUL);
  }

  @Test
  void anOwnBackupWhoseEraTheLogHasLostIsDoubtedAfterADelete() {
    ShowEras deleted = new ShowEras(Erasures.FIRST_GENERATION, Set.of("now"), Set.of("first"));
    assertThat(Verdict.ofOwn(Set.of("lost"), deleted)).isEqualTo(DOUBTFUL);
    assertThat(Verdict.ofOwn(Set.of("now"), deleted)).isEqualTo(RESTORED);
    assertThat(Verdict.ofOwn(Set.of("first"), deleted)).isEqualTo(DELETED);

    ShowEras onlyToldOfOne = new ShowEras(0, Set.of("now"), Set.of("first"));
    assertThat(Verdict.ofOwn(Set.of("lost"), onlyToldOfOne)).isEqualTo(RESTORED);
  }

  @Test
  void nothingIsAddedToAShowThatHoldsAnErasedEra() {
    assertThat(
            Verdict.of(Set.of("second"), new ShowEras(0, Set.of("now", "first"), Set.of("first"))))
        .isEqualTo(BLOCKED);
  }

  @Test
  void anOldBackupIsDoubtedForAnyDeleteThatItDoesNotList() {
    assertThat(oldBackup(Set.of(), Instant.EPOCH)).isEqualTo(RESTORED);
    assertThat(oldBackup(Set.of("1", "1 999"), Instant.EPOCH, "1", "1 999")).isEqualTo(RESTORED);
    assertThat(oldBackup(Set.of(), Instant.EPOCH, "1")).isEqualTo(DOUBTFUL);
    assertThat(oldBackup(Set.of("1"), Instant.EPOCH, "1", "0123456789abcdef")).isEqualTo(DOUBTFUL);
  }

  @Test
  void aGenerationThatRebuiltStoresUsedAgainIsAnotherDelete() {
    assertThat(oldBackup(Set.of("1", "1 999"), Instant.EPOCH, "1", "1 999", "1 1001"))
        .isEqualTo(DOUBTFUL);
    assertThat(oldBackup(Set.of("1"), BEGAN, "1", "1 999")).isEqualTo(RESTORED);
    assertThat(oldBackup(Set.of("1"), BEGAN, "1", "1 1001")).isEqualTo(DOUBTFUL);
  }

  @Test
  void anAnnouncementAloneIsNoDeleteAndNorIsARestoresNote() {
    assertThat(oldBackup(Set.of(), Instant.EPOCH, "1 1001")).isEqualTo(RESTORED);
    assertThat(oldBackup(Set.of("1"), Instant.EPOCH, "1", "1 imported")).isEqualTo(RESTORED);
  }

  private static Verdict oldBackup(Set<String> listed, Instant timesUntil, String... noted) {
    DeleteList known =
        new DeleteList()
            .add(
                Stream.of(noted)
                    .map(name -> new Entry.Tombstone(BanNote.NO_SHOW, SHOW + " " + name))
                    .toList());
    return Verdict.of(
        Set.of(OldDeletes.eraAfter(listed, timesUntil)),
        new ShowEras(0, Set.of("now"), known.erased(SHOW.toString())));
  }
}
