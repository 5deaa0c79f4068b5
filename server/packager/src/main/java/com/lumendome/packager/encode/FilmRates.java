package com.lumendome.packager.encode;

import com.lumendome.media.BadInputException;
import com.lumendome.media.VideoFormat;
import java.util.OptionalInt;

/**
 * The rates that a publisher may choose for a film.
 *
 * @param baseKbps of the base layer's picture, which the sound comes on top of; empty for the
 *     codec's own
 * @param topKbps the most for the whole sphere at the top level
 * @param soundKbps for each two channels, of which ambisonics has two pairs
 */
public record FilmRates(OptionalInt baseKbps, int topKbps, int soundKbps) {
  /** See journal/film-ladder.md for the sound's rate, and what it costs. */
  public static final FilmRates USUAL = new FilmRates(OptionalInt.empty(), 80_000, 160);

  /** What every show had before release 0.7.0. */
  public static final FilmRates EARLIER = new FilmRates(OptionalInt.empty(), 80_000, 96);

  public FilmRates {
    baseKbps.ifPresent(kbps -> require(kbps, 100, 8_000, "the base layer"));
    require(topKbps, 4_000, 400_000, "the top level");
    // Below that, Opus turns to its modes for speech. Above it, it has no larger packet.
    require(soundKbps, 64, 510, "the sound");
    if (soundKbps % 2 != 0) {
      throw new BadInputException("the sound's rate must be an even number of kbps");
    }
  }

  public int soundPacketBytes() {
    return bytes(soundKbps) / VideoFormat.SOUND_PACKETS_A_SEGMENT;
  }

  /** Of one second. */
  public static int bytes(int kbps) {
    return 125 * kbps;
  }

  /** For a show's recipe, so it must not change. */
  public String text() {
    return baseKbps.orElse(0) + " " + topKbps + " " + soundKbps;
  }

  private static void require(int kbps, int least, int most, String of) {
    if (kbps < least || kbps > most) {
      throw new BadInputException(
          "the rate of %s must be %s to %s kbps, not %s".formatted(of, least, most, kbps));
    }
  }
}
