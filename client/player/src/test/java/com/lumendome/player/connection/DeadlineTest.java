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

  /** The missing segment has 150,000 bytes, and play began at 0. */
  @ParameterizedTest
  @CsvSource({
    "at a start bursts decide,       2999, 100,  225000, true",
    "afterwards the pace does,       3000, 100,  225000, false",
    "a stall is no reason by itself, 9000, 0,    150000, false",
    "a pace below that of play is,   9000, 0,    149999, true",
    "unless the buffer covers it,    9000, 1500, 100000, false",
    "which must be in full,          9000, 1500, 99999,  true"
  })
  void aLinkThatLooksFastGetsASecondCopyOnlyIfOneIsTooSlow(
      String name, long atMs, long inHandMs, int lastSecondBytes, boolean needed) {
    LinkMeter meter = new LinkMeter();
    meter.message(new LinkMeter.Burst(0), 20_000, true, 0, 1);
    PartialBase partial = new PartialBase(new TileBuffer());
    partial.grew(new Assembly<>(PlayerRig.SHOW.head(0), 150_000));
    Deadline deadline = new Deadline(meter, new ThreadLateness(), partial);
    deadline.sought(0);
    deadline.baseCame(1_000_000, (atMs - 1_100) * 1_000);
    deadline.baseCame(lastSecondBytes, (atMs - 1_000) * 1_000);
    deadline.tick(inHandMs * 1_000, atMs * 1_000);

    assertThat(deadline.needsSecondCopy()).as(name).isEqualTo(needed);
  }
}
