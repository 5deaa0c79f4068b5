package com.lumendome.player;

import static com.lumendome.media.Grid.DECODE_US;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.media.range.ShowRange;
import com.lumendome.player.PlayerRig.Socket;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An application that plays as soon as its player is prepared. */
class PreparingTest {
  private PlayerRig rig = preparing(0);

  @Test
  void segmentsThatArriveTogetherAreNoStallAtTheStart() {
    rig.last().welcome().base(0, 3);

    assertThat(playOncePrepared()).isEqualTo(DECODE_US);
  }

  @Test
  void norIsOneThatIsDueJustAfterTheFirstPicture() {
    rig = preparing(990_000);
    Socket site = rig.last().welcome().base(0, 1);
    rig.runTo(100);
    site.base(1, 3);

    assertThat(playOncePrepared()).isEqualTo(100_000 + DECODE_US);
  }

  @Test
  void norIsTheFirstOfACameraThatWasChosenMeanwhile() {
    TinyShow drums = new TinyShow(2);
    rig.player.addCameras(List.of(new Camera(drums.id(), null)));
    rig.last().welcome();
    rig.player.switchCamera(1, rig.nowUs);
    rig.last().welcome(drums).base(0, 3);

    assertThat(playOncePrepared()).isEqualTo(DECODE_US);
    assertThat(rig.player.camera()).isEqualTo(1);
  }

  @Test
  void lessThanTwoSecondsAreNotEnough() {
    rig = preparing(1);
    rig.last().welcome().base(0, 2);
    rig.runTo(500);

    assertThat(rig.player.isPrepared(rig.nowUs)).isFalse();
  }

  @Test
  void theLastSecondOfASongIsEnough() {
    rig = preparing(9_000_000);
    rig.player.limitTo(new ShowRange(5, 10));
    rig.last().welcome().base(9, 10);

    assertThat(playOncePrepared()).isEqualTo(DECODE_US);
    assertThat(rig.player.ended()).isTrue();
  }

  @Test
  void aPlaceInTheFirstSecondAfterASongBeginsThatSong() {
    rig = preparing(10_000_000);
    rig.player.limitTo(new ShowRange(5, 10));

    assertThat(rig.player.stats().positionUs()).isEqualTo(5_000_000);
  }

  @Test
  void aPositionPastTheEndNeedsOnlyTheShowsLength() {
    rig = preparing(TinyShow.SEGMENTS * 2_000_000L);
    assertThat(rig.player.isPrepared(rig.nowUs)).isFalse();
    rig.last().welcome();

    assertThat(playOncePrepared()).isZero();
  }

  private static PlayerRig preparing(long positionUs) {
    PlayerRig rig = new PlayerRig(PlayerRig.SHOW, positionUs);
    rig.player.openPaused();
    rig.player.shiftStart(-2_000_000, -DECODE_US); // As in a headset, only the pause holds it.
    return rig;
  }

  /** Returns when that was, and checks that two seconds then pass with no stall. */
  private long playOncePrepared() {
    while (!rig.player.isPrepared(rig.nowUs)) {
      assertThat(rig.nowUs).as("the wait until it is prepared").isLessThan(1_000_000);
      rig.runTo((int) (rig.nowUs / 1_000) + 1, 1);
    }
    long preparedAtUs = rig.nowUs;
    rig.player.resume(preparedAtUs);
    rig.runTo((int) (preparedAtUs / 1_000) + 2_000);
    assertThat(rig.player.stats().stalledUs()).as("stalled").isZero();
    return preparedAtUs;
  }
}
