package com.lumendome.traces.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.traces.Chunks;
import com.lumendome.traces.UploadResult;
import com.lumendome.traces.disk.ChunkAges;
import com.lumendome.traces.disk.MemoryStorage;
import com.lumendome.traces.wire.Entry;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three stores that keep traces for 30 days. Their clocks are set by hand. */
class ExpiryTest {
  private static final Optional<Duration> KEEP = Optional.of(Duration.ofDays(30));
  private static final Instant START = Instant.parse("2027-01-01T00:00:00Z");
  private static final List<String> ALL = List.of("a", "b", "c");

  private final Group group = new Group();
  private final Entry.Chunk old = Chunks.of("ann", 0);
  private final Entry.Chunk young = Chunks.of("ann", 1);

  @BeforeEach
  void saveOneOnDay0AndOneOnDay10() {
    assertThat(group.result(old)).isEqualTo(UploadResult.SAVED);
    group.run(1);
    day(0, Optional.empty(), ALL);
    assertThat(group.result(young)).isEqualTo(UploadResult.SAVED);
    group.run(1);
    day(10, Optional.empty(), ALL);
  }

  @Test
  void byDefaultNothingExpires() {
    day(10_000, Optional.empty(), ALL);
    assertAllHold(old, young);
  }

  @Test
  void eachChunkGoesAtItsOwnTimeAndNobodyIsBanned() {
    day(29.99, KEEP, ALL);
    assertAllHold(old, young);
    day(30, KEEP, ALL);
    assertAllHold(young);
    day(40, KEEP, ALL);
    assertAllHold();

    assertThat(group.result(Chunks.of("ann", 2))).isEqualTo(UploadResult.SAVED);
    day(41, KEEP, ALL);
    assertAllHold(Chunks.of("ann", 2));
  }

  @Test
  void oneClockThatLeapsAheadDeletesNothing() {
    slip(1_000, List.of("a"));
    day(11, KEEP, List.of("b", "c"));
    assertAllHold(old, young);
    day(30, KEEP, List.of("b", "c"));
    assertAllHold(young);
  }

  @ParameterizedTest
  @ValueSource(ints = {1_000, -1_000})
  void twoClocksThatSlipAtDifferentTimesDeleteNothing(int wrongDay) {
    for (String store : List.of("a", "b")) {
      assertThat(group.result(Chunks.of(store, 0))).isEqualTo(UploadResult.SAVED);
      group.run(1);
      slip(wrongDay, List.of(store));
      day(10, KEEP, ALL);
    }
    assertAllHold(old, young, Chunks.of("a", 0), Chunks.of("b", 0));
  }

  @ParameterizedTest
  @ValueSource(strings = {"while they run", "over a restart", "over a reboot"})
  void clocksThatLeapAheadTogetherDeleteNothing(String when) {
    if (!when.equals("while they run")) {
      ALL.forEach(group::crash);
    }
    ALL.forEach(store -> group.setWallClock(store, at(1_000), KEEP));
    switch (when) {
      case "over a restart" -> ALL.forEach(group::restart);
      case "over a reboot" -> ALL.forEach(group::reboot);
      default -> {}
    }
    group.run(128);
    assertAllHold(old, young);
    slip(10, ALL);
    day(29.99, KEEP, ALL);
    assertAllHold(old, young);
    day(30.01, KEEP, ALL);
    assertAllHold(young);
  }

  @Test
  void clocksThatAreBehindTogetherDateNothingEarly() {
    Entry.Chunk third = Chunks.of("ann", 2);
    assertThat(group.result(third)).isEqualTo(UploadResult.SAVED);
    slip(-1_000, ALL);
    ALL.forEach(group::restart);
    group.run(10);
    day(11, KEEP, ALL);
    assertAllHold(old, young, third);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void aStopCountsIfAnyMachineHasMeasuredIt(int reboots) {
    ALL.forEach(group::crash);
    day(30, KEEP, ALL, 0);
    ALL.subList(0, reboots).forEach(group::reboot);
    ALL.subList(reboots, 3).forEach(group::restart);
    day(30, KEEP, ALL, 140);
    assertAllHold(young);
  }

  @Test
  void aStoreThatRebootedHasItsStopMeasuredBeforeItLearnsAges() {
    group.crash("a");
    day(15, KEEP, ALL, 2);
    group.reboot("a");
    TraceStore back = group.stores.get("a");
    ChunkAges.Marks left = group.stores.get("b").marks();
    ChunkAges.Marks right = group.stores.get("c").marks();
    for (int tick = 0; !back.learnAges(left, right, KEEP); tick++) {
      assertThat(tick).isLessThan(100);
      group.run(0.025);
    }
    group.run(2);
    assertThat(back.marks().heads().keySet())
        .containsExactly(at(0).toEpochMilli(), at(10).toEpochMilli(), at(15).toEpochMilli());
  }

  @Test
  void aMachineWhoseStoreStoppedEarlierStillMeasuresTheOthersStop() {
    group.crash("c");
    group.run(5);
    day(11, KEEP, ALL, 5);
    ALL.forEach(group::crash);
    day(30, KEEP, ALL, 0);
    List.of("a", "b").forEach(group::reboot);
    group.restart("c");
    day(30, KEEP, ALL, 140);
    assertAllHold(young);
  }

  @Test
  void aStopThatNoMachineHasMeasuredDelaysExpiryByItsLength() {
    ALL.forEach(group::crash);
    day(15, KEEP, ALL, 0);
    ALL.forEach(group::reboot);
    day(34.99, KEEP, ALL, 140);
    assertAllHold(old, young);
    day(35, KEEP, ALL);
    assertAllHold(young);
  }

  @Test
  void theTimeForWhichTheDisksWereFullOutlastsARebootOfAll() {
    ALL.forEach(store -> group.disks.get(store).setNearlyFull(true));
    group.run(1);
    day(25, KEEP, ALL, 5);
    ALL.forEach(group::crash);
    ALL.forEach(store -> group.disks.get(store).setNearlyFull(false));
    ALL.forEach(group::reboot);
    day(25, KEEP, ALL, 5);
    day(30.01, KEEP, ALL, 140);
    assertAllHold(young);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fullDisksThatRebootLoseNotEvenPartOfADay(boolean noByteFree) {
    ALL.forEach(store -> group.disks.get(store).setNearlyFull(true));
    ALL.forEach(store -> group.disks.get(store).setFull(noByteFree));
    group.run(1);
    day(25, KEEP, ALL, 5);
    day(25.9, KEEP, ALL, 5);
    ALL.forEach(group::crash);
    ALL.forEach(store -> group.disks.get(store).setNearlyFull(false));
    ALL.forEach(store -> group.disks.get(store).setFull(false));
    ALL.forEach(group::reboot);
    day(29.99, KEEP, ALL);
    assertAllHold(old, young);
    day(30.01, KEEP, ALL, 140);
    assertAllHold(young);
  }

  @Test
  void anEmptyDiskLearnsAgesFromPeersWhoseClocksAreBehind() {
    slip(-1_000, List.of("a", "b"));
    restart("c", new MemoryStorage());
    group.setTime("a", at(10), KEEP);
    restart("b", new MemoryStorage());
    day(29.99, KEEP, ALL);
    assertAllHold(old, young);
    day(30, KEEP, List.of("b", "c"));
    assertAllHold(young);
  }

  @Test
  void aSettingThatEveryStoreReadsHalfSavedDeletesNothing() {
    day(20, Optional.of(Duration.ofDays(3)), ALL, 55);
    day(20, Optional.of(Duration.ofDays(365)), ALL);
    assertAllHold(old, young);
  }

  @Test
  void aStoreThatMissedAnExpiryKeepsWhatWasRestoredSince() {
    group.crash("c");
    day(30, KEEP, List.of("a", "b"));
    assertThat(group.result(old)).isEqualTo(UploadResult.SAVED);
    group.restart("c");
    group.run(10);
    assertAllHold(old, young);
  }

  @Test
  void aChunkThatIsRestoredBetweenItsExpiryAndItsErasureStays() {
    ALL.forEach(store -> group.setTime(store, at(30), KEEP));
    for (int tick = 0; tick < 5_000 && group.health("a").unpurgedDeletes() == 0; tick++) {
      group.run(0.025);
    }
    assertThat(group.health("a").unpurgedDeletes()).isPositive();
    assertAllHold(old, young);
    assertThat(group.result(old)).isEqualTo(UploadResult.SAVED);
    day(31, KEEP, ALL);
    assertAllHold(old, young);
    day(61, KEEP, ALL);
    assertAllHold();
  }

  @Test
  void storesWithOldAndEmptyDisksBringNothingBack() {
    MemoryStorage before = group.disks.get("c").backup();
    group.crash("c");
    day(30, KEEP, List.of("a", "b"));
    group.restartWith("c", before);
    group.run(10);
    group.restartWith("a", new MemoryStorage());
    group.run(10);

    assertAllHold(young);
    assertThat(group.health("a").obstacle()).isNull();
  }

  @Test
  void agesOutlastTheLossOfEveryDiskInTurn() {
    ALL.forEach(store -> restart(store, new MemoryStorage()));
    day(20, KEEP, ALL);

    day(29.99, KEEP, ALL);
    assertAllHold(old, young);
    day(30, KEEP, ALL);
    assertAllHold(young);
    day(40, KEEP, ALL);
    assertAllHold();
  }

  @Test
  void anOldDiskLearnsTheAgesThatItMissed() {
    MemoryStorage before = group.disks.get("a").backup();
    assertThat(group.result(Chunks.of("ann", 2))).isEqualTo(UploadResult.SAVED);
    group.run(1);
    day(12, KEEP, ALL);
    restart("a", before);
    restart("b", new MemoryStorage());

    day(42, KEEP, ALL);
    assertAllHold();
  }

  @Test
  void anEmptyDiskDoesNotLearnOnePeersWrongClock() {
    Entry.Chunk misdated = Chunks.of("ann", 2);
    assertThat(group.result(misdated)).isEqualTo(UploadResult.SAVED);
    group.run(1);
    slip(-1_000, List.of("a"));
    day(11, KEEP, List.of("b"));
    restart("c", new MemoryStorage());

    day(29.99, KEEP, ALL);
    assertAllHold(old, young, misdated);
  }

  @Test
  void aRestartWithTheSameDiskAddsNoMarks() {
    for (int number = 2; number < 5; number++) {
      assertThat(group.result(Chunks.of("ann", number))).isEqualTo(UploadResult.SAVED);
      group.run(1);
      day(9.5 + number / 2.0, KEEP, ALL);
      if (number == 2) {
        // From now on b leaves its marks half a day after the others.
        restart("b", group.disks.get("b"));
      }
    }
    ChunkAges.Marks before = group.stores.get("b").marks();
    restart("b", group.disks.get("b"));

    assertThat(group.stores.get("b").marks()).isEqualTo(before);
  }

  @Test
  void aChunkInTwoStreamsGoesWithTheNewerAndBothStreamsCanStillBeCopied() {
    Entry.Chunk twice = Chunks.of("bob", 0);
    group.cut.addAll(List.of("a>c", "b>c", "c>a", "c>b"));
    group.saveAt("a", twice);
    group.saveAt("c", twice);
    group.run(1);
    day(11, KEEP, List.of("a", "b"));
    group.cut.clear();
    group.run(5);

    day(12, KEEP, ALL);
    day(41, KEEP, ALL);
    assertAllHold(twice);
    day(42, KEEP, List.of("a", "b"));
    group.restartWith("b", new MemoryStorage());
    group.run(10);

    assertAllHold();
    assertThat(group.health("b").obstacle()).isNull();
  }

  @Test
  void crowdMapsForgetWhatHasExpired() {
    IntStream.range(0, 40)
        .forEach(
            viewer ->
                IntStream.range(0, 4)
                    .forEach(number -> group.upload(Chunks.of("v" + viewer, number))));
    group.run(1);
    assertThat(group.mapAfter(3)).isNotNull();
    day(11, KEEP, ALL);
    day(41, KEEP, ALL, 0);
    for (int second = 0; second < 128 && !group.held("a").isEmpty(); second++) {
      group.run(1);
    }

    assertAllHold();
    assertThat(group.mapAfter(125)).isNull();
  }

  private void restart(String store, MemoryStorage disk) {
    group.restartWith(store, disk);
    group.run(10);
    List<ChunkAges.Marks> peers =
        ALL.stream()
            .filter(it -> !it.equals(store))
            .map(it -> group.stores.get(it).marks())
            .toList();
    assertThat(group.stores.get(store).learnAges(peers.getFirst(), peers.getLast(), KEEP)).isTrue();
  }

  /** A store watches a cutoff for up to two minutes before it votes. */
  private void day(double day, Optional<Duration> keep, List<String> stores) {
    day(day, keep, stores, 128);
  }

  private void day(double day, Optional<Duration> keep, List<String> stores, double seconds) {
    stores.forEach(store -> group.setTime(store, at(day), keep));
    group.run(seconds);
  }

  private void slip(int toDay, List<String> stores) {
    stores.forEach(store -> group.setWallClock(store, at(toDay), KEEP));
    group.run(128);
  }

  private static Instant at(double day) {
    return START.plusSeconds(Math.round(day * 86_400));
  }

  private void assertAllHold(Entry.Chunk... chunks) {
    for (String store : ALL) {
      assertThat(group.held(store))
          .as(store)
          .containsExactlyInAnyOrderElementsOf(Chunks.ids(List.of(chunks)));
    }
  }
}
