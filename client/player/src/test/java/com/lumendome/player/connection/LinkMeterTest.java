package com.lumendome.player.connection;

import static com.lumendome.player.Dialer.TLS_RECORD_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.lumendome.player.PlayerRig;
import com.lumendome.player.buffer.Assembly;
import com.lumendome.player.buffer.PartialBase;
import com.lumendome.player.buffer.TileBuffer;
import com.lumendome.player.clock.ThreadLateness;
import com.lumendome.player.connection.LinkMeter.Burst;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bursts that come through TLS, one in each tick of 25 ms. */
class LinkMeterTest {
  private final LinkMeter meter = new LinkMeter();
  private long nowUs;

  @Test
  void burstsThatFitInOneRecordDoNotMakeASlowLinkLookFast() {
    burst(150_000, 500_000);
    for (int i = 0; i < 30; i++) {
      burst(12_000, 500_000);
    }

    assertThat(meter.bytesPerSecond()).isBetween(499_000, 501_000);
  }

  @Test
  void theSendingTimeIsThePartOfEachSecondThatTheLinkIsBusy() {
    assertThat(meter.sendingUs(nowUs)).isZero();
    long sendingUs = 0;
    for (long startUs = 0; startUs < 30_000_000; startUs += 250_000) {
      nowUs = startUs;
      burst(50_000, 500_000);
      sendingUs = meter.sendingUs(nowUs);
    }

    assertThat(sendingUs).isCloseTo(400_000, withinPercentage(10));
  }

  /** The site's bursts are as long as the reported rate allows. */
  @ParameterizedTest
  @ValueSource(ints = {200_000, 500_000, 5_000_000})
  void aLinkIsMeasuredRightlyThroughTls(int bytesPerSecond) {
    for (int i = 0; i < 30; i++) {
      burst(Math.clamp(meter.bytesPerSecond() / 20, 24_000, 512_000), bytesPerSecond);
    }

    assertThat(meter.bytesPerSecond()).isCloseTo(bytesPerSecond, withinPercentage(1));
  }

  @Test
  void aRateThatWasOnlyProbedJustifiesNoSecondCopy() {
    PartialBase partial = new PartialBase(new TileBuffer());
    partial.grew(new Assembly<>(PlayerRig.SHOW.head(0), 160_000));
    Deadline deadline = new Deadline(meter, new ThreadLateness(), partial);
    burst(12_000, 250_000);
    assertThat(deadline.linkCarriesTwo()).as("before a burst has been timed").isFalse();

    burst(150_000, 250_000);
    while (nowUs < 30_000_000) {
      burst(12_000, 250_000);
    }
    assertThat(meter.bytesPerSecond()).isGreaterThan(2_500_000);
    assertThat(deadline.linkCarriesTwo()).isFalse();

    for (int i = 0; i < 8; i++) {
      burst(150_000, 2_500_000);
    }
    assertThat(deadline.linkCarriesTwo()).isTrue();
  }

  @Test
  void aLinkThatHasGrownFasterIsFoundOut() {
    burst(150_000, 200_000);
    while (nowUs < 10_000_000) {
      burst(meter.bytesPerSecond() / 40, 5_000_000);
    }

    assertThat(meter.bytesPerSecond()).isBetween(4_990_000, 5_010_000);
  }

  @Test
  void aShowWhoseBurstsAreAllShortIsNotHeldBack() {
    burst(3_000, 500_000);

    assertThat(meter.bytesPerSecond()).isGreaterThan(500_000);
  }

  @Test
  void burstsOfTwoSitesThatShareASlowLinkDoNotMakeItLookFast() {
    Burst first = new Burst(0);
    Burst second = new Burst(70_000);
    for (int piece = 1; piece <= 8; piece++) {
      meter.message(piece % 2 == 1 ? first : second, 20_000, true, 0, piece * 80_000L);
      assertThat(meter.bytesPerSecond()).isBetween(125_000, 250_000);
    }
  }

  private void burst(int bytes, long bytesPerSecond) {
    Burst burst =
        new Burst(nowUs + Math.min(bytes, TLS_RECORD_BYTES) * 1_000_000L / bytesPerSecond);
    long tookUs = bytes * 1_000_000L / bytesPerSecond;
    meter.message(burst, bytes, true, TLS_RECORD_BYTES, nowUs + tookUs);
    nowUs += Math.max(25_000, tookUs);
  }
}
