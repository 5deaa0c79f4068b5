package com.lumendome.edge.cache.machine;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.edge.cache.machine.port.Waiter;
import com.lumendome.edge.cache.machine.port.Wanted;
import com.lumendome.edge.cache.machine.show.ReadAhead;
import com.lumendome.edge.cache.machine.source.Remotes;
import com.lumendome.edge.site.session.TileSource.Show;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every request holds heap until it ends, so a tier of slow stores must not multiply them. */
class SaturatedStoresTest {
  private static final List<String> STORES =
      IntStream.range(0, 24).mapToObj(n -> "store:" + (10 + n)).toList();

  private final CacheRig rig = withStores(0);

  @Test
  void aSharpFetchIsNeverAtMoreThanTwoSlowSources() {
    Show show = rig.open();
    IntStream.range(0, 100).forEach(segment -> rig.soon(() -> show.index(segment)));
    rig.sources.values().forEach(source -> source.readMs = () -> 20_000);

    for (int tick = 0; tick < 400; tick++, rig.pass(25)) {
      show.tile(tick % 100, tick / 100, 5);
    }

    assertThat(new HashSet<>(rig.underWay))
        .isNotEmpty()
        .allMatch(wanted -> Collections.frequency(rig.underWay, wanted) <= 2);
  }

  @Test
  void aSharpFetchWaitsForAStoreThatIsOnlySlow() {
    Show show = rig.open();
    rig.soon(() -> show.index(7));
    rig.pass(100);
    rig.sources.values().forEach(source -> source.readMs = () -> 4_000);

    rig.soon(() -> show.tile(7, 0, 5));

    assertThat(rig.sources.keySet()).filteredOn(name -> sentTiles(rig, name, 7)).hasSize(1);
  }

  /** No base layer is fetched meanwhile, so nothing shows that the others are faster. */
  @ParameterizedTest
  @CsvSource({"true, 1100", "false, 1600"})
  void aSharpFetchLeavesAStoreThatIsSilentOrWhoseRequestsTimeOut(boolean dead, long withinMs) {
    Show show = rig.open();
    rig.soon(() -> show.tile(7, 0, 1));
    rig.pass(100);
    for (String name : STORES.stream().filter(it -> sentTiles(rig, it, 7)).toList()) {
      CacheRig.Far store = Objects.requireNonNull(rig.sources.get(name));
      store.dead = dead;
      store.hangsOn = _ -> true;
    }

    assertThat(rig.waitMs(() -> show.tile(7, 1, 1))).isBetween(Remotes.PATIENCE_MS, withinMs);
    assertThat(rig.waitMs(() -> show.tile(7, 2, 1))).isLessThan(10);
  }

  @Test
  void copiesOfBaseLayersAreBoundedInBytes() {
    rig.sources.values().forEach(source -> source.readMs = () -> 20_000);

    // The show is not open, so each counts at real size.
    IntStream.range(0, 100).forEach(segment -> rig.cache.prepare(CacheRig.ID, segment));
    rig.pass(10_000);

    assertThat(
            rig.underWay.stream()
                .mapToInt(it -> it instanceof Wanted.Head ? 166_000 : 115_000)
                .sum())
        .isBetween(200 * 166_000, 102 * 166_000 + (96 << 20));
  }

  @Test
  void aCrowdsSegmentComesFromOneOfFourStoresAndALoneViewersFromOne() {
    HashSet<String> forCrowds = new HashSet<>();
    HashSet<String> forOne = new HashSet<>();
    for (int site = 0; site < 8; site++) {
      CacheRig own = withStores(site);
      Show show = own.open();
      own.soon(() -> show.tile(60, 1, 1));
      IntStream.range(0, ReadAhead.CROWD).forEach(_ -> show.playing(10));
      own.pass(100);
      STORES.stream().filter(store -> sentTiles(own, store, 10)).forEach(forCrowds::add);
      STORES.stream().filter(store -> sentTiles(own, store, 60)).forEach(forOne::add);
    }

    assertThat(forCrowds).hasSize(4);
    assertThat(forOne).hasSize(1);
  }

  @Test
  void aStoreThatIsAddedTakesOnlyItsShareOfTheSegments() {
    List<String> before = firstChoices(STORES.subList(0, 4));
    List<String> after = firstChoices(STORES.subList(0, 5));

    assertThat(
            IntStream.range(0, 100)
                .filter(n -> !before.get(n).equals(after.get(n)))
                .mapToObj(after::get))
        .hasSizeBetween(10, 30)
        .containsOnly(STORES.get(4));
  }

  private static List<String> firstChoices(List<String> stores) {
    CacheRig own = withStores(0);
    own.cache.useStores(stores, 0);
    Show show = own.open();
    IntStream.range(0, 100).forEach(segment -> own.soon(() -> show.tile(segment, 1, 1)));
    return IntStream.range(0, 100)
        .mapToObj(
            n -> stores.stream().filter(it -> sentTiles(own, it, n)).findFirst().orElseThrow())
        .toList();
  }

  @Test
  void aJoinersBaseLayerComesFromAnOriginOnceOneStoreIsOverdue() {
    STORES.forEach(name -> Objects.requireNonNull(rig.sources.get(name)).readMs = () -> 20_000);
    rig.cache.prepare(CacheRig.ID, 7);

    long waitedMs = rig.waitMs(() -> rig.open().base(7));

    assertThat(waitedMs).isLessThan(2 * Remotes.PATIENCE_MS);
  }

  @Test
  void warmingSlowsDownAndEnds() {
    rig.sources.values().forEach(source -> source.readMs = () -> 1_200);
    List<Object> ends = new ArrayList<>();
    for (int segment = 0; segment < 100; segment++) {
      rig.cache.warm(CacheRig.ID, segment, new Waiter<>(ends::add, ends::add));
    }
    for (int second = 0; second < 300 && ends.size() < 100; second++) {
      rig.pass(1_000);
    }

    assertThat(rig.nowMs).as("it was paced").isEqualTo(13_000);
    assertThat(ends).hasSize(100).hasOnlyElementsOfType(Long.class);
  }

  @Test
  void warmingFailsWhenNoSourceSendsAnything() {
    Show show = rig.open();
    rig.soon(() -> show.index(3));
    rig.sources.values().forEach(source -> source.dead = true);
    List<Object> ends = new ArrayList<>();
    rig.cache.warm(CacheRig.ID, 3, new Waiter<>(ends::add, ends::add));
    rig.pass(60_000);

    assertThat(ends).singleElement().isInstanceOf(Answer.Failed.class);
  }

  private static boolean sentTiles(CacheRig rig, String store, int segment) {
    return Objects.requireNonNull(rig.sources.get(store)).asked.stream()
        .anyMatch(wanted -> wanted instanceof Wanted.Tiles tiles && tiles.segment() == segment);
  }

  private static CacheRig withStores(int site) {
    CacheRig rig = new CacheRig(false);
    STORES.forEach(name -> rig.sources.put(name, new CacheRig.Far()));
    rig.cache.useStores(STORES, site);
    return rig;
  }
}
