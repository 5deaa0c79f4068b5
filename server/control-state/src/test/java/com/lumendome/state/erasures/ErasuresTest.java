package com.lumendome.state.erasures;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.control.DenialHolder.Ask;
import com.lumendome.control.DenialHolder.Lost;
import com.lumendome.control.DenialHolder.Repeat;
import com.lumendome.control.Format;
import com.lumendome.control.FormatGate;
import com.lumendome.control.Outcome;
import com.lumendome.control.Proposer;
import com.lumendome.control.replica.LogWorld;
import com.lumendome.control.replica.SimulatedDisk;
import com.lumendome.host.Json;
import com.lumendome.media.Digest;
import com.lumendome.state.MemoryLog;
import com.lumendome.state.erasures.ErasureChange.BanViewers;
import com.lumendome.state.erasures.ErasureChange.CloseGenerations;
import com.lumendome.state.erasures.ErasureChange.EraseGenerations;
import com.lumendome.state.erasures.ErasureChange.EraseShow;
import com.lumendome.state.erasures.ErasureChange.RestoreEras;
import com.lumendome.state.erasures.ErasureChange.TakeOverStores;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ErasuresTest {
  private static final Digest SHOW = Digest.of(new byte[1]);
  private static final String ID = SHOW.toString();
  private static final BanViewers ANN = new BanViewers(List.of(Ban.of("ann", SHOW).key()), false);

  private final MemoryLog log = new MemoryLog("ours");

  @Test
  void aBanCoversItsNameInItsShowOrInAll() {
    commit(log, ANN, ANN, new BanViewers(List.of(Ban.of("bob", Digest.ZERO).key()), false));
    Erasures erasures = Erasures.in(log);
    Digest other = Digest.of(new byte[2]);
    assertThat(List.of(erasures.bans("ann", SHOW), erasures.bans("bob", other))).containsOnly(true);
    assertThat(List.of(erasures.bans("ann", other), erasures.bans("Ann", SHOW)))
        .containsOnly(false);
    assertThat(erasures.banCount()).isEqualTo(2);
  }

  @Test
  void aNameThatUnicodeOnlyComposesInAnotherWayIsAnotherViewers() {
    commit(log, new BanViewers(List.of(Ban.of("\ufa19\u7530", Digest.ZERO).key()), false));
    assertThat(
            Stream.of("\ufa19\u7530", "\u795e\u7530")
                .map(name -> Erasures.in(log).bans(name, SHOW)))
        .containsExactly(true, false);
  }

  @Test
  void aQuarterOfAMillionBansFitTheLogsChangesAndOutlastASnapshot() throws IOException {
    List<Ban> bans = quarterOfAMillionBans();
    for (BanViewers batch : BanViewers.inBatches(bans, false)) {
      assertThat(Json.write(batch).length).isLessThan(Proposer.MAX_CHANGE_BYTES);
      commit(log, batch);
    }
    assertThat(throughASnapshot().bansAfter(0, Integer.MAX_VALUE).equals(bans)).isTrue();
  }

  @Test
  void theyReachASiteThatFollowsOneThatWasDownAndOneWithAnEmptyDisk() {
    LogWorld world = LogWorld.founded(1);
    world.kill("s2");
    List<Ban> bans = quarterOfAMillionBans();
    for (BanViewers batch : BanViewers.inBatches(bans, false)) {
      world.finish(batch.proposeTo(world.log("o1"))).orThrow();
    }
    world.start("s2");
    world.restartOn("o1", new SimulatedDisk());

    for (String id : LogWorld.FOLLOWERS) {
      world.runUntil(5_000, () -> Erasures.in(world.log(id)).banCount() == bans.size());
      assertThat(Erasures.in(world.log(id)).bansAfter(0, Integer.MAX_VALUE).equals(bans)).isTrue();
    }
  }

  private static List<Ban> quarterOfAMillionBans() {
    return IntStream.range(0, 260_000).mapToObj(i -> Ban.of("v" + i, SHOW)).toList();
  }

  @Test
  void aShowsDeleteErasesTheErasThatItHasClosed() {
    commit(
        log,
        new RestoreEras(ID, Set.of("theirs")),
        new CloseGenerations(ID, Set.of(), "second", 0));
    assertThat(Erasures.in(log).summary().of(ID).erased()).isEmpty();
    EraseGenerations erasure = secondStep(log);
    commit(
        log,
        new CloseGenerations(ID, Set.of(), "third", 0),
        erasure,
        new RestoreEras(ID, Set.of("ours")));
    assertThat(Erasures.in(log).summary().of(ID))
        .isEqualTo(
            new ShowEras(
                Erasures.FIRST_GENERATION, Set.of("second", "third"), Set.of("ours", "theirs")));
    assertThat(Erasures.in(log).generations().of(SHOW).erased()).containsExactly(0);
  }

  @Test
  void nothingIsErasedThatThisRunOfTheLogHasNotSeenClosed() {
    commit(log, new CloseGenerations(ID, Set.of(), "second", 0));
    EraseGenerations erasure = secondStep(log);
    assertThat(erasure.proposeTo(new MemoryLog("ours")).join()).isInstanceOf(Outcome.Refused.class);
    log.rebuild(1);
    assertThat(erasure.proposeTo(log).join()).isInstanceOf(Outcome.Refused.class);
    assertThat(new EraseShow(ID, 1, "e").proposeTo(log).join()).isInstanceOf(Outcome.Refused.class);
  }

  @Test
  void eachRebuildAndTheGateOpenAGenerationAndARebuildBeforeTheGateDoesNot() {
    log.beginIn(Format.OF_0_7).rebuild(1);
    assertThat(Erasures.in(log).generation(SHOW)).isZero();
    assertThat(new CloseGenerations(ID, Set.of(), "e", 0).proposeTo(log).join())
        .isInstanceOf(Outcome.Refused.class);
    FormatGate.pass(log).join().orThrow();
    int atGate = Erasures.in(log).generation(SHOW);
    log.rebuild(2);
    int rebuilt = Erasures.in(log).generation(SHOW);
    delete(log, "second");
    assertThat(Erasures.in(log).generations().of(SHOW).erased())
        .containsExactlyInAnyOrder(0, atGate, rebuilt);
  }

  @Test
  void aDeleteOfRelease07ErasesItsEraAndTheRestoredOnesOnce() {
    commit(
        log.beginIn(Format.OF_0_7),
        new RestoreEras(ID, Set.of("theirs")),
        new EraseShow(ID, 1, "second"),
        new EraseShow(ID, 1, "repeat"),
        new RestoreEras(ID, Set.of("ours")));
    assertThat(Erasures.in(log).summary().of(ID))
        .isEqualTo(
            new ShowEras(Erasures.FIRST_GENERATION, Set.of("second"), Set.of("ours", "theirs")));
  }

  @Test
  void duringAnUpgradeNothingIsDeletedUntilTheStoresAreTakenOverWhichHappensOnce() {
    FormatGate.pass(log.beginIn(Format.OF_0_6)).join().orThrow();
    assertThat(ANN.proposeTo(log).join()).isInstanceOf(Outcome.Refused.class);
    assertThat(new CloseGenerations(ID, Set.of(), "e", 0).proposeTo(log).join())
        .isInstanceOf(Outcome.Refused.class);
    commit(
        log,
        new TakeOverStores(Set.of(7L), Map.of(ID, 3)),
        ANN,
        new TakeOverStores(Set.of(8L), Map.of(ID, 4)));
    ErasureSummary summary = Erasures.in(log).summary();
    assertThat(LongStream.of(7, 8, summary.newLineage(-1)).mapToObj(summary::owns))
        .containsExactly(true, false, true);
    assertThat(Erasures.in(new MemoryLog("other")).summary().owns(summary.newLineage(-1)))
        .isFalse();
    assertThat(Erasures.in(log).countedGeneration(SHOW)).isEqualTo(3);
  }

  @Test
  void aCopyThatIsHandedBackDoesNotCutAnUpgradeShort() {
    commit(log, new TakeOverStores(Set.of(7L), Map.of()), ANN);
    MemoryLog restored = new MemoryLog("ours").beginIn(Format.OF_0_6);
    FormatGate.pass(restored).join().orThrow();
    for (Lost lost : Erasures.in(log).missingFrom(restored, 0)) {
      restored.propose(Erasures.KIND, ((Repeat) lost).change()).join().orThrow();
    }
    assertThat(Erasures.in(restored).bans("ann", SHOW)).isTrue();
    assertThat(Erasures.in(restored).summary().awaitsImport()).isTrue();
  }

  @Test
  void aSnapshotHoldsAll() throws IOException {
    commit(log, new TakeOverStores(Set.of(7L), Map.of()), ANN);
    log.rebuild(1);
    delete(log, "second");
    Erasures loaded = throughASnapshot();
    assertThat(loaded.generations()).isEqualTo(Erasures.in(log).generations());
    assertThat(loaded.summary()).isEqualTo(Erasures.in(log).summary());
    assertThat(loaded.fingerprint()).isEqualTo(Erasures.in(log).fingerprint()).isNotZero();
  }

  @Test
  void soDoesOneOfRelease07() throws IOException {
    commit(log.beginIn(Format.OF_0_7), new TakeOverStores(Set.of(7L), Map.of()), ANN);
    delete(log, "second");
    Erasures loaded = throughASnapshot();
    assertThat(loaded.summary()).isEqualTo(Erasures.in(log).summary());
    assertThat(loaded.fingerprint()).isEqualTo(Erasures.in(log).fingerprint()).isNotZero();
  }

  @ParameterizedTest
  @EnumSource(names = {"OF_0_7", "OF_0_8"})
  void aPartedCopyHandsBansBackAndOnlyAsksAboutAShow(Format format) {
    commit(log.beginIn(format), new TakeOverStores(Set.of(7L), Map.of()), ANN);
    delete(log, "second");
    MemoryLog restored = new MemoryLog("ours").beginIn(format);
    for (Lost lost : Erasures.in(log).missingFrom(restored, 0)) {
      if (lost instanceof Repeat(byte[] change)) {
        restored.propose(Erasures.KIND, change).join().orThrow();
      }
    }
    assertThat(Erasures.in(restored).bans("ann", SHOW)).isTrue();
    assertThat(Erasures.in(restored).summary().owns(7)).isTrue();
    assertThat(Erasures.in(restored).generation(SHOW)).isZero();
    assertThat(Erasures.in(log).missingFrom(restored, 0))
        .singleElement()
        .isInstanceOfSatisfying(Ask.class, ask -> assertThat(ask.text()).contains("--show " + ID));

    delete(restored, "again");
    assertThat(Erasures.in(log).missingFrom(restored, 0)).isEmpty();
  }

  private static void delete(MemoryLog in, String nextEra) {
    if (in.has(Format.OF_0_8)) {
      commit(in, new CloseGenerations(ID, Set.of(), nextEra, 0));
      commit(in, secondStep(in));
    } else {
      commit(in, new EraseShow(ID, 1, nextEra));
    }
  }

  private static EraseGenerations secondStep(MemoryLog in) {
    return Erasures.in(in).generations().erasureOf(SHOW);
  }

  private static void commit(MemoryLog to, ErasureChange... changes) {
    Stream.of(changes).forEach(change -> change.proposeTo(to).join().orThrow());
  }

  private Erasures throughASnapshot() throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    Erasures.in(log).save(new DataOutputStream(bytes));
    Format format = log.has(Format.OF_0_8) ? Format.OF_0_8 : Format.OF_0_7;
    Erasures loaded = Erasures.in(new MemoryLog("ours").beginIn(format));
    loaded.load(new DataInputStream(new ByteArrayInputStream(bytes.toByteArray())));
    return loaded;
  }
}
