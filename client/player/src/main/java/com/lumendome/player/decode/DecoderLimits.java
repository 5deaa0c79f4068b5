package com.lumendome.player.decode;

import com.lumendome.media.BadInputException;

/**
 * What a device can decode.
 *
 * @param count of the video decoders that may be open at once, the base layer's included
 * @param framesPerSecond of all of them together
 */
public record DecoderLimits(int count, int framesPerSecond) {
  /** For an application that says nothing: three decoders, which keep up with any view. */
  public static final DecoderLimits DEFAULT = new DecoderLimits(3, Integer.MAX_VALUE);

  /** From this speed, early tiles cost more than they gain. See journal/av1.md. */
  private static final int PROMPT_FRAMES_PER_SECOND = 5_000;

  public DecoderLimits {
    if (count < 1 || framesPerSecond < 1) {
      throw new BadInputException(
          "a player needs at least one decoder and one frame a second, not "
              + count
              + " and "
              + framesPerSecond);
    }
  }

  /** Whether the last tiles of a view would miss their first frames, if all came just in time. */
  public boolean needsTilesEarly() {
    return framesPerSecond < PROMPT_FRAMES_PER_SECOND;
  }
}
