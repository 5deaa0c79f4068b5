package com.lumendome.webcore;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.media.Digest;
import com.lumendome.player.Dialer;
import com.lumendome.player.Player;
import com.lumendome.player.PlayerConfig;
import com.lumendome.player.PlayerListener;
import com.lumendome.player.Randomness;
import com.lumendome.player.decode.DecoderLimits;
import com.lumendome.protocol.Ability;
import com.lumendome.protocol.ViewerMessage;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A page whose one site never answers. */
class WebStartTest implements Dialer.Connection {
  private final WebStart start = new WebStart(0);
  private Player player = player(Set.of());
  private long homeDialedAtUs = -1;
  private long nowUs;

  @Test
  void thePictureIsDue600MsAfterTheHomeIsFound() {
    runTo(200, 20);
    start.homeFound();
    assertThat(stalledMsAt(1_000)).isEqualTo(200);
  }

  @Test
  void andASecondAfterOpeningAtTheLatest() {
    runTo(2_500, 20);
    start.homeFound();
    assertThat(stalledMsAt(3_000)).isEqualTo(2_000);
  }

  @Test
  void theTimeForWhichThePageItselfIsHeldUpIsNoStall() {
    start.homeFound();
    runTo(840, 840);
    assertThat(stalledMsAt(1_400)).isZero();
    assertThat(stalledMsAt(1_500)).isEqualTo(100);
  }

  @Test
  void aPictureThatComesIsNotKeptWaitingForThat() {
    start.homeFound();
    runTo(340, 340);
    start.pictureCame();
    assertThat(start.atUs()).isEqualTo(600_000);
  }

  @Test
  void aHoldUpTakesNothingOffTheStallOfASearchThatNobodyAnswers() {
    player = player(Set.of(Ability.ROUTE));
    runTo(20, 20);
    runTo(360, 340);
    while (homeDialedAtUs < 0) {
      runTo((int) (nowUs / 1_000) + 20, 20);
    }
    assertThat(player.stats().stalledUs()).isEqualTo(1_520_000);
  }

  private Player player(Set<Ability> abilities) {
    return new Player(
        new PlayerConfig(
            "ticket",
            Digest.ZERO,
            List.of("wss://home"),
            List.of(),
            5,
            true,
            false,
            DecoderLimits.DEFAULT,
            null,
            abilities),
        new FrugalPredictor(),
        (address, ticket, hello) -> {
          homeDialedAtUs = hello.can(Ability.ROUTE) ? homeDialedAtUs : nowUs;
          return this;
        },
        new PlayerListener() {},
        Randomness.of(new SplittableRandom(1)),
        0,
        start.atUs());
  }

  private long stalledMsAt(int ms) {
    runTo(ms, 20);
    return player.stats().stalledUs() / 1_000;
  }

  private void runTo(int ms, int gapMs) {
    while (nowUs < ms * 1_000L) {
      nowUs += gapMs * 1_000L;
      start.follow(player, nowUs);
      player.tick(nowUs);
    }
  }

  @Override
  public void send(ViewerMessage message) {}

  @Override
  public void close() {}
}
