package com.lumendome.traces.store;

import static com.lumendome.state.erasures.Erasures.FIRST_GENERATION;
import static com.lumendome.traces.UploadResult.RETRY;
import static com.lumendome.traces.UploadResult.SAVED;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.control.Format;
import com.lumendome.state.MemoryLog;
import com.lumendome.state.erasures.ErasureChange.EraseShow;
import com.lumendome.traces.Chunks;
import com.lumendome.traces.UploadResult;
import com.lumendome.traces.disk.MemoryStorage;
import com.lumendome.traces.wire.Entry;
import com.lumendome.traces.wire.ShowDelete;
import com.lumendome.traces.wire.TraceCodec;
import com.lumendome.traces.wire.TraceMessage;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The delete of everybody's traces of a show. */
class ShowDeleteTest {
  private static final Entry DELETE = new ShowDelete(Chunks.SHOW, FIRST_GENERATION).tombstone();
  private static final Entry.Chunk OLD = Chunks.of("ann", 0);
  private static final Entry.Chunk LATER = Chunks.of("ann", 1);

  private final Group group = new Group();

  @Test
  void itSparesOtherShowsAndBansNobody() {
    Entry.Chunk other = Chunks.of(Chunks.OTHER_SHOW, "ann", 0, 0);
    List.of(OLD, other).forEach(group::result);
    assertThat(group.await(group.saveAt("a", DELETE))).isEqualTo(SAVED);
    assertThat(group.result(LATER)).isEqualTo(SAVED);
    group.run(3);
    for (String store : Group.ONE.getFirst()) {
      assertThat(group.held(store))
          .containsExactlyInAnyOrder(Chunks.id(other), Chunks.id(group.present(LATER)));
      assertThat(group.health(store).unpurgedDeletes()).isZero();
    }
  }

  @Test
  void aStoreThatMissedItBringsNothingBackAndSavesNothingThatWouldBeErased() {
    group.result(OLD);
    group.run(0.5);
    group.cut.addAll(List.of("a>c", "b>c", "c>a", "c>b"));
    assertThat(group.await(group.saveAt("a", DELETE))).isEqualTo(SAVED);
    CompletableFuture<UploadResult> unaware = group.saveAt("c", LATER);
    group.cutFromLog.add("c");
    group.cut.clear();
    assertThat(group.await(unaware)).isEqualTo(RETRY);
    assertThat(group.await(group.saveAt("c", group.present(LATER)))).isEqualTo(SAVED);
    assertThat(group.health("c").unpurgedDeletes()).as("until it hears the log").isPositive();
    group.run(1);
    assertThat(List.of("a", "b"))
        .allMatch(store -> group.held(store).equals(List.of(Chunks.id(group.present(LATER)))));
    List<Entry.Chunk> exported = new ArrayList<>();
    assertThat(group.export(List.of(List.of("c", "a", "b")), group.lastEntry(), exported::add))
        .isEmpty();
    assertThat(exported).map(Chunks::id).containsExactly(Chunks.id(group.present(LATER)));
    group.cutFromLog.clear();
    group.run(1);
    assertThat(Group.ONE.getFirst())
        .allMatch(store -> group.held(store).equals(List.of(Chunks.id(group.present(LATER)))));
  }

  /** Its command still deletes until the upgrade is finished. */
  @Test
  void oneOfRelease07IsCarriedOutAndUndoneByNoLateCopy() {
    MemoryLog log = new MemoryLog().beginIn(Format.OF_0_7);
    Group old = new Group(Group.ONE.getFirst(), 1, _ -> log, () -> {});
    assertThat(old.result(OLD)).isEqualTo(SAVED);
    new EraseShow(Chunks.SHOW.toString(), FIRST_GENERATION, "next").proposeTo(log).join().orThrow();
    old.run(1);
    old.peersOf("site").send("a", TraceCodec.encode(new TraceMessage.Upload(OLD)));
    assertThat(old.result(LATER)).isEqualTo(SAVED);
    old.run(3);
    for (String store : Group.ONE.getFirst()) {
      assertThat(old.held(store)).containsExactly(Chunks.id(LATER.inGeneration(FIRST_GENERATION)));
      assertThat(old.health(store).unpurgedDeletes()).isZero();
    }
  }

  @Test
  void aCopyOfAnUploadThatWasHeldUpDoesNotUndoIt() {
    group.result(OLD);
    group.await(group.saveAt("a", DELETE));
    group.peersOf("site").send("a", TraceCodec.encode(new TraceMessage.Upload(OLD)));
    group.run(1);
    assertThat(group.held("a")).isEmpty();
  }

  @Test
  void crowdMapsAreMadeAnewFromLaterViewers() {
    IntStream.range(0, 5).forEach(i -> group.result(Chunks.of("v" + i, 0)));
    assertThat(group.mapAfter(3)).isNotNull();
    group.await(group.saveAt("a", DELETE));
    assertThat(group.mapAfter(10)).isNull();
    IntStream.range(0, 5).forEach(i -> group.result(Chunks.of("v" + i, 0)));
    assertThat(group.mapAfter(30)).isNotNull();
  }

  @Test
  void aStoreThatHasYetToHearOfItGivesNoCrowdMap() {
    IntStream.range(0, 5).forEach(i -> group.result(Chunks.of("v" + i, 0)));
    group.cutFromLog.add("c");
    assertThat(group.await(group.saveAt("a", DELETE))).isEqualTo(SAVED);
    group.cut.addAll(List.of("site>a", "site>b"));
    assertThat(group.mapAfter(10)).isNull();
  }

  @Test
  void crowdMapsAreMadeOfAllGenerationsThatAreKept() {
    IntStream.range(0, 3).forEach(i -> group.result(Chunks.of("v" + i, 0)));
    group.commit(log -> log.rebuild(1));
    group.run(1);
    IntStream.range(2, 5).forEach(i -> group.result(Chunks.of("v" + i, 0)));
    assertThat(group.mapAfter(3)).isNotNull();
  }

  @Test
  void oneThatTwoStoresCannotHearErasesNothing() {
    group.result(OLD);
    group.cutFromLog.addAll(List.of("a", "b", "site"));
    group.cut.addAll(List.of("a>c", "b>c", "c>a"));
    assertThat(group.await(group.saveAt("c", DELETE))).isEqualTo(RETRY);
    assertThat(group.result(LATER)).isEqualTo(SAVED);
    group.cutFromLog.clear();
    group.cut.clear();
    group.run(5);
    assertThat(Group.ONE.getFirst())
        .allMatch(store -> group.held(store).equals(Chunks.ids(List.of(OLD, LATER))));
  }

  @Test
  void storesThatAllGoBackEraseAgainBeforeTheyServeAndLoseNothingSavedSince() {
    group.result(OLD);
    group.run(1);
    List<String> all = Group.ONE.getFirst();
    List<MemoryStorage> copies =
        all.stream().map(store -> group.disks.get(store).backup()).toList();
    assertThat(group.await(group.saveAt("a", DELETE))).isEqualTo(SAVED);
    group.run(1);
    group.cutFromLog.addAll(all);
    all.forEach(store -> group.restartWith(store, copies.get(all.indexOf(store))));
    group.run(5);
    assertThat(group.await(group.saveAt("a", LATER))).isEqualTo(RETRY);
    assertThat(group.export(Group.ONE, new HashSet<>())).as("its gaps").isNotEmpty();
    assertThat(group.health("a").obstacle()).contains("control log");
    group.cutFromLog.clear();
    group.run(1);
    assertThat(group.result(LATER)).isEqualTo(SAVED);
    group.run(1);
    assertThat(all)
        .allMatch(store -> group.held(store).equals(List.of(Chunks.id(group.present(LATER)))));
  }

  @Test
  void aSiteThatMissedItMovesNoUploadPastIt() {
    group.cutFromLog.add("site");
    group.await(group.saveAt("a", DELETE));
    assertThat(group.result(OLD)).isEqualTo(RETRY);
    assertThat(group.held("a")).isEmpty();
    assertThat(group.result(LATER)).as("once the stores have told it").isEqualTo(SAVED);
  }
}
