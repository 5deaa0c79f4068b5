package com.lumendome.edge.site;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.auction.Auction;
import com.lumendome.edge.site.SiteRig.Viewer;
import com.lumendome.media.Grid;
import com.lumendome.media.Pose;
import com.lumendome.media.TraceChunk;
import com.lumendome.protocol.Hello.Need;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.SiteMessage.Beat;
import com.lumendome.protocol.SiteMessage.Grant;
import com.lumendome.protocol.SiteMessage.Outcome;
import com.lumendome.protocol.SiteMessage.Receipt;
import com.lumendome.protocol.SiteMessage.SegmentHead;
import com.lumendome.protocol.SiteMessage.Standing;
import com.lumendome.protocol.ViewerMessage.Upload;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Whatever a few viewers send, the site stays up and the others keep their share. */
class OddViewersTest {
  private static final int HONEST = 8;
  private static final int SETTLING_MS = 10_000;
  private static final int MEASURED_MS = 20_000;

  /** What each viewer is granted while measured, when all ten are honest. */
  private static final double FAIR_BYTES = fairBytes();

  private final SiteRig rig = new SiteRig(new Auction());

  /** In the first three, a passing rise of the price once lasted, with half of the link idle. */
  static IntStream seeds() {
    return IntStream.concat(
        IntStream.of(297, 308, 614), IntStream.range(0, Integer.getInteger("odd.seeds", 60)));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void honestViewersKeepTheirSeatsTheirBaseLayerAndTheirShare(int seed) {
    Random random = new Random(seed * 0x9E3779B97F4A7C15L);
    List<Viewer> honest = rig.join(HONEST);
    List<OddViewer> odd =
        List.of(new OddViewer(rig, "odd1", random), new OddViewer(rig, "odd2", random));
    Runnable eachTick =
        () -> {
          odd.forEach(OddViewer::act);
          assertThat(rig.site.status().price()).isFinite();
        };

    double share = measure(rig, honest, eachTick) / FAIR_BYTES;

    for (Viewer viewer : honest) {
      assertThat(viewer.closed).isFalse();
      assertThat(viewer.got(Beat.class)).allMatch(beat -> beat.standing() == Standing.SEATED);
      assertBaseLayerIsAhead(viewer);
    }
    assertThat(share).isGreaterThan(0.95);
  }

  @Test
  void endlessSeeksMakeTheCacheReadAheadOnlyTwiceASecond() {
    Viewer viewer = rig.join(1).getFirst();
    for (int tick = 0; tick < 400; tick++) {
      viewer.epoch++;
      viewer.startUs = rig.nowUs - tick % 2 * 100L * Grid.SEGMENT_US;
      viewer.bid(false);
      rig.run(25);
    }
    assertThat(rig.playingCalls).isBetween(10, 21);
  }

  @Test
  void theCacheKeepsHearingOfAViewerInALobbyButNotAsOneThatPlays() {
    Viewer viewer = rig.join(1).getFirst();
    viewer.startUs = rig.nowUs + 600 * Grid.SEGMENT_US;
    rig.run(12_000);

    assertThat(rig.standingCalls).isBetween(8, 11);
    assertThat(rig.playingCalls).isOne();
  }

  @Test
  void endlessUploadsCannotFillTheStoresEvenOverNewConnections() {
    int saved = 0;
    for (int connection = 1; connection <= 10; connection++) {
      Viewer viewer = rig.new Viewer("ann", connection, Need.NEWCOMER);
      for (int tick = 0; tick < 100; tick++) {
        upload(viewer, 3);
        rig.run(25);
      }
      saved += receipts(viewer, Outcome.SAVED);
    }
    assertThat((long) saved * TraceChunk.MAX_BYTES).isBetween(3_500_000L, 4_300_000L);

    Viewer other = rig.join(1).getFirst();
    upload(other, 1);
    rig.run(250);
    assertThat(receipts(other, Outcome.SAVED)).isOne();
  }

  @Test
  void uploadsThatAreNotSavedCostNothingAndNewConnectionsAddNoneInFlight() {
    rig.storesUp = false;
    for (int connection = 1; connection <= 600; connection++) {
      upload(rig.new Viewer("ann", connection, Need.NEWCOMER), 8);
    }
    assertThat(rig.uploadsHeard).isEqualTo(8);

    Viewer viewer = rig.new Viewer("ann", 601, Need.NEWCOMER);
    for (int attempt = 0; attempt < 200; attempt++) {
      upload(viewer, 8);
      rig.run(3_100);
    }
    rig.storesUp = true;
    upload(viewer, 8);
    rig.run(250);
    assertThat(receipts(viewer, Outcome.SAVED)).isEqualTo(8);
  }

  private void upload(Viewer viewer, int chunks) {
    var samples = Collections.nCopies(TraceChunk.MAX_SAMPLES, new TraceChunk.Sample(0, Pose.FRONT));
    for (int number = 0; number < chunks; number++) {
      long viewing = rig.nowUs + viewer.session.hello.counter();
      byte[] chunk = new TraceChunk(viewing, number, samples).encode();
      rig.site.receive(viewer.session, new Upload(chunk), rig.nowUs);
    }
  }

  private static int receipts(Viewer viewer, Outcome outcome) {
    return (int) viewer.got(Receipt.class).stream().filter(r -> r.outcome() == outcome).count();
  }

  private static double fairBytes() {
    SiteRig calm = new SiteRig(new Auction());
    return measure(calm, calm.join(HONEST + 2), () -> {});
  }

  /** The mean of what these viewers are granted, once the market has settled. */
  private static double measure(SiteRig rig, List<Viewer> viewers, Runnable eachTick) {
    for (int ms = 0; ms < SETTLING_MS + MEASURED_MS; ms += 25) {
      if (ms == SETTLING_MS) {
        viewers.forEach(viewer -> viewer.received.clear());
      }
      eachTick.run();
      rig.run(25);
    }
    return viewers.stream()
            .flatMap(viewer -> viewer.got(Grant.class).stream())
            .mapToDouble(Grant::bytes)
            .sum()
        / viewers.size();
  }

  /** A head follows the whole of the segment before, so that one is held to its deadline here. */
  private static void assertBaseLayerIsAhead(Viewer viewer) {
    long siteUs = 0;
    for (SiteMessage message : viewer.received) {
      if (message instanceof Beat beat) {
        siteUs = beat.siteUs();
      } else if (message instanceof SegmentHead head) {
        assertThat(siteUs).isLessThan(viewer.startUs + (head.segment() - 2) * Grid.SEGMENT_US);
      }
    }
    assertThat(viewer.got(SegmentHead.class).getLast().segment())
        .isGreaterThan((SETTLING_MS + MEASURED_MS) / Grid.SEGMENT_MS);
  }
}
