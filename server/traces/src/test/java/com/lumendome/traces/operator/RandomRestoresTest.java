package com.lumendome.traces.operator;

import static com.lumendome.traces.Chunks.SHOW;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.state.MemoryLog;
import com.lumendome.state.erasures.ErasureChange.CloseGenerations;
import com.lumendome.state.erasures.ErasureChange.RememberErased;
import com.lumendome.state.erasures.ErasureChange.RestoreEras;
import com.lumendome.state.erasures.Erasures;
import com.lumendome.state.erasures.ShowEras;
import com.lumendome.traces.operator.Restore.Verdict;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A show is deleted, backed up and restored, and the whole cluster is lost, in any order. */
class RandomRestoresTest {
  private static final String ID = SHOW.toString();

  /**
   * @param chunks each is the step at which it was saved
   */
  private record Made(Set<String> eras, Set<Integer> chunks) {}

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("traces.schedules", 100));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void noDeletedChunkComesBackAndAnEraThatNobodyDeletedDoes(long seed) {
    Random random = new Random(seed);
    MemoryLog log = new MemoryLog("first");
    Set<String> withTheKeys = new HashSet<>();
    Set<Integer> stored = new HashSet<>();
    Set<Integer> deleted = new HashSet<>();
    List<Made> backups = new ArrayList<>(List.of(new Made(erasIn(log).held(), Set.of())));
    for (int step = 1; step < 40; step++) {
      stored.add(step);
      switch (random.nextInt(5)) {
        case 0 -> {
          log = new MemoryLog("cluster" + step);
          stored.clear();
        }
        case 1 -> backups.add(new Made(erasIn(log).held(), Set.copyOf(stored)));
        case 2 -> {
          new CloseGenerations(ID, Set.of(), "era" + step, 0).proposeTo(log).join().orThrow();
          Erasures.in(log).generations().erasureOf(SHOW).proposeTo(log).join().orThrow();
          withTheKeys.addAll(erasIn(log).erased());
          deleted.addAll(stored);
          stored.clear();
        }
        default -> {
          Made backup = backups.get(random.nextInt(backups.size()));
          new RememberErased(ID, withTheKeys).proposeTo(log).join().orThrow();
          Verdict verdict = Verdict.of(backup.eras(), erasIn(log));
          if (verdict == Verdict.RESTORED) {
            new RestoreEras(ID, backup.eras()).proposeTo(log).join().orThrow();
            stored.addAll(backup.chunks());
          }
          if (Collections.disjoint(backup.eras(), withTheKeys)) {
            assertThat(verdict).isEqualTo(Verdict.RESTORED);
          }
          assertThat(stored).noneMatch(deleted::contains);
        }
      }
    }
  }

  private static ShowEras erasIn(MemoryLog log) {
    return Erasures.in(log).summary().of(ID);
  }
}
