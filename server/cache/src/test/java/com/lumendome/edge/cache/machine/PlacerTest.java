package com.lumendome.edge.cache.machine;

import static com.lumendome.edge.cache.machine.CacheRig.ID;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.edge.cache.machine.placement.PlacementJob;
import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.edge.cache.machine.port.FeedingFleet;
import com.lumendome.edge.cache.machine.port.FleetEdge;
import com.lumendome.edge.cache.machine.port.ListedShow;
import com.lumendome.transport.pacing.SourceLoad;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The rig's show has 100 segments of about 0.2 MB. */
class PlacerTest {
  private final List<Optional<Answer.Failed>> ends = new ArrayList<>();

  private PlacementJob order(CacheRig rig, double bytesPerSecond) {
    PlacementJob job =
        new PlacementJob(ID, PlacementJob.Kind.ORDERED, 0, bytesPerSecond, ends::add);
    rig.cache.place(job);
    return job;
  }

  private static long storedBytes(CacheRig rig) {
    return rig.cache.showBytesOnDisk().getOrDefault(ID, 0L);
  }

  @Test
  void anOrderKeepsToItsRate() {
    CacheRig rig = new CacheRig(false);
    PlacementJob job = order(rig, 1e6);

    rig.pass(10_000);
    assertThat(rig.cache.fetchedBytes()).isBetween(9_000_000L, 11_000_000L);
    assertThat(job.done()).isBetween(45, 55);

    rig.pass(12_000);
    assertThat(ends).containsExactly(Optional.empty());
  }

  @Test
  void aCancelledOrderFetchesNoMore() {
    CacheRig rig = new CacheRig(false);
    PlacementJob job = order(rig, 1e6);
    rig.pass(2_000);
    job.cancel();
    rig.pass(20_000);

    assertThat(rig.cache.fetchedBytes()).isBetween(1L, 3_000_000L);
  }

  @Test
  void anOrderSitsOutAnOutageOfEverySource() {
    CacheRig rig = new CacheRig(false);
    order(rig, 4e6);
    rig.pass(1_000);
    rig.sources.values().forEach(source -> source.dead = true);
    rig.pass(20_000);
    assertThat(ends).isEmpty();

    rig.sources.values().forEach(CacheRig.Far::mend);
    rig.pass(20_000);
    assertThat(ends).containsExactly(Optional.empty());
  }

  @ParameterizedTest
  @CsvSource({"100, true, true", "100, false, false", "35, true, false"})
  void anEdgeKeepsTilesForTheFleetOnlyBehindNarrowOriginsAndWithinItsQuota(
      int diskMb, boolean narrow, boolean keeps) {
    CacheRig rig = new CacheRig(false, (long) diskMb << 20);
    rig.bothOrigins(origin -> origin.sampleMs = 0);
    rig.bothOrigins(origin -> origin.load = narrow ? new SourceLoad(5e6f, 0, 0) : origin.load);
    rig.cache.useSites(
        new FeedingFleet(
            new FleetEdge("s1", "s1", "here", 1e6),
            true,
            List.of(new FleetEdge("s2", "s2", "there", 1e-9))));
    rig.cache.useCatalogue(List.of(new ListedShow(ID, 100, false)));

    rig.pass(80_000);

    assertThat(storedBytes(rig) > 18_000_000).isEqualTo(keeps);
  }

  @ParameterizedTest
  @ValueSource(ints = {25, 100})
  void aPopularShowIsPlacedWholeOnlyInSpareRoom(int diskMb) {
    CacheRig rig = new CacheRig(false, (long) diskMb << 20);
    rig.cache.useCatalogue(List.of(new ListedShow(ID, 100, true)));
    rig.pass(80_000);

    assertThat(storedBytes(rig) > 18_000_000).isEqualTo(diskMb == 100);
    assertThat(rig.cache.heldShares()).containsEntry(ID, 1.0);
  }
}
