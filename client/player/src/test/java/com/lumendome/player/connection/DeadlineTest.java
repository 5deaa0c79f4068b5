package com.lumendome.player.connection;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.player.PlayerRig;
import com.lumendome.player.buffer.Assembly;
import com.lumendome.player.buffer.PartialBase;
import com.lumendome.player.buffer.TileBuffer;
import com.lumendome.player.clock.ThreadLateness;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeadlineTest {
  /** A thin link's own queue makes its round trip look long, and two copies would keep it so. */
  @ParameterizedTest
  @CsvSource({"346000, 400, false", "599000, 400, false", "600000, 10, true"})
  void aLongRoundTripDoesNotMakeAThinLinkCarryTwoCopies(
      int bytesPerSecond, long roundTripMs, boolean carriesTwo) {
    LinkMeter meter = new LinkMeter();
    meter.message(new LinkMeter.Burst(0), bytesPerSecond, true, 0, 1_000_000);
    meter.roundTrip(roundTripMs * 1_000);
    PartialBase partial = new PartialBase(new TileBuffer());
    partial.grew(new Assembly<>(PlayerRig.SHOW.head(0), 150_000));

    assertThat(new Deadline(meter, new ThreadLateness(), partial).linkCarriesTwo())
        .isEqualTo(carriesTwo);
  }
}
