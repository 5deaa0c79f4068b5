package com.lumendome.traces.operator;

import static com.lumendome.traces.Chunks.SHOW;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.traces.DeletedViewers;
import com.lumendome.traces.Deletes;
import com.lumendome.traces.operator.DeletedShows.Verdict;
import com.lumendome.traces.wire.DeleteIntent;
import com.lumendome.traces.wire.Entry;
import com.lumendome.traces.wire.ShowDelete;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A show is deleted over HTTP, backups are made, and all stores lose their disks, in any order. */
class RandomRestoresTest {
  private record Made(Backup.Summary summary, Set<Entry> deletes) {}

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("traces.schedules", 100));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aShowIsDroppedWithoutAQuestionJustIfItWasDeletedAfterTheBackup(long seed) {
    Random random = new Random(seed);
    Deletes stores = new Deletes();
    DeletedViewers site = DeletedViewers.NONE;
    Instant deletedAt = Instant.MIN;
    List<Made> backups = new ArrayList<>(List.of(backUp(stores, Instant.EPOCH)));
    for (int step = 1; step < 20; step++) {
      Instant now = Instant.ofEpochSecond(step);
      switch (random.nextInt(3)) {
        case 0 -> stores = new Deletes();
        case 1 -> backups.add(backUp(stores, now));
        default -> {
          ShowDelete delete = new ShowDelete(SHOW, stores.highestGeneration(SHOW) + 1);
          stores.learn(new DeleteIntent(delete, now).tombstone());
          stores.learn(delete.tombstone());
          site = site.and(DeletedViewers.of(stores.all()));
          deletedAt = now;
        }
      }
      for (Made backup : backups) {
        Verdict verdict =
            new DeletedShows(backup.summary(), backup.deletes(), site.ofShows().stream())
                .judge(stores)
                .get(SHOW);
        assertThat(verdict == Verdict.AFTER_THE_BACKUP)
            .isEqualTo(deletedAt.isAfter(backup.summary().began()));
      }
    }
  }

  private static Made backUp(Deletes stores, Instant now) {
    List<String> intents =
        stores.all().stream()
            .filter(it -> DeleteIntent.in(it).isPresent())
            .map(Entry::viewer)
            .toList();
    Set<Entry> deletes = DeleteLog.portable(stores);
    return new Made(
        new Backup.Summary(1, now, 1, deletes.size(), 1, intents, null, null, null), deletes);
  }
}
