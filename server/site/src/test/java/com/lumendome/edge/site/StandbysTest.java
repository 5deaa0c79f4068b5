package com.lumendome.edge.site;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.auction.Auction;
import com.lumendome.edge.site.link.ViewerLink;
import com.lumendome.edge.site.neighbors.SiteReport;
import com.lumendome.edge.site.neighbors.SiteReport.Condition;
import com.lumendome.edge.site.session.Roster;
import com.lumendome.edge.site.session.Session;
import com.lumendome.edge.site.session.Standbys;
import com.lumendome.media.Digest;
import com.lumendome.media.Pose;
import com.lumendome.media.TraceChunk;
import com.lumendome.protocol.Ability;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.Hello.Need;
import com.lumendome.protocol.LinkReport;
import com.lumendome.protocol.Playhead;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.SiteMessage.BasePiece;
import com.lumendome.protocol.SiteMessage.Goodbye;
import com.lumendome.protocol.SiteMessage.Ready;
import com.lumendome.protocol.SiteMessage.Reason;
import com.lumendome.protocol.SiteMessage.Welcome;
import com.lumendome.protocol.ViewerMessage;
import com.lumendome.protocol.ViewerMessage.Ask;
import com.lumendome.protocol.ViewerMessage.Bid;
import com.lumendome.protocol.ViewerMessage.Start;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Connections that do not play: standbys, and those of paused players. */
class StandbysTest {
  private static final LinkReport LINK = new LinkReport(0, 0, 0);
  private static final Playhead PLAYING = new Playhead(0, 0, 0, 0);
  private static final Playhead PAUSED = new Playhead(0, 0, Playhead.PAUSED, 0);
  private static final Hello PLAY = new Hello(9, 1, Need.DISPLACED, 10, PLAYING, LINK);
  private static final Hello STAND_BY = PLAY.with(Set.of(Ability.STANDBY));

  private final SiteRig rig = new SiteRig(new Auction());

  @Test
  void aStandbyTakesNoPlaceAndDisplacesNobody() {
    SiteRig.Viewer playing = rig.join("ann", Need.NEWCOMER);
    Client standby = new Client("ann", STAND_BY);
    rig.run(3_000);

    assertThat(standby.got).containsExactly(new Ready(11, List.of("s1")));
    assertThat(playing.closed).isFalse();
    assertThat(rig.site.status().viewers()).isEqualTo(1);
    assertThat(rig.site.status().standbys()).isEqualTo(1);
  }

  @Test
  void aStandbyCanSaveATraceWhileAnotherPlayerOfItsViewerPlays() {
    SiteRig.Viewer playing = rig.join("ann", Need.NEWCOMER);
    byte[] chunk = new TraceChunk(1, 0, List.of(new TraceChunk.Sample(0, Pose.FRONT))).encode();
    Client standby = new Client("ann", STAND_BY.and(Ability.UPLOAD));
    standby.say(new ViewerMessage.Upload(chunk));
    rig.run(500);

    assertThat(standby.got)
        .endsWith(new SiteMessage.Receipt(Digest.of(chunk), SiteMessage.Outcome.SAVED));
    assertThat(playing.closed).isFalse();
  }

  @Test
  void aStandbyThatStartsIsAViewerLikeAnyOther() {
    Client client = new Client("ann", STAND_BY);
    client.say(new Start(PLAY));
    rig.run(1_500);
    client.say(new Bid(1, false, PLAYING, LINK, 5, Pose.FRONT, List.of()));
    rig.run(100);

    assertThat(client.got).hasAtLeastOneElementOfType(Welcome.class);
    assertThat(client.got).hasAtLeastOneElementOfType(BasePiece.class);
    assertThat(rig.site.status().seated()).isEqualTo(1);
    assertThat(rig.site.status().standbys()).isZero();
    rig.site.closed(client.session);
    assertThat(rig.site.status().viewers()).isZero();
  }

  @Test
  void aStandbyIsToldAtOnceWhenAnotherSiteFallsSilent() {
    report(Condition.WELL);
    Client standby = new Client("ann", STAND_BY);
    rig.run(325);
    assertThat(standby.got).containsExactly(new Ready(12, List.of("s1", "s2")));
    rig.run(25);
    assertThat(standby.got).endsWith(new Ready(12, List.of("s1")));
  }

  @ParameterizedTest
  @CsvSource({"UNHEARD, true", "LOST_ITS_CROWD, false"})
  void aSiteThatHasStoppedHearingACrowdIsNotVouchedFor(Condition condition, boolean vouched) {
    Client standby = new Client("ann", STAND_BY);
    report(Condition.WELL);
    report(condition);
    assertThat(((Ready) standby.got.getLast()).hears().contains("s2")).isEqualTo(vouched);
    report(Condition.WELL);
    assertThat(((Ready) standby.got.getLast()).hears()).contains("s2");
  }

  @Test
  void aStandbyLastsAsLongAsItAsks() {
    Client asking = new Client("ann", STAND_BY);
    Client silent = new Client("bob", STAND_BY);
    rig.run(6_000);
    for (int i = 0; i < 100; i++) {
      asking.say(new Ask());
    }
    rig.run(6_000);

    assertThat(asking.got).hasSize(2).hasOnlyElementsOfType(Ready.class);
    assertThat(silent.goodbye()).isEqualTo(Reason.IDLE);
  }

  @Test
  void standbysAreLimitedToOneAViewerAndInAll() {
    Client older = new Client("v0", STAND_BY);
    for (int viewer = 0; viewer < Standbys.LEAST_LIMIT; viewer++) {
      new Client("v" + viewer, STAND_BY);
    }
    rig.site.closed(older.session);

    assertThat(older.goodbye()).isEqualTo(Reason.IDLE);
    assertThat(new Client("one more", STAND_BY).goodbye()).isEqualTo(Reason.FULL);
    assertThat(rig.site.status().standbys()).isEqualTo(Standbys.LEAST_LIMIT);
    assertThat(rig.site.status().refusedStandbys()).isEqualTo(1);
  }

  @Test
  void aMessageOfTheWrongStateEndsTheConnection() {
    Bid bid = new Bid(1, false, PLAYING, LINK, 5, Pose.FRONT, List.of());
    assertThat(new Client("a", STAND_BY).say(bid).goodbye()).isEqualTo(Reason.BAD_MESSAGE);
    assertThat(new Client("b", STAND_BY).say(new Start(STAND_BY)).goodbye())
        .isEqualTo(Reason.BAD_MESSAGE);
    assertThat(new Client("c", PLAY).say(new Start(PLAY)).goodbye()).isEqualTo(Reason.BAD_MESSAGE);
  }

  @Test
  void aPausedPlayerDisplacesNoneThatPlays() {
    SiteRig.Viewer playing = rig.join("ann", Need.NEWCOMER);
    rig.run(3_000);
    Hello paused = new Hello(9, 1, Need.DISPLACED, 10, PAUSED, LINK);
    assertThat(new Client("ann", paused).goodbye()).isEqualTo(Reason.SUPERSEDED);
    assertThat(playing.closed).isFalse();

    playing.bidding = false;
    rig.run(1_250);
    new Client("ann", paused);
    assertThat(playing.closed).as("a session that its player has lost").isTrue();
  }

  @Test
  void aStartSupersedesNobodyUntilItHasBid() {
    SiteRig.Viewer playing = rig.join("ann", Need.NEWCOMER);
    Client standby = new Client("ann", STAND_BY);
    rig.run(3_000);
    standby.say(new Start(PLAY));
    Hello lower = new Hello(2, 1, Need.DISPLACED, 10, PLAYING, LINK);

    assertThat(playing.session.open()).as("it loses its place at the start").isFalse();
    assertThat(new Client("ann", lower).goodbye()).isEqualTo(Reason.IDLE);
    rig.run(100);
    assertThat(playing.got(Goodbye.class)).isEmpty();
    standby.say(new Bid(1, false, PLAYING, LINK, 5, Pose.FRONT, List.of()));
    assertThat(new Client("ann", lower).goodbye()).isEqualTo(Reason.SUPERSEDED);
    rig.run(25);
    assertThat(playing.got(Goodbye.class)).containsExactly(Roster.displaced(9, true));
    assertThat(playing.closed).isTrue();
  }

  @Test
  void aStartThatNeverBidsHasTheLoserReconnect() {
    SiteRig.Viewer playing = rig.join("ann", Need.NEWCOMER);
    Client standby = new Client("ann", STAND_BY);
    rig.run(3_000);
    standby.say(new Start(PLAY));
    rig.run(975);
    assertThat(playing.got(Goodbye.class)).isEmpty();
    rig.run(25);

    assertThat(playing.got(Goodbye.class)).containsExactly(Roster.displaced(9, false));
    assertThat(playing.closed).isTrue();
  }

  @Test
  void aPausedPlayerClaimsTheSeatOnlyWhenItPlays() {
    Client client = new Client("ann", new Hello(9, 1, Need.DISPLACED, 10, PAUSED, LINK));
    client.say(new Bid(1, false, PAUSED, LINK, 5, Pose.FRONT, List.of()));
    rig.run(2_000);
    assertThat(rig.site.status().seated()).isZero();
    client.say(new Bid(2, false, PLAYING, LINK, 5, Pose.FRONT, List.of()));
    rig.run(100);
    assertThat(rig.site.status().seated()).isEqualTo(1);
  }

  @Test
  void aViewerThatHedgesGetsOnlyTheBytesThatItLacksAndNoSeat() {
    Client client = new Client("ann", hedging(Need.DISPLACED, 1_000));
    for (int i = 0; i < 12; i++) {
      client.say(new ViewerMessage.Want(PLAYING, LINK));
      rig.run(500);
    }

    assertThat(client.got.getFirst()).isEqualTo(SiteMessage.Pace.USUAL);
    assertThat(client.got)
        .filteredOn(BasePiece.class::isInstance)
        .extracting(it -> ((BasePiece) it).segment() + "@" + ((BasePiece) it).offset())
        .startsWith("0@1000")
        .contains("1@0");
    assertThat(rig.site.status().viewers()).as("its wants keep it from idling").isEqualTo(1);
    assertThat(rig.site.status().seated()).isZero();
  }

  @Test
  void aPassWaitsForItsViewerToBeServed() {
    SiteMessage pass = new SiteMessage.Renewed("pass");
    Client client = new Client("ann", hedging(Need.NEWCOMER, 0));
    rig.site.send(client.session, pass);
    client.say(new ViewerMessage.Rest());
    rig.run(1_000);
    assertThat(client.got).doesNotContain(pass);

    client.say(new Start(hedging(Need.NEWCOMER, 0)));
    rig.run(1_000);
    assertThat(client.got).containsOnlyOnce(pass);
  }

  @Test
  void aViewerWhoWaitsForTheShowGetsItsPassMeanwhile() {
    SiteMessage pass = new SiteMessage.Renewed("pass");
    rig.hasShow = false;
    Client client = new Client("ann", hedging(Need.NEWCOMER, 0).and(Ability.WAIT));
    rig.site.send(client.session, pass);
    rig.run(4_500);

    assertThat(client.got).containsOnlyOnce(pass);
  }

  @Test
  void wantsDoNotKeepABidAlive() {
    SiteRig.Viewer viewer = rig.join("ann", Need.NEWCOMER);
    rig.run(1_500);
    viewer.bidding = false;
    viewer.bidFor(10);
    for (int i = 0; i < 20; i++) {
      rig.run(250);
      viewer.want();
    }

    long oldestUs = 0;
    long ageUs = 0;
    for (SiteMessage message : viewer.received) {
      if (message instanceof SiteMessage.Beat beat) {
        ageUs = beat.siteUs() - beat.echoAtUs();
      } else if (message instanceof SiteMessage.Grant) {
        oldestUs = Math.max(oldestUs, ageUs);
      }
    }
    assertThat(oldestUs).isBetween(1L, 1_000_000L);
  }

  @Test
  void bytesInHandAreNotLeftOutOfAnotherSegment() {
    Client client = new Client("ann", hedging(Need.DISPLACED, 1_000));
    client.say(new ViewerMessage.Want(new Playhead(0, 0, 0, 1), LINK));
    rig.run(100);

    assertThat(client.got)
        .filteredOn(BasePiece.class::isInstance)
        .extracting(it -> ((BasePiece) it).segment() + "@" + ((BasePiece) it).offset())
        .startsWith("1@0");
  }

  @Test
  void aViewerThatRestsGivesUpItsPlaceAndSeatAndMayStartAgain() {
    Client client = new Client("ann", hedging(Need.NEWCOMER, 0));
    for (int round = 1; round <= 3; round++) {
      rig.run(1_500);
      client.say(new Bid(round, false, PLAYING, LINK, 5, Pose.FRONT, List.of()));
      rig.run(100);
      assertThat(rig.site.status().seated()).isEqualTo(1);
      client.got.clear();
      client.say(new ViewerMessage.Rest()).say(new ViewerMessage.Upload(new byte[0]));
      rig.run(300);
      assertThat(client.got).hasSize(1).hasOnlyElementsOfType(Ready.class);
      assertThat(rig.site.status().viewers()).isZero();
      client.say(new Start(hedging(Need.NEWCOMER, 0)));
    }
    rig.site.closed(client.session);

    assertThat(rig.site.status().viewers() + rig.site.status().standbys()).isZero();
  }

  @Test
  void aViewerThatHedgesIsRefusedOntoAStandby() {
    rig.site.drain();
    Client client = new Client("ann", hedging(Need.NEWCOMER, 0));

    assertThat(client.got)
        .hasAtLeastOneElementOfType(Goodbye.class)
        .last()
        .isInstanceOf(Ready.class);
    assertThat(rig.site.status().standbys()).isEqualTo(1);
    rig.site.undrain();
    client.say(new Start(hedging(Need.NEWCOMER, 0)));
    assertThat(rig.site.status().viewers()).isEqualTo(1);
  }

  @Test
  void startingAndRestingWithoutEndDrawsNoFloodOfAnswers() {
    Client client = new Client("ann", hedging(Need.NEWCOMER, 0));
    for (int i = 0; i < 1_000; i++) {
      client.say(new ViewerMessage.Rest()).say(new Start(hedging(Need.NEWCOMER, 0)));
    }

    assertThat(client.got).filteredOn(Ready.class::isInstance).hasSize(41);
    assertThat(client.goodbye()).isEqualTo(Reason.BAD_MESSAGE);
    assertThat(rig.site.status().viewers() + rig.site.status().standbys()).isZero();
  }

  private static Hello hedging(Need need, long heldBytes) {
    return new Hello(
        9, 1, need, 10, PLAYING, new LinkReport(0, 0, heldBytes), Set.of(Ability.HEDGE));
  }

  private void report(Condition condition) {
    SiteReport.Offer offer = new SiteReport.Offer(SiteReport.Room.NEWCOMERS, 12, 10);
    rig.site.receive("s2", SiteReport.of(condition, offer, List.of()).encode(), rig.nowUs);
    rig.run(25);
  }

  private final class Client implements ViewerLink {
    final List<SiteMessage> got = new ArrayList<>();
    final Session session;

    Client(String viewer, Hello hello) {
      session = rig.site.open(this, viewer, SiteRig.SHOW, hello, rig.nowUs);
    }

    Client say(ViewerMessage message) {
      rig.site.receive(session, message, rig.nowUs);
      return this;
    }

    Reason goodbye() {
      return ((Goodbye) got.getLast()).reason();
    }

    @Override
    public void send(List<SiteMessage> burst) {
      got.addAll(burst);
    }

    @Override
    public boolean writable() {
      return true;
    }

    @Override
    public void close() {}
  }
}
