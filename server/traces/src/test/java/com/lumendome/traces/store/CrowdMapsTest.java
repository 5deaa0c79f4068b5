package com.lumendome.traces.store;

import static com.lumendome.traces.Chunks.SHOW;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.media.CrowdMap;
import com.lumendome.media.Digest;
import com.lumendome.media.Trace;
import com.lumendome.media.TraceChunk;
import com.lumendome.testing.KnownBug;
import com.lumendome.traces.Chunks;
import com.lumendome.traces.disk.Ledger;
import com.lumendome.traces.disk.MemoryStorage;
import com.lumendome.traces.disk.Position;
import com.lumendome.traces.wire.Entry;
import com.lumendome.traces.wire.MapWindow;
import com.lumendome.traces.wire.ShowDelete;
import com.lumendome.traces.wire.TraceCodec;
import com.lumendome.traces.wire.TraceMessage.MapQuery;
import com.lumendome.traces.wire.TraceMessage.MapReply;
import com.lumendome.traces.wire.TraceMessage.SampleQuery;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CrowdMapsTest {
  private Group group = new Group();

  @Test
  void aMapNeedsFiveViewersAndAppearsSoonAfterTheFifth() {
    watch("v", 4, 0, 90);
    assertThat(mapAfter(1, 2)).isNull();
    watch("w", 1, 0, 90);
    assertThat(mapAfter(5, 2)).isEqualTo(expected(5, 0, 90, 2));
  }

  @Test
  void oneViewerWhoWatchesFiveTimesMakesNoMap() {
    var samples = TraceChunk.decode(Chunks.of("ann", 0).bytes()).samples();
    for (int viewing = 0; viewing < 5; viewing++) {
      group.result(new Entry.Chunk(SHOW, "ann", new TraceChunk(viewing, 0, samples).encode()));
    }
    assertThat(mapAfter(2, 2)).isNull();
  }

  @Test
  void eachOfAViewersViewingsInAWindowCounts() {
    for (int viewer = 0; viewer < 5; viewer++) {
      for (int song = 0; song < 3; song++) {
        var samples = TraceChunk.decode(Chunks.of(SHOW, "", song, 90).bytes()).samples();
        group.result(
            new Entry.Chunk(SHOW, "v" + viewer, new TraceChunk(song, 0, samples).encode()));
      }
    }
    for (int song = 0; song < 3; song++) {
      assertThat(mapAfter(2, 5 * song + 2)).isEqualTo(expected(5, song, 90, 5 * song + 2));
    }
  }

  @Test
  void thoseWhoPlayOnlyTheStartOfAWindowDoNotCrowdOutTheRest() {
    watch("preview", 1_000, 0, -90);
    watch("buyer", 5, 2, 90);
    assertThat(mapAfter(2, 12)).isEqualTo(expected(5, 2, 90, 12));
  }

  @Test
  @KnownBug(journal = "previews-crowd-buyers-out-of-heat", failsWith = "the buyers' map")
  void fiveViewersAmongTwentyThousandGetTheirMap() {
    Ledger ledger = new Ledger(new MemoryStorage(), 1, "");
    for (int viewer = 1; viewer <= 20_000; viewer++) {
      ledger.copy(new Position(7, viewer), Chunks.of(SHOW, "v" + viewer, viewer <= 5 ? 2 : 0, 90));
    }
    ledger.sync();
    MapWindow window = new MapWindow(SHOW, 0);
    MapBuild built = MapBuild.of(window, ledger.index().sample(window, 48, Integer.MAX_VALUE));

    assertThat(built.window().maps().get(12)).as("the buyers' map").isNotEmpty();
  }

  @Test
  void theEndOfATwoHourShowIsMappedFromThoseWhoWatchedIt() {
    watch("early", 300, 0, -90);
    watch("late", 5, 1_439, 90);
    assertThat(mapAfter(0.5, 7_198)).isEqualTo(expected(5, 1_439, 90, 7_198));
  }

  @Test
  void theSampleIsBoundedHoweverManyWatched() {
    watch("v", 500, 0, 0);
    var sample =
        new Ledger(group.disks.get("a"), 1, "").index().sample(new MapWindow(SHOW, 0), 48, 1 << 20);
    assertThat(sample.stream().map(Entry::viewer).distinct()).hasSize(48);
  }

  @Test
  void theNextWindowIsFetchedBeforeItIsNeeded() {
    watch("v", 5, 3, 90);
    mapAfter(0.5, 10);
    assertThat(group.relay.crowdMap(SHOW, 17, group.nowUs)).isEqualTo(expected(5, 3, 90, 17));
  }

  @Test
  void aDeletedTraceLeavesTheMaps() {
    watch("v", 5, 0, 90);
    watch("odd", 1, 0, -90);
    assertThat(mapAfter(300, 2)).isNotNull().isNotEqualTo(expected(5, 0, 90, 2));
    group.saveAt("a", new Entry.Tombstone(SHOW, "odd0"));
    assertThat(mapAfter(61, 2)).isEqualTo(expected(5, 0, 90, 2));
  }

  @Test
  void aReplyThatWaitedWhileTheSiteWasPausedShowsNoDeletedViewer() {
    watch("v", 5, 0, 90);
    watch("odd", 1, 0, -90);
    List<byte[]> waiting = new ArrayList<>();
    group.lose = (to, message) -> to.equals("site") && waiting.add(message);
    group.relay.crowdMap(SHOW, 2, group.nowUs);
    group.run(0.5);
    group.lose = (_, _) -> false;
    group.saveAt("a", new Entry.Tombstone(SHOW, "odd0"));
    group.run(121);

    assertThat(waiting).isNotEmpty();
    for (String store : Group.ONE.getFirst()) {
      waiting.forEach(reply -> group.relay.receive(store, reply, group.nowUs));
    }
    assertThat(group.relay.crowdMap(SHOW, 2, group.nowUs)).isNull();
    assertThat(mapAfter(1, 2)).isEqualTo(expected(5, 0, 90, 2));
  }

  @Test
  void theSecondOfTwoRepliesThatWereHeldUpShowsNoDeletedViewer() {
    watch("v", 5, 0, 90);
    watch("odd", 1, 0, -90);
    List<byte[]> waiting = new ArrayList<>();
    group.lose = (to, message) -> to.equals("site") && waiting.add(message);
    mapAfter(10, 2);
    List<byte[]> heldUp = List.copyOf(waiting);
    group.saveAt("a", new Entry.Tombstone(SHOW, "odd0"));
    group.run(121);

    assertThat(heldUp).hasSizeGreaterThan(3);
    for (byte[] reply : heldUp) {
      Group.ONE.getFirst().forEach(store -> group.relay.receive(store, reply, group.nowUs));
      assertThat(group.relay.crowdMap(SHOW, 2, group.nowUs)).isNull();
    }
    group.lose = (_, _) -> false;
    assertThat(mapAfter(3, 2)).isEqualTo(expected(5, 0, 90, 2));
  }

  @Test
  void aPrefixKeepsOtherViewersOutEvenAfterRestarts() {
    group = new Group(Group.ONE, "history-", 1);
    watch("history-", 5, 0, 90);
    watch("scored", 100, 0, -90);
    group.regroup(Group.ONE);
    assertThat(mapAfter(10, 2)).isEqualTo(expected(5, 0, 90, 2));
  }

  @Test
  void aStartWithAMistypedPrefixTakesNothingOutForGood() {
    group = new Group(Group.ONE, "", 1);
    watch("fan-", 5, 0, 90);

    for (String prefix : List.of("fna-", "fan-")) {
      restartAllWith(prefix);
    }

    assertThat(mapAfter(10, 2)).isEqualTo(expected(5, 0, 90, 2));
  }

  @Test
  void chunksThatAStoreFindsAtItsStartStayOutOnceThePrefixAndAllDisksAreGone() {
    group = new Group(Group.ONE, "history-", 1);
    MemoryStorage disk = new MemoryStorage();
    group.restartWith("a", disk);
    group.run(5);
    group.crash("a");
    // A stream with no note, as version 0.6.0 wrote them.
    Ledger old = new Ledger(disk, 9, "history-");
    for (int i = 1; i <= 13; i++) {
      old.copy(
          new Position(7, i),
          i <= 5 ? Chunks.of(SHOW, "history-" + i, 0, 90) : Chunks.of(SHOW, "scored" + i, 0, -90));
    }
    old.sync();
    restartAllWith("history-");
    restartAllWith("");

    for (String store : Group.ONE.getFirst()) {
      group.restartWith(store, new MemoryStorage());
      group.run(5);
    }

    assertThat(mapAfter(10, 2)).isEqualTo(expected(5, 0, 90, 2));
  }

  @Test
  void viewersOfEveryGroupCountAndOneStoreOfEachMayBeDown() {
    group = new Group(Group.TWO, "", 1);
    watch("v", 5, 0, 90);
    assertThat(group.held("a")).isNotEmpty();
    assertThat(group.held("d")).isNotEmpty();
    group.crash("a");
    group.crash("d");
    assertThat(mapAfter(2, 2)).isEqualTo(expected(5, 0, 90, 2));
  }

  @Test
  void aStoreThatHasNotCaughtUpServesNoMap() {
    watch("v", 5, 0, 90);
    group.crash("c");
    group.restart("a");
    group.restart("b");
    assertThat(mapAfter(5, 2)).isNull();
    group.restart("c");
    assertThat(mapAfter(3, 2)).isNotNull();
  }

  @Test
  void howeverManyWindowsAreWantedNoStoreSamplesMoreThanThatOfALoneGroup() {
    List<List<String>> groups =
        IntStream.range(0, 6).mapToObj(i -> List.of("a" + i, "b" + i, "c" + i)).toList();
    group = new Group(groups, "", 1);
    Map<String, Integer> asked = new HashMap<>();
    group.lose =
        (to, message) -> {
          if (TraceCodec.decode(message) instanceof SampleQuery query) {
            asked.merge(to, query.viewers(), Integer::sum);
          }
          return false;
        };
    for (int window = 0; window < 4_500; window++) {
      group.relay.crowdMap(SHOW, window * MapWindow.SEGMENTS, group.nowUs);
    }
    group.run(2);
    assertThat(asked.values()).hasSize(18).allMatch(viewers -> viewers < 2 * 80 * MapBuild.VIEWERS);
  }

  @Test
  void aWindowThatSeveralSitesWantIsBuiltBeforeThoseOfLoneViewers() {
    List<String> answered = new ArrayList<>();
    Ledger ledger = new Ledger(new MemoryStorage(), 1, "");
    MapServer maps = new MapServer(ledger, (to, _) -> answered.add(to), Runnable::run);
    for (int window = 0; window <= 500; window++) {
      maps.receive("s1", new MapQuery(new MapWindow(SHOW, window), 0, 0), 0);
    }
    maps.receive("s2", new MapQuery(new MapWindow(SHOW, 500), 0, 0), 0);
    answered.clear();
    maps.tick(true, 0);
    assertThat(answered).contains("s2");
  }

  @Test
  void aRequestThatAsksOnlyOnceGetsTheLatestViewers() {
    List<MapReply> replies = new ArrayList<>();
    Ledger ledger = new Ledger(new MemoryStorage(), 1, "");
    MapServer maps =
        new MapServer(
            ledger, (_, bytes) -> replies.add((MapReply) TraceCodec.decode(bytes)), Runnable::run);
    for (int viewer = 1; viewer <= 5; viewer++) {
      ledger.copy(new Position(7, viewer), Chunks.of(SHOW, "v" + viewer, 0, 90));
      ledger.sync();
      replies.clear();
      maps.receive("request", new MapQuery(new MapWindow(SHOW, 0), MapQuery.FRESH, 0), 0);
      maps.tick(true, 0);
    }

    assertThat(replies)
        .filteredOn(reply -> !reply.maps().isEmpty())
        .map(reply -> reply.maps().get(2))
        .containsExactly(expected(5, 0, 90, 2));
  }

  @Test
  void aWindowIsBuiltOnceAndOutlastsARestart() {
    group = new Group(Group.TWO, "", 1);
    watchWholeWindow("v", 40, 90);
    byte[] first = mapAfter(1, 2);
    AtomicInteger samples = new AtomicInteger();
    group.lose =
        (_, message) ->
            TraceCodec.decode(message) instanceof SampleQuery && samples.incrementAndGet() < 0;

    group.regroup(Group.TWO);
    group.run(3);
    group.relay.crowdMap(SHOW, 2, group.nowUs);
    group.run(0.01);

    assertThat(group.relay.crowdMap(SHOW, 2, group.nowUs)).isNotNull().isEqualTo(first);
    mapAfter(200, 2);
    assertThat(samples).hasValue(0);
  }

  @Test
  void aBusyStoreIsWaitedForSoThatNoWindowIsBuiltTwice() {
    group = new Group(Group.TWO, "", 1);
    Set<String> pairs = new HashSet<>();
    group.lose =
        (to, message) -> {
          if (TraceCodec.decode(message) instanceof MapQuery query) {
            pairs.add(to + " " + query.window().number());
          }
          return false;
        };

    for (int step = 0; step < 20; step++) {
      for (int window = 0; window < 2_000; window++) {
        group.relay.crowdMap(SHOW, window * MapWindow.SEGMENTS, group.nowUs);
      }
      group.run(0.25);
    }

    assertThat(pairs.size()).isEqualTo(2_000);
  }

  /** With two groups, half of the viewers have no chunk on the store that keeps the maps. */
  @ParameterizedTest
  @CsvSource({"v0, true", "v1, true", "v2, false", "v3, false", "v4, true", "v5, false"})
  void keptMapsGoWithAViewerOfTheirSampleAndWithNoOther(String viewer, boolean everyShow) {
    group = new Group(Group.TWO, "", 1);
    watchWholeWindow("v", 40, 90);
    mapAfter(1, 2);

    delete(new Entry.Tombstone(Entry.Tombstone.EVERY_SHOW, "stranger"));
    delete(new Entry.Tombstone(Digest.of(new byte[1]), viewer));
    assertThat(disksWithMaps()).hasSize(1);

    delete(new Entry.Tombstone(everyShow ? Entry.Tombstone.EVERY_SHOW : SHOW, viewer));
    assertThat(disksWithMaps()).isEmpty();
  }

  @Test
  void keptMapsGoWithTheirShow() {
    watchWholeWindow("v", 40, 90);
    assertThat(mapAfter(1, 2)).isNotNull();

    delete(new ShowDelete(SHOW, 1).tombstone());

    assertThat(disksWithMaps()).isEmpty();
    assertThat(mapAfter(3, 2)).isNull();
  }

  @Test
  void keptMapsExpireWithTheirChunks() {
    Optional<Duration> keep = Optional.of(Duration.ofDays(1));
    watchWholeWindow("v", 40, 90);
    assertThat(mapAfter(1, 2)).isNotNull();

    for (String day : List.of("01", "03")) {
      assertThat(disksWithMaps()).hasSize(1);
      Instant now = Instant.parse("2027-01-" + day + "T00:00:00Z");
      Group.ONE.getFirst().forEach(store -> group.setTime(store, now, keep));
      group.run(128);
    }

    assertThat(group.held("a")).isEmpty();
    assertThat(disksWithMaps()).isEmpty();
  }

  @Test
  void mapsThatWereKeptUnderAnotherPrefixAreNotServed() {
    watchWholeWindow("scored", 40, -90);
    watch("history-", 5, 0, 90);
    assertThat(mapAfter(1, 2)).isNotNull();

    restartAllWith("history-");

    assertThat(mapAfter(1, 2)).isEqualTo(expected(5, 0, 90, 2));
  }

  @Test
  void aStoreThatStartsBeforeAnUpgradeHasEndedDropsItsMaps() {
    watchWholeWindow("v", 40, 90);
    mapAfter(1, 2);
    assertThat(disksWithMaps()).hasSize(1);

    group.beforeGate = true;
    group.regroup(Group.ONE);

    assertThat(disksWithMaps()).isEmpty();
  }

  private void delete(Entry.Tombstone tombstone) {
    group.await(group.saveAt("a", tombstone));
    group.run(0.5);
  }

  private List<String> disksWithMaps() {
    byte[] rows = {'a'};
    return group.disks.keySet().stream()
        .filter(store -> group.disks.get(store).firstKey(rows, rows) != null)
        .toList();
  }

  private void watchWholeWindow(String prefix, int viewers, double yawDeg) {
    IntStream.range(0, 4).forEach(chunk -> watch(prefix, viewers, chunk, yawDeg));
  }

  private void restartAllWith(String prefix) {
    group.mapViewerPrefix = prefix;
    group.regroup(Group.ONE);
    group.run(3);
  }

  private void watch(String prefix, int viewers, int chunk, double yawDeg) {
    IntStream.range(0, viewers)
        .forEach(i -> group.upload(Chunks.of(SHOW, prefix + i, chunk, yawDeg)));
    group.run(0.3);
  }

  private byte[] mapAfter(double seconds, int segment) {
    for (int i = 0; i < seconds * 10; i++) {
      group.relay.crowdMap(SHOW, segment, group.nowUs);
      group.run(0.1);
    }
    return group.relay.crowdMap(SHOW, segment, group.nowUs);
  }

  private static byte[] expected(int viewers, int chunk, double yawDeg, int segment) {
    Trace trace =
        Trace.ofChunks(List.of(TraceChunk.decode(Chunks.of(SHOW, "", chunk, yawDeg).bytes())));
    return CrowdMap.build(segment, Collections.nCopies(viewers, trace)).orElseThrow();
  }
}
