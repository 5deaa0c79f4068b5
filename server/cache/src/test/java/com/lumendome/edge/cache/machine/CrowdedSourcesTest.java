package com.lumendome.edge.cache.machine;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.edge.cache.machine.peers.PeerReply;
import com.lumendome.edge.cache.machine.peers.PeerRequest;
import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.edge.cache.machine.port.Wanted;
import com.lumendome.edge.site.session.TileSource.Show;
import com.lumendome.transport.pacing.FetchClass;
import com.lumendome.transport.pacing.SourceLoad;
import com.lumendome.transport.pacing.Urgency;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which signs of a crowd keep a site from asking twice for a base layer, and which do not. */
class CrowdedSourcesTest {
  private static final Wanted HEAD = new Wanted.Head(CacheRig.ID, 50);

  private final CacheRig rig = new CacheRig(false);

  @ParameterizedTest
  @CsvSource({"0, 2", "400, 1"})
  void aSlowBaseLayerIsAskedForOnceIfSamplesHaveShownANarrowPath(long sampleMs, int requests) {
    rig.bothOrigins(origin -> origin.sampleMs = sampleMs);
    rig.pass(5_000);

    assertThat(requestsForASlowBaseLayer()).isEqualTo(requests);
  }

  @ParameterizedTest
  @CsvSource({"0, 2", "900, 1"})
  void aQueueOfBaseLayersExcusesAnOriginAndOneOfSharpTilesDoesNot(int backlogMs, int requests) {
    rig.bothOrigins(origin -> origin.sampleMs = 0);
    rig.bothOrigins(origin -> origin.load = new SourceLoad(1e6f, 5, backlogMs));
    rig.pass(1_000);

    assertThat(requestsForASlowBaseLayer()).isEqualTo(requests);
    assertThat(rig.cache.isCrowded()).as("players are told to wait").isEqualTo(requests == 1);
  }

  @Test
  void aQueueThatStandsWithNoSharpTileInFlightExcusesAnOriginThatStatesNothing() {
    rig.bothOrigins(origin -> origin.sampleMs = 0);
    rig.pass(1_000);
    rig.bothOrigins(origin -> origin.delayMs = 100);
    rig.pass(2_000);

    assertThat(requestsForASlowBaseLayer()).isOne();
  }

  @Test
  void aSlowFirstRoundTripDoesNotMakeANarrowPathSeemWide() {
    rig.bothOrigins(origin -> origin.sampleMs = 30);
    rig.bothOrigins(origin -> origin.pingExtraMs = 400);
    rig.pass(2_500);
    rig.bothOrigins(origin -> origin.pingExtraMs = 0);
    rig.pass(8_000);
    rig.bothOrigins(origin -> origin.readMs = () -> 900);

    rig.cache.prepare(CacheRig.ID, 50);
    rig.pass(800);

    assertThat(rig.fromOrigins()).containsOnlyOnce(new Wanted.ShowFiles(CacheRig.ID));
  }

  @ParameterizedTest
  @CsvSource({"300, false", "1100, true"})
  void baseLayersThatComeSlowerThanTheyPlayAreFetchedFurtherAhead(long readMs, boolean further) {
    rig.bothOrigins(origin -> origin.sampleMs = 0);
    Show show = rig.open();
    rig.pass(1_000);
    rig.bothOrigins(origin -> origin.delayMs = 100);
    rig.bothOrigins(origin -> origin.readMs = () -> readMs);
    rig.soon(() -> show.base(40));

    show.playing(40);
    rig.pass(10_000);

    assertThat(rig.firstAskedAs.get(HEAD) == FetchClass.BASE_AHEAD).isEqualTo(further);
  }

  /** Thousands of them once overflowed the stack. */
  @Test
  void fetchesThatLeaveAHungDisksQueueDoNotStartWithinEachOther() {
    CacheRig warm = new CacheRig(true);
    warm.open();
    List<Long> depths = new ArrayList<>();
    warm.bothOrigins(
        origin ->
            origin.behind =
                (_, came) -> {
                  depths.add(StackWalker.getInstance().walk(frames -> frames.count()));
                  came.accept(true);
                });
    warm.bothOrigins(origin -> origin.sampleMs = 0);
    warm.pass(3_000);
    Show show = warm.open();
    warm.soon(() -> show.index(0));
    warm.pass(100);
    warm.diskDelayMs = CacheRig.HUNG;
    for (int piece = 1; piece < Pieces.IN_SEGMENT; piece++) {
      PeerRequest forTile = new PeerRequest.ForPieces(CacheRig.ID, 0, new Pieces(piece), 1);
      warm.cache.serve(forTile, Urgency.unstated(true), new Unheard());
    }

    IntStream.range(0, 100).forEach(segment -> show.hasBase(segment, 5_000_000));
    warm.pass(4_000);

    assertThat(depths).hasSizeGreaterThan(90);
    assertThat(Collections.max(depths) - Collections.min(depths)).isLessThan(30);
  }

  private static final class Unheard implements PeerReply {
    @Override
    public void begin(Answer answer) {}

    @Override
    public void allow(long bytes) {}
  }

  private int requestsForASlowBaseLayer() {
    Show show = rig.open();
    rig.neighbor.dead = true;
    rig.bothOrigins(origin -> origin.readMs = () -> 900);
    rig.soon(() -> show.hasBase(50, 0) ? show : null);
    return Collections.frequency(rig.fromOrigins(), HEAD);
  }
}
