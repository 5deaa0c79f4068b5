package com.lumendome.traces.disk;

import static com.lumendome.traces.Chunks.SHOW;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.state.erasures.Erasures;
import com.lumendome.traces.Chunks;
import com.lumendome.traces.wire.ClosedGeneration;
import com.lumendome.traces.wire.Entry;
import com.lumendome.traces.wire.Entry.Tombstone;
import com.lumendome.traces.wire.MapWindow;
import java.util.List;
import org.junit.jupiter.api.Test;

class LedgerTest {
  private static final Tombstone DELETE_ANN = new Tombstone(SHOW, "ann");

  private final Ledger ledger = new Ledger(new MemoryStorage(), 1, "");

  @Test
  void aChunkThatWasLeftOutOfCrowdMapsStaysOutOnANewDisk() {
    Ledger first = new Ledger(new MemoryStorage(), 1, "agreed-");
    first.add(Chunks.of("ann", 0));
    Ledger replacement = new Ledger(new MemoryStorage(), 2, "");

    copyStream(1, first, replacement);

    assertThat(replacement.holds(Chunks.of("ann", 0))).isTrue();
    assertThat(replacement.index().sample(new MapWindow(Chunks.SHOW, 0), 48, 1 << 20))
        .as("left out before")
        .isEmpty();
  }

  @Test
  void soDoesOneThatIsNotedOnlyAtALaterStartButNotItsViewersNextChunk() {
    MemoryStorage disk = new MemoryStorage();
    new Ledger(disk, 6, "agreed-").copy(new Position(7, 1), Chunks.of("ann", 0));
    Ledger restarted = new Ledger(disk, 8, "agreed-");
    restarted.noteLeftOut(7, restarted.head(7));

    copyStream(7, restarted, ledger);
    copyStream(8, restarted, ledger);
    ledger.add(Chunks.of("ann", 1));

    assertThat(Chunks.ids(ledger.index().sample(new MapWindow(SHOW, 0), 48, 1 << 20)))
        .containsExactly(Chunks.id(Chunks.of("ann", 1)));
  }

  @Test
  void aRunThatIsLeftOutCoversJustItsNewChunksOnANewDisk() {
    Ledger first = new Ledger(new MemoryStorage(), 7, "fan-");
    first.add(Chunks.of("fan-held", 0));
    List<Entry> run =
        List.of(Chunks.of("fan-held", 0), Chunks.of("ann", 0), Chunks.of("fan-last", 0));
    first.leaveOutNext(run);
    run.forEach(first::add);
    first.add(Chunks.of("fan-next", 0));

    copyStream(7, first, ledger);
    assertThat(ledger.index().sample(new MapWindow(SHOW, 0), 48, 1 << 20))
        .extracting(Entry::viewer)
        .containsExactlyInAnyOrder("fan-held", "fan-next");
  }

  private static void copyStream(long stream, Ledger from, Ledger to) {
    from.read(stream, 0, 10, 1 << 20)
        .forEach(entry -> to.copy(new Position(stream, to.head(stream) + 1), entry));
  }

  @Test
  void aStreamIsCopiedOnlyInOrder() {
    ledger.copy(new Position(9, 2), Chunks.of("ann", 1));
    assertThat(ledger.heads()).isEmpty();
    ledger.copy(new Position(9, 1), Chunks.of("ann", 0));
    ledger.copy(new Position(9, 1), Chunks.of("bob", 0));
    assertThat(Chunks.ids(ledger.page(null, 1 << 20, false)))
        .containsExactly(Chunks.id(Chunks.of("ann", 0)));
  }

  @Test
  void aTombstoneThatStoodInForAChunkReachesAStoreThatHasTheChunk() {
    Ledger third = new Ledger(new MemoryStorage(), 3, "");
    third.copy(new Position(9, 1), Chunks.of("ann", 0));
    ledger.copy(new Position(9, 1), DELETE_ANN);

    List<Entry> lacking = ledger.read(1, third.head(1), 10, 1 << 20);
    assertThat(lacking).containsExactly(DELETE_ANN);
    third.copy(new Position(1, 1), lacking.getFirst());
    assertThat(third.page(null, 1 << 20, false)).containsExactly(DELETE_ANN);
  }

  @Test
  void aChunkThatIsInTwoGenerationsIsReadAndCountedOnceAndOutlastsTheFirst() {
    int later = Erasures.MAX_GENERATION + 1;
    List.of(0, 1).forEach(number -> ledger.add(Chunks.of("ann", number)));
    List.of(1, 2).forEach(number -> ledger.add(Chunks.of("ann", number).inGeneration(later)));
    assertThat(ledger.chunksOf(SHOW).total()).isEqualTo(3);
    assertThat(ledger.page(null, 1 << 20, false)).hasSize(3);

    ledger.add(new ClosedGeneration(SHOW, 0, later).note());
    ledger.eraseGeneration(SHOW, 0);

    assertThat(Chunks.ids(ledger.page(null, 1 << 20, false)))
        .containsExactly(
            Chunks.id(Chunks.of("ann", 1).inGeneration(later)),
            Chunks.id(Chunks.of("ann", 2).inGeneration(later)));
  }

  @Test
  void aStreamWithAHoleIsNotPassedOn() {
    List.of(0, 1, 2).forEach(number -> ledger.add(Chunks.of("ann", number)));
    ledger.apply(List.of(new Storage.Change(Layout.log(1, 2), null)));
    assertThatThrownBy(() -> ledger.read(1, 0, 10, 1 << 20))
        .hasMessageContaining("missing from its disk");
  }

  @Test
  void aDeleteEmptiesEveryWindowThatAChunkTouched() {
    ledger.add(Chunks.of("ann", 3));
    List<MapWindow> windows = List.of(MapWindow.of(SHOW, 15), MapWindow.of(SHOW, 16));
    assertThat(windows).allMatch(window -> ledger.index().sample(window, 48, 1 << 20).size() == 1);
    ledger.add(DELETE_ANN);
    assertThat(windows).allMatch(window -> ledger.index().sample(window, 48, 1 << 20).isEmpty());
  }
}
