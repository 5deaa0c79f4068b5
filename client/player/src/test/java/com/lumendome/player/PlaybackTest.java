package com.lumendome.player;

import static com.lumendome.player.PlayerRig.SHOW;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.lumendome.media.Digest;
import com.lumendome.media.Pose;
import com.lumendome.player.PlayerRig.Socket;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.SiteMessage.BasePiece;
import com.lumendome.protocol.SiteMessage.Outcome;
import com.lumendome.protocol.SiteMessage.Receipt;
import com.lumendome.protocol.SiteMessage.SegmentHead;
import com.lumendome.protocol.SiteMessage.TilePiece;
import com.lumendome.protocol.SiteMessage.Welcome;
import com.lumendome.protocol.ViewerMessage.Bid;
import com.lumendome.protocol.ViewerMessage.Upload;
import com.lumendome.protocol.Window;
import java.util.List;
import org.junit.jupiter.api.Test;

class PlaybackTest {
  private final PlayerRig rig = new PlayerRig(1, "home");
  private final Socket site = rig.last();

  @Test
  void nothingIsShownBeforeTheScheduledStart() {
    site.welcome().base(0, 5);
    rig.runTo(1_990);
    assertThat(rig.frame()).isNull();
    rig.runTo(2_000);
    assertThat(rig.frame().tiles().get(71).payload()).isEqualTo(SHOW.tile(0, 71, 0));
  }

  @Test
  void aSharpTileIsShown30MsAfterItArrivesAndOnlyInItsSegment() {
    site.welcome().base(0, 5);
    rig.runTo(2_500);
    site.say(SHOW.sharp(0, 30, 4)).say(SHOW.sharp(0, 30, 2));
    assertThat(rig.player.frame(2_529_999).tiles().get(30).level()).isZero();
    assertThat(rig.player.frame(2_530_000).tiles().get(30).level()).isEqualTo(4);
    assertThat(rig.player.frame(3_000_000).tiles())
        .allMatch(t -> t.segment() == 1 && t.level() == 0);
  }

  @Test
  void tilesInReverseOrderShowAndALateOneIsDropped() {
    site.welcome().base(0, 10);
    rig.runTo(6_900);
    for (int tile = 71; tile >= 0; tile--) {
      if (tile != 64) {
        site.say(SHOW.sharp(5, tile, 3));
      }
    }
    rig.runTo(7_500);
    assertThat(rig.frame().tiles())
        .filteredOn(t -> t.level() == 0)
        .extracting(Tile::position)
        .containsExactly(64);
    rig.runTo(8_000);
    site.say(SHOW.sharp(5, 64, 3));
    rig.runTo(8_500);
    assertThat(rig.frame().tiles()).allMatch(t -> t.segment() == 6 && t.level() == 0);
  }

  @Test
  void aValidTileUnderAnotherNameIsNeverShown() {
    site.welcome().base(0, 10);
    TilePiece real = SHOW.sharp(6, 30, 3);
    for (List<Integer> name : List.of(List.of(7, 30, 3), List.of(6, 31, 3), List.of(6, 30, 4))) {
      site.say(
          new TilePiece(
              1, name.get(0), name.get(1), name.get(2), 4, 0, real.proof(), real.payload()));
    }
    site.say(new TinyShow(2).sharp(6, 30, 3));
    for (int ms : List.of(8_500, 9_500)) {
      rig.runTo(ms);
      assertThat(rig.frame().tiles()).allMatch(tile -> tile.level() == 0);
    }
    assertThat(rig.player.stats().rejected()).isEqualTo(4);
  }

  @Test
  void aTileInPiecesIsJoined() {
    site.welcome().base(0, 5);
    TilePiece whole = SHOW.sharp(0, 9, 5);
    site.say(new TilePiece(1, 0, 9, 5, 4, 0, whole.proof(), whole.payload().slice(0, 1)));
    site.base(5, 6).say(new TilePiece(2, 0, 9, 5, 4, 1, List.of(), whole.payload().slice(1, 3)));
    rig.runTo(2_000);
    assertThat(rig.frame().tiles().get(9).payload()).isEqualTo(SHOW.tile(0, 9, 5));
  }

  @Test
  void aShowPublishedAgainUnderItsOldTitleIsRefused() {
    site.say(new Welcome("home", 1, new TinyShow(2).catalog.manifest()));
    assertThat(site.open).isFalse();
    assertThat(site.sent).isEmpty();
  }

  @Test
  void anotherSegmentsBaseLayerEndsTheConnection() {
    site.welcome().say(SHOW.head(0)).say(new BasePiece(0, 0, SHOW.base(1).payload()));
    rig.runTo(2_100);
    assertThat(site.open).isFalse();
    assertThat(rig.frame()).isNull();
  }

  @Test
  void anotherSegmentsHeadEndsTheConnection() {
    SegmentHead one = SHOW.head(1);
    site.welcome().say(new SegmentHead(0, one.seals(), one.proof(), one.baseSizes()));
    assertThat(site.open).isFalse();
  }

  @Test
  void aMissingSegmentHoldsThePlayheadRatherThanBeSkipped() {
    site.welcome().base(0, 1).base(2, 5);
    rig.runTo(3_400);
    assertThat(rig.frame()).isNull();
    site.base(1, 2);
    rig.runTo(3_430);
    assertThat(rig.frame().positionUs()).isEqualTo(1_000_000);
    assertThat(rig.player.stats().stalledUs()).isEqualTo(430_000);
  }

  @Test
  void ofTenQuickSeeksOnlyTheLastPlays() {
    site.welcome().base(0, 5);
    rig.runTo(2_500);
    for (int seek = 1; seek <= 10; seek++) {
      rig.player.seek(seek * 3_000_000L, 0, rig.nowUs += 1_000);
    }
    for (int seek = 1; seek <= 9; seek++) {
      site.base(seek * 3, seek * 3 + 1);
    }
    rig.runTo(2_600);
    assertThat(rig.frame()).isNull();
    assertThat(site.sent(Bid.class).getLast().playhead().baseFrom()).isEqualTo(30);
    site.base(30, 34);
    rig.runTo(2_630);
    assertThat(rig.frame().positionUs()).isEqualTo(30_000_000);
    assertThat(rig.player.stats().stalledUs()).isZero();
  }

  @Test
  void aSeekIntoASegmentWaitsForTheNextOneToo() {
    site.welcome().base(0, 5);
    rig.runTo(2_500);
    rig.player.seek(20_950_000, 0, rig.nowUs);
    site.base(20, 21);
    rig.runTo(2_900);
    assertThat(rig.frame()).isNull();
    site.base(21, 22);
    rig.runTo(3_030);
    assertThat(rig.frame().positionUs()).isEqualTo(21_050_000);
    assertThat(rig.player.stats().stalledUs()).isZero();
  }

  @Test
  void aSeekIntoTheLastSegmentWaitsForNoOther() {
    site.welcome();
    rig.player.seek(39_500_000, 0, rig.nowUs);
    site.base(39, 40);
    rig.runTo(530);
    assertThat(rig.player.ended()).isTrue();
  }

  @Test
  void aPlayerThatWasFrozenGoesOnFromWhereItWas() {
    site.welcome().base(0, 10);
    rig.runTo(2_500);
    int epoch = site.sent(Bid.class).getLast().playhead().epoch();
    rig.nowUs += 15_000_000;
    rig.runTo(17_610);
    assertThat(rig.frame().positionUs()).isEqualTo(600_000);
    assertThat(rig.player.stats().stalledUs()).isZero();
    assertThat(site.sent(Bid.class).getLast().playhead().epoch()).isNotEqualTo(epoch);
  }

  @Test
  void aPausedViewerBidsOnlyForItsStillAndResumesWithNoGap() {
    site.welcome().base(0, 10);
    rig.runTo(2_500);
    rig.player.pause(rig.nowUs);
    rig.runTo(60_000);
    assertThat(site.sent(Bid.class).getLast().windows())
        .extracting(Window::startMs, Window::lengthMs)
        .containsExactly(tuple(0, 1_000));
    rig.player.resume(rig.nowUs);
    rig.runTo(60_100);
    assertThat(rig.frame().positionUs()).isEqualTo(600_000);
    assertThat(site.sent(Bid.class).getLast().windows()).hasSizeGreaterThan(1);
  }

  @Test
  void aPictureThatNobodySeesIsHeldAndNotSharpenedAndSitesHearOfItAtTheNextTick() {
    PlayerRig tab = PlayerRig.playing(1);
    List<Bid> before = tab.last().sent(Bid.class);
    tab.player.seen(false, tab.nowUs + 30_000);
    assertThat(tab.last().sent(Bid.class)).isEqualTo(before);

    tab.nowUs += 30_000;
    tab.runTo(5_000);
    assertThat(tab.last().sent(Bid.class).getLast().windows()).isEmpty();
    tab.player.resume(tab.nowUs);
    assertThat(tab.player.state(tab.nowUs)).isEqualTo(PlaybackState.PAUSED);

    tab.player.seen(true, tab.nowUs);
    tab.runTo(6_000);
    assertThat(tab.frame().positionUs()).isEqualTo(2_030_000);
  }

  @Test
  void aViewerThatLeavesBidsForNothing() {
    site.welcome().base(0, 10);
    rig.runTo(2_500);
    rig.player.leave(rig.nowUs);
    rig.runTo(2_600);
    assertThat(site.sent(Bid.class).getLast().windows()).isEmpty();
  }

  @Test
  void aNewTicketIsShownAtOnceAndPlayGoesOn() {
    site.welcome().base(0, 10);
    rig.runTo(2_500);
    rig.player.replaceTicket("second", rig.nowUs);
    site.say(new SiteMessage.Renewed("a pass for the first"));
    rig.runTo(2_600);
    assertThat(site.open).isFalse();
    assertThat(rig.last().open).isTrue();
    assertThat(rig.player.ticket()).isEqualTo("second");
    assertThat(rig.player.stats().stalledUs()).isZero();
  }

  @Test
  void theStateSaysWhatTheViewerSees() {
    assertThat(stateAt(100)).isEqualTo(PlaybackState.CONNECTING);
    site.welcome();
    assertThat(stateAt(2_100)).as("a late start").isEqualTo(PlaybackState.WAITING);
    site.base(0, 1);
    assertThat(stateAt(2_200)).isEqualTo(PlaybackState.PLAYING);
    assertThat(stateAt(3_200)).isEqualTo(PlaybackState.STALLED);
    rig.player.pause(rig.nowUs);
    assertThat(stateAt(3_300)).isEqualTo(PlaybackState.PAUSED);
    rig.player.seek(39_000_000, 0, rig.nowUs);
    rig.player.resume(rig.nowUs);
    assertThat(stateAt(3_400)).as("after a seek").isEqualTo(PlaybackState.WAITING);
    site.base(39, 40);
    assertThat(stateAt(4_500)).isEqualTo(PlaybackState.ENDED);
    rig.player.close();
    assertThat(stateAt(4_600)).isEqualTo(PlaybackState.STOPPED);
  }

  private PlaybackState stateAt(int ms) {
    rig.runTo(ms);
    return rig.player.state(rig.nowUs);
  }

  @Test
  void aPausedViewerThatTurnsOrSeeksBidsForItsStillPicture() {
    site.welcome().base(0, 10);
    rig.runTo(2_990);
    rig.player.pause(rig.nowUs);
    for (int yawDeg = 10; yawDeg <= 180; yawDeg += 10) {
      rig.pose = new Pose(yawDeg, 0);
      rig.runTo(3_000 + 100 * yawDeg);
    }
    Window still = site.sent(Bid.class).getLast().windows().getFirst();
    assertThat(List.of(still.startMs(), still.lengthMs())).containsExactly(0, 1_000);
    assertThat(still.share(2 * 12)).as("a tile behind the stage").isGreaterThan(0.05f);
    assertThat(still.share(2 * 12 + 6)).as("the stage").isLessThan(0.005f);

    rig.player.resume(rig.nowUs);
    rig.player.pause(rig.nowUs);
    rig.player.seek(5_500_000, 0, rig.nowUs);
    rig.runTo(21_100);
    assertThat(site.sent(Bid.class).getLast().windows())
        .extracting(Window::startMs)
        .containsExactly(5_000);
  }

  @Test
  void aDepartureOf15DegreesIsUrgent() {
    site.welcome().base(0, 10);
    rig.runTo(2_100);
    rig.pose = new Pose(14.9, 0);
    rig.runTo(2_600);
    assertThat(site.sent(Bid.class)).noneMatch(Bid::urgent);
    rig.pose = new Pose(30, 0);
    rig.runTo(2_620);
    assertThat(site.sent(Bid.class).getLast().urgent()).isTrue();
  }

  @Test
  void aChunkIsKeptUntilItIsSaved() {
    site.welcome().base(0, 10);
    rig.runTo(2_500);
    rig.player.pause(rig.nowUs);
    Digest key = Digest.of(site.sent(Upload.class).getFirst().chunk());
    site.say(new Receipt(key, Outcome.RETRY));
    rig.runTo(3_000);
    assertThat(site.sent(Upload.class)).hasSize(2);
    assertThat(rig.saved).isEmpty();
    site.say(new Receipt(key, Outcome.SAVED)).say(new Receipt(key, Outcome.SAVED));
    assertThat(rig.saved).containsExactly(key);
    assertThat(rig.player.uploadsPending()).isZero();
  }
}
