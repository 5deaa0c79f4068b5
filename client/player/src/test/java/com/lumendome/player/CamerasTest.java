package com.lumendome.player;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.media.TraceChunk;
import com.lumendome.media.coding.BaseGops;
import com.lumendome.player.PlayerRig.Socket;
import com.lumendome.protocol.Ability;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.SiteMessage.Beat;
import com.lumendome.protocol.SiteMessage.Goodbye;
import com.lumendome.protocol.SiteMessage.Outcome;
import com.lumendome.protocol.SiteMessage.Reason;
import com.lumendome.protocol.SiteMessage.Receipt;
import com.lumendome.protocol.SiteMessage.ShowingStart;
import com.lumendome.protocol.SiteMessage.Standing;
import com.lumendome.protocol.ViewerMessage.Upload;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A tile's first byte is its show's version: 1 at camera 0, 2 at camera 1, and 3 at camera 2. */
class CamerasTest {
  private static final TinyShow DRUMS = new TinyShow(2);
  private static final TinyShow CROWD = new TinyShow(3);
  private static final Goodbye UNPUBLISHED = Goodbye.of(Reason.UNKNOWN_SHOW, "unpublished");
  private static final Goodbye FULL = Goodbye.of(Reason.FULL, "no room");
  private static final Goodbye REVOKED = Goodbye.of(Reason.BAD_TICKET, "revoked");

  private PlayerRig rig = playing(new PlayerRig(1, "home"));

  @Test
  void theOldCameraPlaysUntilTheNewOneCanGoOnFromTheSameInstant() {
    Socket old = rig.last();
    Socket next = switchTo(1);
    assertThat(old.open).isFalse();
    assertThat(next.hello.counter()).isGreaterThan(old.hello.counter());
    assertThat(next.hello.playhead().baseFrom()).isEqualTo(1);

    next.welcome(DRUMS).base(1, 2).say(DRUMS.sharp(1, 30, 5));
    rig.runTo(3_500);
    assertShows(1, 1_500);
    next.base(2, 3);
    rig.runTo(3_540);

    assertShows(2, 1_540);
    assertThat(rig.frame().tiles().get(30).level()).isEqualTo(5);
    assertThat(rig.player.camera()).isEqualTo(1);
    assertThat(rig.player.stats().stalledUs()).isZero();
    assertThat(rig.player.stats().moves()).isZero();
  }

  @Test
  void noTileOfTheOldCameraIsShownWithTheNew() {
    rig.last().say(PlayerRig.SHOW.sharp(2, 30, 5));
    switchTo(1).welcome(DRUMS).base(1, 4).say(PlayerRig.SHOW.sharp(2, 31, 5));
    rig.runTo(4_500);

    assertShows(2, 2_500);
    assertThat(rig.player.stats().rejected()).isEqualTo(1);
  }

  @Test
  void theNewCamerasOwnGopIsWaitedFor() {
    TinyShow film = new TinyShow(new BaseGops(4, 0, 1));
    rig = new PlayerRig(1, "home");
    rig.player.addCameras(List.of(new Camera(film.id(), null)));
    rig.last().welcome().base(0, 10);
    rig.runTo(4_500);
    Socket next = switchTo(1).welcome(film).base(2, 4);
    rig.runTo(4_600);
    assertThat(rig.player.camera()).isZero();
    next.base(0, 2);
    rig.runTo(4_700);
    assertThat(rig.player.camera()).isEqualTo(1);

    assertThat(switchTo(0).hello.can(Ability.GOPS)).isFalse();
  }

  @Test
  void eachCameraIsAskedForInAv1OnlyIfItHasATwin() {
    TinyShow twin = new TinyShow(4);
    rig.player.addCameras(List.of(new Camera(CROWD.id(), twin.id())));
    assertThat(switchTo(1).hello.can(Ability.AV1)).isFalse();

    Socket next = switchTo(3).welcome(twin).base(1, 3);
    rig.runTo(3_100);

    assertThat(next.hello.can(Ability.AV1)).isTrue();
    assertShows(4, 1_100);
  }

  @Test
  void aSiteThatDiesDuringASwitchLeavesItToANeighbor() {
    rig = playing(new PlayerRig(1, "home", "other"));
    rig.player.closed(switchTo(1), rig.nowUs);
    rig.runTo(3_200);
    assertShows(1, 1_200);

    assertThat(rig.last().address).isEqualTo("other");
    assertThat(rig.last().camera).isEqualTo(1);
    rig.last().welcome(DRUMS).base(1, 4);
    rig.runTo(3_300);
    assertShows(2, 1_300);
    assertThat(rig.player.stats().moves()).isEqualTo(1);
  }

  @Test
  void aChangeOfMindKeepsWhatIsInHandAndAThirdCameraReplacesTheSecond() {
    switchTo(1).welcome(DRUMS).base(1, 2);
    assertThat(switchTo(0).hello.playhead().baseFrom()).isEqualTo(10);
    switchTo(1);
    switchTo(2).welcome(CROWD).base(2, 3);
    rig.runTo(3_100);
    assertShows(1, 1_100);
    rig.last().base(1, 2);
    rig.runTo(3_200);
    assertShows(3, 1_200);
  }

  @Test
  void aPausedPictureSwitchesWithItsOwnSegmentAlone() {
    rig.player.pause(rig.nowUs);
    switchTo(1).welcome(DRUMS).base(1, 2);
    rig.runTo(3_100);
    assertShows(2, 1_000);
  }

  @Test
  void aShowingKeepsItsPlace() {
    rig = new PlayerRig(1, List.of("home"), List.of(), Set.of(Ability.SHOWING));
    rig.last().say(new ShowingStart(2_000_000));
    playing(rig);
    long positionUs = rig.player.positionUs(rig.nowUs);
    Socket next = switchTo(1).welcome(DRUMS).say(new ShowingStart(2_000_000)).base(0, 4);
    next.beating = false; // The rig's beats are those of a dial at time 0.
    next.say(new Beat(rig.nowUs, 0, rig.nowUs, Standing.SEATED, false));
    rig.runTo(3_300);

    assertThat(rig.player.details().isLedByShowing(rig.nowUs)).isTrue();
    assertThat(rig.player.camera()).isEqualTo(1);
    assertThat(rig.frame().positionUs() - positionUs).isBetween(295_000L, 305_000L);
  }

  @Test
  void aCameraThatIsRefusedLeavesTheOldOnePlaying() {
    switchTo(1).say(UNPUBLISHED);
    rig.runTo(5_000);

    assertThat(rig.refusedCameras).containsExactly(1);
    assertThat(rig.failures).isEmpty();
    assertThat(rig.last().camera).isZero();
    assertShows(1, 3_000);
  }

  @Test
  void aCameraThatIsWithdrawnGivesWayToTheFirstAndOnlyThatEndsTheViewing() {
    switchTo(1).welcome(DRUMS).base(1, 10);
    rig.runTo(3_500);
    rig.last().say(UNPUBLISHED);
    rig.runTo(5_000);
    assertThat(rig.last().camera).isZero();
    assertThat(rig.failures).isEmpty();

    rig.last().say(UNPUBLISHED);
    assertThat(rig.failures.get(0).kind()).isEqualTo(PlayerException.Kind.UNKNOWN_SHOW);
  }

  @Test
  void aRevocationDuringASwitchStopsThePlayer() {
    switchTo(1).say(REVOKED);
    assertThat(rig.failures).hasSize(1);
    assertThat(rig.frame()).isNull();
  }

  @Test
  void switchesDoNotPutOffTheEndOfARevokedViewingWhileASiteIsSilent() {
    rig = playing(new PlayerRig(1, "home", "dead"));
    rig.last().say(REVOKED);
    rig.runTo(5_000);
    switchTo(1);
    rig.runTo(5_990);
    assertThat(rig.failures).isEmpty();

    rig.runTo(6_000);
    assertThat(rig.failures).extracting("kind").containsExactly(PlayerException.Kind.BAD_TICKET);
  }

  @Test
  void oneSitesRefusalIsForgottenAtASwitchIfAnotherServesThePlayer() {
    rig = playing(new PlayerRig(1, "home", "other"));
    rig.last().say(REVOKED);
    rig.runTo(5_500);
    rig.sockets.stream()
        .filter(it -> it.open && it.address.equals("other"))
        .findFirst()
        .orElseThrow()
        .welcome()
        .base(10, 12);
    rig.runTo(6_100);
    switchTo(1);
    rig.runTo(6_500);

    assertThat(rig.failures).isEmpty();
  }

  @Test
  void aSwitchJustBeforeASegmentsEndIsNoStall() {
    Socket next = switchTo(1).welcome(DRUMS).base(1, 2);
    rig.runTo(3_980);
    next.base(2, 4);
    rig.runTo(4_100);

    assertThat(rig.player.stats().stalledUs()).isZero();
    assertShows(2, 2_100);
  }

  @Test
  void eachChunkOfTheTraceGoesToTheCameraThatWasOnScreen() {
    Socket next = switchTo(1);
    rig.runTo(3_300);
    next.welcome(DRUMS).base(1, 10);
    rig.runTo(4_000);
    rig.player.pause(rig.nowUs);
    Socket stray = rig.standbys.getLast().standBy();
    rig.runTo(4_100);

    assertThat(stray.camera).isZero();
    assertThat(sampledMs(stray)).isNotEmpty().allMatch(ms -> ms <= 1_330);
    assertThat(sampledMs(next)).isNotEmpty().allMatch(ms -> ms >= 1_330);
    for (Upload upload : stray.sent(Upload.class)) {
      stray.say(new Receipt(Digest.of(upload.chunk()), Outcome.SAVED));
    }
    rig.runTo(4_200);
    assertThat(stray.open).isFalse();
    assertThat(rig.saved).hasSameSizeAs(stray.sent(Upload.class));
  }

  @Test
  void aCameraThatFindsNoRoomIsGivenUpAndThePlaceIsTakenBack() {
    rig = playing(new PlayerRig(1, "home", "other"));
    switchTo(1).hedging().say(FULL).standBy();
    rig.runTo(3_100);
    Socket other = rig.last();
    assertThat(other.address).isEqualTo("other");
    assertThat(other.hello.need()).isEqualTo(Hello.Need.NEWCOMER);
    other.hedging().say(FULL).standBy();
    rig.runTo(3_990);
    assertThat(other.asks()).isOne();
    assertThat(rig.refusedCameras).isEmpty();
    rig.runTo(4_100);
    assertThat(rig.refusedCameras).containsExactly(1);

    assertThat(rig.last().camera).isZero();
    assertThat(rig.last().address).isEqualTo("home");
    assertThat(rig.failures).isEmpty();
  }

  @Test
  void thatPlaceIsAskedForAtOnceHoweverMuchIsInHand() {
    switchTo(1).hedging().say(FULL).standBy();
    rig.runTo(4_100);

    assertThat(rig.last().camera).isZero();
    assertThat(rig.last().asks()).isOne();
    rig.last().welcome().base(10, 14);
    rig.runTo(14_000);
    assertShows(1, 12_000);
    assertThat(rig.player.stats().stalledUs()).isZero();
  }

  @Test
  void aCameraThatANeighborHasRoomForIsNotGivenUp() {
    rig = playing(new PlayerRig(1, "home", "other"));
    switchTo(1).hedging().say(FULL).standBy();
    rig.runTo(3_100);
    Socket other = rig.last().welcome(DRUMS);
    rig.runTo(4_200);
    other.base(2, 6);
    rig.runTo(4_300);

    assertThat(rig.refusedCameras).isEmpty();
    assertShows(2, 2_300);
  }

  @Test
  void anUnpublishedCameraIsGivenUpEachTimeWithoutWaitingForADeadNeighbor() {
    rig = playing(new PlayerRig(1, "home", "dead"));
    for (int time = 1; time <= 2; time++) {
      switchTo(1).say(UNPUBLISHED);
      rig.runTo(3_000 + time * 1_500 - 450);

      assertThat(rig.refusedCameras).hasSize(time);
      assertThat(rig.last().address + " " + rig.last().camera).isEqualTo("home 0");
      rig.last().welcome();
      rig.runTo(3_000 + time * 1_500);
    }
  }

  @Test
  void aSupersededPlayerWhoseRoundsHaveFailedTriesAgainAsItLeaves() {
    watchThreeCamerasWhileNothingIsSaved();
    rig.last().say(new Goodbye(Reason.SUPERSEDED, Hello.MAX_COUNTER, "elsewhere"));
    rig.runTo(105_000);
    assertThat(rig.player.hasLeft()).isTrue();
    int before = rig.standbys.size();
    rig.player.leave(rig.nowUs);
    saveAll(rig.last(), before);

    assertThat(rig.player.uploadsPending()).isZero();
  }

  @Test
  void aPlayerThatWaitsInLineSavesItsTraceThere() {
    rig.player.closed(rig.last(), rig.nowUs);
    rig.runTo(3_100);
    Socket full = rig.last().hedging();
    for (int ms = 3_200; ms < 12_000; ms += 100) {
      if (full.asks() > full.refusals) {
        full.refusals++;
        full.say(FULL).standBy();
      }
      rig.runTo(ms);
    }

    assertThat(full.sent(Upload.class)).isNotEmpty();
  }

  @Test
  void leavingSendsTheTraceOfEveryEarlierCameraThoughItsLastRoundsFailed() {
    watchThreeCamerasWhileNothingIsSaved();
    int before = rig.standbys.size();
    rig.player.leave(rig.nowUs);
    saveAll(rig.last(), before);

    assertThat(rig.player.uploadsPending()).isZero();
  }

  @Test
  void soDoesBeingSuperseded() {
    watchThreeCamerasWhileNothingIsSaved();
    int before = rig.standbys.size();
    rig.last().say(new Goodbye(Reason.SUPERSEDED, Hello.MAX_COUNTER, "elsewhere"));
    assertThat(rig.failures).hasSize(1);
    saveAll(rig.last(), before);

    assertThat(rig.player.uploadsPending()).isZero();
    assertThat(rig.player.hasLeft()).isTrue();
  }

  @Test
  void andSoDoesTheStoresReturn() {
    watchThreeCamerasWhileNothingIsSaved();
    saveAll(rig.last(), rig.standbys.size());

    assertThat(rig.player.uploadsPending()).isZero();
  }

  /** It ends paused, in a long rest between the rounds of the first two. */
  private void watchThreeCamerasWhileNothingIsSaved() {
    switchTo(1).welcome(DRUMS).base(1, 10);
    rig.runTo(5_000);
    switchTo(2).welcome(CROWD).base(3, 12);
    rig.runTo(7_000);
    rig.player.pause(rig.nowUs);
    rig.runTo(62_000);
    assertThat(rig.standbys).noneMatch(it -> it.open);
  }

  /** For the 2 s that a closing player waits, with the standbys from that one on. */
  private void saveAll(Socket playing, int firstStandby) {
    for (int step = 0; step < 20 && !(rig.player.hasLeft() && !rig.failures.isEmpty()); step++) {
      List<Socket> open = new ArrayList<>(rig.standbys.subList(firstStandby, rig.standbys.size()));
      open.forEach(Socket::standBy);
      open.add(playing);
      for (Socket socket : open.stream().filter(it -> it.open).toList()) {
        for (Upload upload : socket.sent(Upload.class)) {
          socket.say(new Receipt(Digest.of(upload.chunk()), Outcome.SAVED));
        }
      }
      rig.runTo((int) (rig.nowUs / 1_000) + 100);
    }
  }

  @Test
  void aCameraThatTheTicketLacksIsBadInput() {
    assertThatThrownBy(() -> switchTo(3)).isInstanceOf(BadInputException.class);
    assertThat(rig.last().open).isTrue();
  }

  /** At 3 s, which is 1 s into the show. */
  private static PlayerRig playing(PlayerRig rig) {
    rig.player.addCameras(List.of(new Camera(DRUMS.id(), null), new Camera(CROWD.id(), null)));
    rig.last().welcome().base(0, 10);
    rig.runTo(3_000);
    return rig;
  }

  private Socket switchTo(int camera) {
    rig.player.switchCamera(camera, rig.nowUs);
    assertThat(rig.last().camera).isEqualTo(camera);
    return rig.last();
  }

  private void assertShows(int version, int positionMs) {
    assertThat(rig.frame().positionUs()).isEqualTo(positionMs * 1_000L);
    assertThat(rig.frame().tiles()).allMatch(tile -> tile.bytes().get(0) == version);
  }

  private static List<Integer> sampledMs(Socket socket) {
    return socket.sent(Upload.class).stream()
        .flatMap(upload -> TraceChunk.decode(upload.chunk()).samples().stream())
        .map(TraceChunk.Sample::mediaMs)
        .toList();
  }
}
