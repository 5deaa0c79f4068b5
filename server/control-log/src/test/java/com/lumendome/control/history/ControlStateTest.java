package com.lumendome.control.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.control.Outcome;
import com.lumendome.control.PartKind;
import com.lumendome.control.Tally;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ControlStateTest {
  private final List<PartKind<?>> kinds = List.of(Tally.KIND);
  private ControlState state = new ControlState(kinds, LogSnapshot.NONE);

  private LoggedChange next(long id, long after) {
    return new LoggedChange(
        state.at().index() + 1, 1, new LogChange(id, after, "tally", Tally.change(id, Long.BYTES)));
  }

  @Test
  void aRepeatDoesNothingEvenAfterASnapshotAndWhenItsFirstTryIsForgotten() {
    state.apply(next(-1, 0));
    state = new ControlState(kinds, state.snapshot());
    assertThat(state.apply(next(-1, 0)).index()).isEqualTo(1);
    for (int id = 0; id < ControlState.REMEMBERED; id++) {
      state.apply(next(id, state.at().index()));
    }

    assertThat(state.apply(next(-1, 0)).outcome()).isInstanceOf(Outcome.Unknown.class);
    assertThat(state.part(Tally.KIND).numbers).containsOnlyOnce(-1L);
  }

  @Test
  void theLastOfAMillionChangesCostNoMoreInSnapshotsThanTheFirst() {
    LogHistory history = new LogHistory(LogSnapshot.NONE);
    long snapshotBytes = 0;
    long entryBytes = 0;
    for (int id = 0; id < 1_000_000; id++) {
      LoggedChange entry = next(id, state.at().index());
      history.put(entry);
      state.apply(entry);
      entryBytes += entry.size();
      if (history.isDueForCompaction(entry.index())) {
        history.compact(state.snapshot());
        snapshotBytes += history.snapshot().bytes().length();
        assertThat(snapshotBytes).isLessThan(2 * entryBytes);
      }
    }
    assertThat(history.entries()).hasSizeLessThan(100_000);
  }

  @Test
  void onlyTheNewestLongResultsAreKeptButNoRepeatActs() {
    LongFunction<LoggedChange> asking =
        id ->
            new LoggedChange(
                state.at().index() + 1, 1, new LogChange(id, 0, "tally", Tally.change(id, 40_000)));
    LongStream.range(0, 1_000).forEach(id -> state.apply(asking.apply(id)));
    assertThat(state.snapshot().bytes().length()).isLessThan(5 << 20);
    state = new ControlState(kinds, state.snapshot());

    assertThat(state.apply(asking.apply(0)).outcome()).isInstanceOf(Outcome.Unknown.class);
    assertThat(state.apply(asking.apply(999)).outcome().orThrow().result()).hasSize(40_000);
    assertThat(state.part(Tally.KIND).numbers).hasSize(1_000);
  }
}
