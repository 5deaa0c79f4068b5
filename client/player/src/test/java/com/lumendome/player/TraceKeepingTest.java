package com.lumendome.player;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.media.Pose;
import com.lumendome.media.TraceChunk;
import com.lumendome.player.PlayerRig.Socket;
import com.lumendome.protocol.ViewerMessage.Upload;
import java.util.Collections;
import org.junit.jupiter.api.Test;

/** What becomes of the head trace while no site confirms it, and at the end. */
class TraceKeepingTest {
  private final PlayerRig rig = PlayerRig.playing(1);
  private final Socket site = rig.last();

  @Test
  void aDragOfTheSeekBarDropsNothing() {
    for (int step = 1; step <= 1_000; step++) {
      rig.player.seek(1_000_000 + step % 2 * 100_000, 0, rig.nowUs);
      rig.runTo(3_000 + 30 * step);
    }

    assertThat(rig.player.stats().lostChunks()).isZero();
    assertThat(rig.player.uploadsPending()).isGreaterThanOrEqualTo(1_000);
  }

  @Test
  void twoHoursAndAHalfAreKeptAndNoMore() {
    TraceChunk.Sample sample = new TraceChunk.Sample(0, Pose.FRONT);
    for (int number = 0; number <= 1_800; number++) {
      rig.player.upload(new TraceChunk(7, number, Collections.nCopies(100, sample)));
    }

    assertThat(rig.player.uploadsPending()).isEqualTo(1_800);
    assertThat(rig.player.stats().lostChunks()).isOne();
  }

  @Test
  void theLastSamplesAreSentWhenTheShowEnds() {
    rig.player.seek(38_000_000, 0, rig.nowUs);
    site.base(38, 40);
    rig.runTo(6_000);

    assertThat(rig.player.ended()).isTrue();
    assertThat(site.sent(Upload.class))
        .flatMap(it -> TraceChunk.decode(it.chunk()).samples())
        .anyMatch(it -> it.mediaMs() >= 39_950);
  }

  @Test
  void aPlayerThatHasStoppedKeepsItsPositionAndItsCounts() {
    rig.player.close();
    PlayerStats atTheStop = rig.player.stats();
    rig.runTo(60_000);
    rig.player.seek(99_000_000, 0, rig.nowUs);

    assertThat(rig.player.stats()).isEqualTo(atTheStop);
    assertThat(rig.player.ended()).isFalse();
  }
}
