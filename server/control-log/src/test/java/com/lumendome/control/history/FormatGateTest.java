package com.lumendome.control.history;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.control.ControlPart;
import com.lumendome.control.ControlView;
import com.lumendome.control.Format;
import com.lumendome.control.FormatGate;
import com.lumendome.control.Outcome;
import com.lumendome.control.PartKind;
import com.lumendome.control.Tally;
import com.lumendome.control.wire.LogExcerpt;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FormatGateTest {
  /** Notes what it sees of the rest of the state whenever it is called. */
  private static final class Onlooker implements ControlPart {
    static final PartKind<Onlooker> KIND = PartKind.since(Format.OF_0_7, "onlooker", Onlooker::new);

    final List<String> seen = new ArrayList<>();
    private final ControlView state;

    Onlooker(ControlView state) {
      this.state = state;
    }

    @Override
    public byte[] apply(long index, byte[] change) {
      seen.add("applied beside " + state.part(Tally.KIND).numbers);
      return change;
    }

    @Override
    public void convert(Format to, long index) {
      seen.add("converted to " + to.release() + " at " + index);
    }

    @Override
    public void save(DataOutput out) throws IOException {
      out.writeByte(0);
    }

    @Override
    public void load(DataInput in) throws IOException {
      in.readByte();
      seen.add("loaded past the gate: " + state.has(Format.OF_0_7));
    }
  }

  private final List<PartKind<?>> kinds = List.of(Tally.KIND, Onlooker.KIND);
  private final LogHistory history = new LogHistory(LogSnapshot.NONE);
  private final ControlState state = new ControlState(kinds, LogSnapshot.NONE);

  private Outcome commit(LogChange change) {
    LoggedChange entry = new LoggedChange(state.index() + 1, 1, change);
    history.put(entry);
    return state.apply(entry).outcome();
  }

  private CompletableFuture<Outcome> propose(PartKind<?> part, byte[] change) {
    return CompletableFuture.completedFuture(
        commit(new LogChange(state.index(), state.index(), part.name(), change)));
  }

  private void beginAsRelease06() {
    commit(new LogChange(-1, 0, "", "r1,r2,r3".getBytes(UTF_8)));
  }

  @Test
  void aNewLogBeginsPastTheGateAndConvertsNothing() {
    commit(LogChange.newTerm(-1, List.of("r1")));
    FormatGate.pass(this::propose).join().orThrow();

    assertThat(state.has(Format.NEWEST)).isTrue();
    assertThat(state.part(FormatGate.KIND).isMidUpgradeTo(Format.NEWEST)).isFalse();
    assertThat(state.part(Onlooker.KIND).seen).isEmpty();
  }

  @Test
  void anOldLogStaysReadableByTheLastReleaseUnderANewLeader() throws IOException {
    beginAsRelease06();
    commit(LogChange.newTerm(-2, List.of("r1")));

    assertThat(propose(Onlooker.KIND, new byte[0]).join()).isInstanceOf(Outcome.Refused.class);
    assertThat(FormatGate.finish(this::propose).join()).isInstanceOf(Outcome.Refused.class);
    assertThatThrownBy(() -> state.require(Format.OF_0_7, "publishing"))
        .hasMessageContainingAll("publishing", "lumen upgrade finish");
    assertThat(new String(state.snapshot().bytes().from(0).readAllBytes(), ISO_8859_1))
        .doesNotContain("format", "onlooker");
    assertThat(new ControlState(kinds, state.snapshot()).has(Format.OF_0_7)).isFalse();
  }

  @Test
  void theGateConvertsEachPartOnceAndIsSavedAtOnce() {
    beginAsRelease06();
    propose(Tally.KIND, Tally.change(7, Long.BYTES)).join().orThrow();
    history.compact(state.snapshot());
    assertThat(state.isDueToBeSaved(history)).isFalse();

    FormatGate.pass(this::propose).join().orThrow();
    FormatGate.pass(this::propose).join().orThrow();
    propose(Onlooker.KIND, new byte[0]).join().orThrow();

    assertThat(state.part(Onlooker.KIND).seen)
        .containsExactly("converted to 0.7 at 3", "converted to 0.8 at 3", "applied beside [7]");
    assertThat(state.isDueToBeSaved(history)).isTrue();
    assertThat(new ControlState(kinds, state.snapshot()).part(Onlooker.KIND).seen)
        .containsExactly("loaded past the gate: true");
  }

  /** Each entry is given as release 0.7 wrote it. */
  @Test
  void theLastReleasesOwnUpgradeLeadsOnlyToItsFormat() throws IOException {
    beginAsRelease06();
    propose(FormatGate.KIND, "\"PASS\"".getBytes(UTF_8)).join().orThrow();
    propose(FormatGate.KIND, "\"FINISH\"".getBytes(UTF_8)).join().orThrow();
    commit(LogChange.newTerm(-2, List.of("r1")));

    assertThat(state.has(Format.OF_0_8)).isFalse();
    assertThat(new String(LogExcerpt.of(state.excerpt(List.of())).bytes(), ISO_8859_1))
        .endsWith("{\"format\":2,\"passed_at\":2,\"finished\":true}");

    FormatGate.pass(this::propose).join().orThrow();
    ControlState loaded = new ControlState(kinds, state.snapshot());

    assertThat(loaded.isBefore(Format.OF_0_7, 2)).isFalse();
    assertThat(loaded.isBefore(Format.OF_0_8, 4)).isTrue();
    assertThat(loaded.isBefore(Format.OF_0_8, 5)).isFalse();
    assertThat(loaded.part(FormatGate.KIND).isMidUpgradeTo(Format.OF_0_7)).isFalse();
    assertThat(loaded.part(FormatGate.KIND).isMidUpgradeTo(Format.OF_0_8)).isTrue();
  }

  @Test
  void aLogThatTheLastReleaseBeganIsConvertedByOneStepAndSavedAtOnce() {
    commit(new LogChange(-1, 2, "", "r1,r2,r3".getBytes(UTF_8)));
    history.compact(state.snapshot());
    assertThat(state.part(FormatGate.KIND).reminder()).isPresent();

    FormatGate.pass(this::propose).join().orThrow();
    FormatGate.finish(this::propose).join().orThrow();

    assertThat(state.part(Onlooker.KIND).seen).containsExactly("converted to 0.8 at 2");
    assertThat(state.isDueToBeSaved(history)).isTrue();
    assertThat(new ControlState(kinds, state.snapshot()).part(FormatGate.KIND).reminder())
        .isEmpty();
  }

  @Test
  void anUpgradeIsUnfinishedUntilItsLastEntry() {
    beginAsRelease06();
    FormatGate.pass(this::propose).join().orThrow();
    ControlState cutShort =
        new ControlState(
            List.of(), state.excerpt(List.of()).writeTo(SnapshotBytes.Writer.onHeap()));
    FormatGate.finish(this::propose).join().orThrow();

    assertThat(cutShort.part(FormatGate.KIND).isMidUpgradeTo(Format.NEWEST)).isTrue();
    assertThat(state.part(FormatGate.KIND).isMidUpgradeTo(Format.NEWEST)).isFalse();
  }
}
