package com.lumendome.packager.container;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The order in which ffmpeg meets the packets of a transport stream's picture and sound.
 *
 * @param picture the times at which its packets are decoded, in the file's order, as are those of
 *     {@code sound}
 * @param framesBefore for each packet of sound, the picture's latest in the file, or -1
 */
record Interleaving(double[] picture, double[] sound, int[] framesBefore) {
  /** ffmpeg leaves a shorter step back as it is. */
  static final double LEAST_CLOSED_S = 0.1;

  /** At a join, the picture's step back is listed within so many frames of the sound's. */
  private static final int JOIN_FRAMES = 64;

  /**
   * The shortest step back that both streams take, and at which a packet from before it comes after
   * one from behind it. Infinite if there is none.
   */
  double leastMixedStepS() {
    return IntStream.range(1, sound.length)
        .filter(packet -> stepBackS(sound, packet) > LEAST_CLOSED_S)
        .mapToDouble(this::mixedStepS)
        .min()
        .orElse(Double.POSITIVE_INFINITY);
  }

  /**
   * How far the first packet of the stream that begins later lies from the packet before it. ffmpeg
   * takes that for a gap too. The file must have sound.
   */
  double firstLeadS() {
    if (framesBefore[0] >= 0) {
      return Math.abs(sound[0] - picture[framesBefore[0]]);
    }
    int packetsBefore = (int) Arrays.stream(framesBefore).filter(frame -> frame < 0).count();
    return picture.length == 0 ? 0 : Math.abs(picture[0] - sound[packetsBefore - 1]);
  }

  private double mixedStepS(int packet) {
    int listedAt = framesBefore[packet];
    return IntStream.rangeClosed(0, 2 * JOIN_FRAMES)
        // The nearest first.
        .map(n -> listedAt + (n % 2 == 0 ? -n / 2 : (n + 1) / 2))
        .filter(frame -> frame > 0 && frame < picture.length)
        .filter(frame -> stepBackS(picture, frame) > LEAST_CLOSED_S)
        .limit(1)
        .filter(frame -> framesBefore[packet - 1] >= frame || listedAt < frame - 1)
        .mapToDouble(frame -> Math.min(stepBackS(sound, packet), stepBackS(picture, frame)))
        .findFirst()
        .orElse(Double.POSITIVE_INFINITY);
  }

  private static double stepBackS(double[] times, int packet) {
    return times[packet - 1] - times[packet];
  }
}
