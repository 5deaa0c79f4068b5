package com.lumendome.edge.site;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.auction.Allocator;
import com.lumendome.auction.Auction;
import com.lumendome.auction.Bidder;
import com.lumendome.auction.Market;
import com.lumendome.edge.site.SiteRig.Tick;
import com.lumendome.edge.site.SiteRig.Viewer;
import com.lumendome.edge.site.link.MachineShare;
import com.lumendome.edge.site.session.Roster;
import com.lumendome.media.Catalog;
import com.lumendome.media.Grid;
import com.lumendome.media.VideoCodec;
import com.lumendome.media.VideoFormat;
import com.lumendome.protocol.Ability;
import com.lumendome.protocol.Hello.Need;
import com.lumendome.protocol.SiteCodec;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.SiteMessage.BasePiece;
import com.lumendome.protocol.SiteMessage.Beat;
import com.lumendome.protocol.SiteMessage.Goodbye;
import com.lumendome.protocol.SiteMessage.Grant;
import com.lumendome.protocol.SiteMessage.Reason;
import com.lumendome.protocol.SiteMessage.SegmentHead;
import com.lumendome.protocol.SiteMessage.Standing;
import com.lumendome.protocol.SiteMessage.TilePiece;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SiteTest {
  private final SiteRig rig = new SiteRig(new Auction());

  @Test
  void aShowingsStartComesBeforeAnyBaseLayer() {
    Viewer viewer = rig.join(1).getFirst();
    SiteMessage start = new SiteMessage.ShowingStart(5_000_000);
    rig.site.send(viewer.session, start);
    rig.run(100);

    assertThat(viewer.received)
        .containsSubsequence(start, viewer.got(SiteMessage.BasePiece.class).getFirst());
  }

  @Test
  void aViewerThatAsksForItGetsTilesEarlyAndMoreSoInAv1() {
    long usualMs = msUntilATileOfTheFifthSegment(VideoCodec.AV1, Set.of());

    assertThat(usualMs - msUntilATileOfTheFifthSegment(VideoCodec.AV1, Set.of(Ability.EARLY)))
        .isBetween(200L, 250L);
    assertThat(usualMs - msUntilATileOfTheFifthSegment(VideoCodec.H264, Set.of(Ability.EARLY)))
        .isEqualTo(50);
  }

  /** On a link that is the viewer's limit, so that tiles are sent as late as they may be. */
  private static long msUntilATileOfTheFifthSegment(VideoCodec codec, Set<Ability> abilities) {
    SiteRig rig = new SiteRig(new Auction());
    VideoFormat format = new VideoFormat(30, false, nCopies(6, 768), nCopies(6, 1), 150, codec, 1);
    rig.catalog = Catalog.of("encore", format, nCopies(SiteRig.SEGMENTS, rig.index(0).digest()));
    rig.abilities = abilities;
    Viewer viewer = rig.join(1).getFirst();
    viewer.bytesPerSecond = 1_500_000;
    while (viewer.got(TilePiece.class).stream().noneMatch(piece -> piece.segment() >= 4)) {
      rig.run(25);
    }
    return rig.nowUs / 1_000;
  }

  @Test
  void theNarrowestLinkCarriesAHeadThatIsLargerThanItsTick() {
    SiteRig narrow = new SiteRig(new Auction());
    SiteRig.Viewer viewer = narrow.join(1).getFirst();
    narrow.site.share(new MachineShare(MachineShare.LEAST_RATE, 10, 1));
    narrow.run(4_000);

    assertThat(viewer.got(BasePiece.class)).isNotEmpty();
    assertThat(viewer.received.stream().mapToDouble(SiteCodec::size).sum())
        .isLessThan(4 * MachineShare.LEAST_RATE);
  }

  @Test
  void noAllocatorAndNoTimingCanOverbookTheLink() {
    SiteRig greedy = new SiteRig(new Greedy());
    List<Viewer> viewers = greedy.join(10);
    Random random = new Random(1);
    for (int step = 0; step < 300; step++) {
      greedy.run(25);
      greedy.nowUs += random.nextInt(20_000);
      greedy.site.tick(greedy.nowUs);
    }
    long lastUntilUs = 0;
    for (Tick tick : greedy.ticks) {
      assertThat(tick.fromUs()).isGreaterThanOrEqualTo(lastUntilUs);
      assertThat(tick.untilUs() - tick.fromUs()).isBetween(1L, 50_000L);
      assertThat(tick.bytes() * 1e6 / (tick.untilUs() - tick.fromUs()))
          .isLessThan(0.95 * SiteRig.WIRE_BYTES_PER_SECOND);
      lastUntilUs = tick.untilUs();
    }
    assertThat(viewers.getFirst().got(Grant.class)).isNotEmpty();
    assertThat(greedy.site.status().baseMisses()).isZero();
  }

  @Test
  void whatOtherSitesAreSentComesOutOfTheViewersShare() {
    SiteRig greedy = new SiteRig(new Greedy());
    greedy.join(10);
    greedy.run(4_000);
    long usual = secondOf(greedy);

    greedy.peersTake = 0.25;

    double toViewers = secondOf(greedy);
    assertThat(toViewers / usual).as("due base layers give up nothing").isBetween(0.74, 0.85);
    assertThat((toViewers + greedy.peerBytes) / usual).isBetween(0.99, 1.01);
    assertThat(greedy.site.status().baseMisses()).isZero();
  }

  private static long secondOf(SiteRig rig) {
    rig.ticks.clear();
    rig.run(1_000);
    return rig.ticks.stream().mapToLong(Tick::bytes).sum();
  }

  @Test
  void sharpBytesFollowALiveGrantAndFillItExactly() {
    Viewer viewer = rig.join(10).getFirst();
    rig.run(6_000);
    long siteUs = 0;
    long number = 0;
    int left = 0;
    for (SiteMessage message : viewer.received) {
      if (message instanceof Beat beat) {
        assertThat(left).isZero();
        siteUs = beat.siteUs();
      } else if (message instanceof Grant grant) {
        assertThat(siteUs).isBetween(grant.fromUs(), grant.untilUs() - 1);
        number = grant.number();
        left = grant.bytes();
      } else if (message instanceof TilePiece piece) {
        assertThat(piece.grant()).isEqualTo(number);
        left -= SiteCodec.size(piece);
      }
    }
    assertThat(number).isPositive();
  }

  @Test
  void withoutRegistrarsTheBaseLayerPlaysAndNothingIsGranted() {
    rig.registrarUp = false;
    Viewer viewer = rig.join(1).getFirst();
    rig.run(6_000);
    assertThat(viewer.got(Grant.class)).isEmpty();
    assertThat(viewer.got(Beat.class).getLast().standing()).isEqualTo(Standing.CUT_OFF);
    assertThat(viewer.got(SegmentHead.class))
        .extracting(SegmentHead::segment)
        .startsWith(0, 1, 2, 3, 4, 5, 6, 7);
  }

  @Test
  void aSiteThatWakesPastItsSeatsGrantsNothingOnQueuedBids() {
    Viewer viewer = rig.join(1).getFirst();
    rig.run(4_000);
    viewer.received.clear();
    rig.nowUs += 1_500_000;
    viewer.bid(true);
    rig.site.tick(rig.nowUs);
    assertThat(viewer.got(Beat.class)).hasSize(1);
    assertThat(viewer.got(Grant.class)).isEmpty();
  }

  @Test
  void admissionGrowsWithNeed() {
    assertThat(rig.join(11)).filteredOn(viewer -> !viewer.closed).hasSize(10);
    assertThat(admitted(Need.DISPLACED, 5)).isEqualTo(2);
    assertThat(admitted(Need.LAST_RESORT, 40)).isEqualTo(22);
    rig.run(8_000);
    assertThat(rig.site.status().baseMisses()).isZero();
  }

  @Test
  void aDisplacedViewerGetsOneSegmentAsSoonAsItCanHoldIt() {
    Viewer overfull = rig.new Viewer("ann", 2, Need.DISPLACED, 13);
    Viewer brimming = rig.new Viewer("bob", 2, Need.DISPLACED, 14);
    rig.run(25);
    assertThat(overfull.got(BasePiece.class)).isNotEmpty();

    rig.run(2_975);
    assertThat(overfull.got(SegmentHead.class)).hasSize(1);
    assertThat(brimming.got(SegmentHead.class)).isEmpty();

    rig.run(25);
    assertThat(brimming.got(BasePiece.class)).isNotEmpty();
  }

  @Test
  void aViewersNewestConnectionWins() {
    Viewer first = rig.new Viewer("ann", 5, Need.NEWCOMER);
    Viewer early = rig.new Viewer("ann", 3, Need.NEWCOMER);
    assertThat(early.got(Goodbye.class)).containsExactly(Roster.displaced(5, false));
    rig.run(250);
    Viewer stale = rig.new Viewer("ann", 4, Need.NEWCOMER);
    assertThat(stale.got(Goodbye.class)).containsExactly(Roster.displaced(5, true));
    assertThat(first.closed).isFalse();
    Viewer newest = rig.new Viewer("ann", 6, Need.NEWCOMER);
    assertThat(first.session.open()).as("it loses its place at the hello").isFalse();
    assertThat(rig.site.status().viewers()).isOne();
    first.received.clear();
    newest.bid(false);
    rig.run(25);
    assertThat(first.received).containsExactly(Roster.displaced(6, true));
    assertThat(first.closed).isTrue();
    assertThat(newest.closed).isFalse();
    assertThat(rig.site.status().viewers()).isOne();
  }

  @Test
  void anUrgentBidIsAnsweredAtTheNextTickAndOthersWithin200Ms() {
    Viewer viewer = rig.join(1).getFirst();
    rig.run(5_100);
    viewer.bid(true);
    long bidAtUs = rig.nowUs;
    rig.run(25);
    List<Beat> beats = viewer.got(Beat.class);
    assertThat(beats.getLast().echoAtUs()).isEqualTo(bidAtUs);
    assertThat(IntStream.range(1, beats.size()))
        .allMatch(i -> beats.get(i).siteUs() - beats.get(i - 1).siteUs() <= 200_000);
  }

  @Test
  void aViewerThatStopsReadingIsSentNothingMore() {
    List<Viewer> viewers = rig.join(2);
    rig.run(3_000);
    viewers.getFirst().reading = false;
    viewers.forEach(viewer -> viewer.received.clear());
    rig.run(5_000);
    assertThat(viewers.getFirst().received).isEmpty();
    assertThat(viewers.getLast().got(SegmentHead.class)).hasSizeGreaterThanOrEqualTo(5);
  }

  @Test
  void aSilentViewerLosesItsPlace() {
    Viewer viewer = rig.join(1).getFirst();
    viewer.bidding = false;
    rig.run(4_000);
    assertThat(viewer.closed).isFalse();
    rig.run(25);
    assertThat(viewer.got(Goodbye.class)).extracting(Goodbye::reason).containsExactly(Reason.IDLE);
  }

  @Test
  void noViewerIsSentMoreThanItsLinkHasShown() {
    Viewer viewer = rig.join(1).getFirst();
    viewer.bytesPerSecond = 400_000;
    rig.run(10_000);
    assertThat(viewer.received.stream().mapToLong(SiteCodec::size).sum())
        .isBetween(2_500_000L, 4_050_000L);
    assertThat(viewer.got(Grant.class))
        .isNotEmpty()
        .allMatch(grant -> grant.bytes() <= 400_000 / 40 + 250);
  }

  @Test
  void seekingWithoutEndDrawsOnlyTwiceTheBaseLayer() {
    Viewer viewer = rig.join(1).getFirst();
    for (int seek = 0; seek < 120; seek++) {
      viewer.epoch++;
      rig.run(250);
    }
    long bytes = viewer.got(BasePiece.class).stream().mapToLong(SiteCodec::size).sum();
    assertThat(bytes / Grid.sphereBytes(0)).isBetween(60L, 40L + 2 * 30 + 1);
  }

  @Test
  void aDrainAsksEveryoneToLeaveAndTurnsNewcomersAway() {
    List<Viewer> viewers = rig.join(3);
    rig.run(500);
    rig.site.drain();
    rig.run(25);
    assertThat(viewers)
        .allMatch(viewer -> viewer.got(Beat.class).getLast().leave() && !viewer.closed);
    assertThat(rig.join("late", Need.DISPLACED).got(Goodbye.class))
        .extracting(Goodbye::reason)
        .containsExactly(Reason.FULL);
  }

  private long admitted(Need need, int count) {
    return IntStream.range(0, count).filter(i -> !rig.join(need + "-" + i, need).closed).count();
  }

  /** Asks for every tile of every segment at the top level. */
  private static final class Greedy implements Allocator {
    private final List<Bidder> bidders = new ArrayList<>();

    @Override
    public void join(Bidder bidder) {
      bidders.add(bidder);
    }

    @Override
    public void leave(Bidder bidder) {}

    @Override
    public void clear(Market market) {
      for (int order = 0; order < 20 * Grid.TILES; order++) {
        for (Bidder bidder : bidders) {
          bidder.send(order / Grid.TILES, order % Grid.TILES, Grid.TOP_LEVEL);
        }
      }
    }
  }
}
