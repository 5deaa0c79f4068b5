package com.lumendome.edge.cache.machine;

import static com.lumendome.edge.cache.machine.CacheRig.ID;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.edge.cache.machine.port.FeedingFleet;
import com.lumendome.edge.cache.machine.port.FleetEdge;
import com.lumendome.edge.cache.machine.port.ListedShow;
import com.lumendome.edge.cache.machine.port.MirrorState;
import com.lumendome.edge.cache.machine.port.SegmentKey;
import com.lumendome.edge.cache.machine.port.Wanted;
import com.lumendome.edge.cache.machine.show.BaseMirror;
import com.lumendome.edge.site.session.TileSource.Show;
import com.lumendome.media.Digest;
import com.lumendome.testing.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The rig's show has 100 segments, and nobody watches it. */
class BaseMirrorTest {

  private static final ListedShow LISTED = new ListedShow(ID, 100, false);
  private static final List<Wanted> HEADS =
      IntStream.range(0, 100).<Wanted>mapToObj(it -> new Wanted.Head(ID, it)).toList();
  private static final double SHOW_BYTES =
      100 * BaseMirror.storedBytes(CacheRig.CATALOG.manifest().bitrates());

  @Test
  void aShowThatNobodyHasWatchedPlaysWithNoSource() {
    CacheRig rig = new CacheRig(false);
    rig.cache.useCatalogue(List.of(LISTED));
    rig.pass(BaseMirror.FIRST_PASS_MS - 25);
    assertThat(rig.fromOrigins()).isEmpty();
    assertThat(rig.cache.mirrorState()).isEqualTo(new MirrorState(1, 0, false));

    rig.pass(3_000);

    assertThat(rig.cache.mirrorState()).isEqualTo(new MirrorState(1, 1, false));
    assertThat(heads(rig.fromOrigins())).containsExactlyInAnyOrderElementsOf(HEADS);
    rig.sources.values().forEach(source -> source.dead = true);
    Show show = rig.open();
    assertThat(IntStream.range(0, 100)).allMatch(it -> rig.waitMs(() -> show.base(it)) < 10);
  }

  @Test
  void aShowThatIsPublishedLaterIsMirroredAtOnceThoughAnotherIsMissing() {
    CacheRig rig = new CacheRig(false);
    rig.pass(2 * BaseMirror.FIRST_PASS_MS);

    rig.cache.useCatalogue(
        List.of(new ListedShow(Digest.parse("ab".repeat(32)), 9, false), LISTED));
    rig.pass(3_000);

    assertThat(rig.cache.mirrorState()).isEqualTo(new MirrorState(2, 1, false));
    assertThat(rig.cache.mirroredShare(ID, 100)).isOne();
  }

  @Test
  @KnownBug(journal = "new-show-waits-for-old-catalogue", failsWith = "the new show")
  void norDoesItWaitUntilAnotherHasComeThroughASlowOrigin() {
    CacheRig rig = new CacheRig(false);
    rig.bothOrigins(it -> it.readMs = () -> 400);
    rig.cache.useCatalogue(List.of(LISTED));
    rig.pass(BaseMirror.FIRST_PASS_MS + 200);
    Digest added = Digest.parse("ab".repeat(32));

    rig.cache.useCatalogue(List.of(LISTED, new ListedShow(added, 9, false)));
    for (int tick = 0; tick < 1_000 && rig.cache.mirroredShare(ID, 100) < 0.5; tick++) {
      rig.pass(25);
    }

    assertThat(rig.cache.mirroredShare(ID, 100)).isBetween(0.5, 0.9);
    assertThat(rig.fromOrigins()).as("the new show").contains(new Wanted.ShowFiles(added));
  }

  @Test
  void whatHasFailedIsFetchedAgainAndNothingElse() {
    CacheRig rig = new CacheRig(false);
    rig.bothOrigins(it -> it.hangsOn = wanted -> wanted.equals(new Wanted.Head(ID, 40)));
    rig.cache.useCatalogue(List.of(LISTED));
    rig.pass(BaseMirror.FIRST_PASS_MS + 10_000);
    assertThat(rig.cache.mirroredShare(ID, 100)).isEqualTo(0.99);

    rig.bothOrigins(CacheRig.Far::mend);
    rig.bothOrigins(it -> it.asked.clear());
    rig.pass(30_000);

    assertThat(heads(rig.fromOrigins())).containsOnly(new Wanted.Head(ID, 40));
    assertThat(rig.cache.mirroredShare(ID, 100)).isOne();
  }

  @Test
  void anEmptiedDiskIsFilledAgain() {
    CacheRig rig = new CacheRig(false);
    rig.cache.useCatalogue(List.of(LISTED));
    rig.pass(2 * BaseMirror.FIRST_PASS_MS);

    rig.disk.empty();
    rig.pass(BaseMirror.FIRST_PASS_MS);

    assertThat(IntStream.range(0, 100))
        .allMatch(it -> rig.disk.piecesOf(new SegmentKey(ID, it)).get(0));
  }

  @Test
  void soIsOneWhoseFilesWereDeletedFromTheirFolders() {
    CacheRig rig = new CacheRig(false);
    rig.cache.useCatalogue(List.of(LISTED));
    rig.pass(2 * BaseMirror.FIRST_PASS_MS);

    rig.disk.emptyFolders();
    rig.pass(BaseMirror.FIRST_PASS_MS);

    assertThat(IntStream.range(0, 100))
        .allMatch(it -> rig.disk.piecesOf(new SegmentKey(ID, it)).get(0));
  }

  /** Each disk has room for three quarters of the show. */
  @ParameterizedTest
  @CsvSource({"s1, false", "s2, true"})
  void aMachineLacksRoomOnlyIfItsPartOfTheSiteDoesNotFit(String othersSite, boolean lacks) {
    CacheRig rig = new CacheRig(false, (long) (0.75 * SHOW_BYTES / BaseMirror.DISK_SHARE));
    FleetEdge other = new FleetEdge("s2", othersSite, "r", 1);
    rig.cache.useSites(new FeedingFleet(new FleetEdge("s1", "s1", "r", 1), false, List.of(other)));
    rig.cache.useCatalogue(List.of(LISTED));

    rig.pass(3 * BaseMirror.FIRST_PASS_MS);

    assertThat(rig.cache.lacksRoomToMirror(ID)).isEqualTo(lacks);
    assertThat(rig.cache.mirroredShare(ID, 100) < 1).isEqualTo(lacks);
  }

  /** Each disk has room for three quarters of the show. */
  @Test
  void sitesWithTooLittleRoomTakeEachBaseLayerOnceForTheirRegionAndNoSharpTile() {
    List<FleetEdge> region =
        Stream.of("s1", "s2").map(id -> new FleetEdge(id, id, "r", 1)).toList();
    List<Wanted> fetched = new ArrayList<>();
    for (List<FleetEdge> selfFirst : List.of(region, region.reversed())) {
      CacheRig rig = new CacheRig(false, (long) (0.75 * SHOW_BYTES / BaseMirror.DISK_SHARE));
      rig.sources.put("s1", rig.neighbor);
      rig.cache.useSites(
          new FeedingFleet(selfFirst.getFirst(), false, List.of(selfFirst.getLast())));
      rig.cache.useCatalogue(List.of(LISTED));

      rig.pass(3 * BaseMirror.FIRST_PASS_MS);

      assertThat(rig.cache.mirrorState()).isEqualTo(new MirrorState(1, 0, true));
      assertThat((double) rig.disk.bytes()).isBetween(0.3 * SHOW_BYTES, 0.75 * SHOW_BYTES);
      fetched.addAll(heads(rig.fromOrigins()));
    }

    assertThat(fetched).containsExactlyInAnyOrderElementsOf(HEADS);
  }

  private static List<Wanted> heads(List<Wanted> asked) {
    return asked.stream().filter(it -> !(it instanceof Wanted.ShowFiles)).toList();
  }
}
