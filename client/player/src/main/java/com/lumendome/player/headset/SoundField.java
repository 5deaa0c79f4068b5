package com.lumendome.player.headset;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Pose;

/**
 * A stretch of first-order ambisonic sound. Give {@link #ambix} to the platform's spatial audio, or
 * play what {@link #heardBy} returns.
 */
public final class SoundField {
  private static final int CHANNELS = 4;

  private final float[] ambix;

  /**
   * From the decoded {@link SegmentMedia#sound} and {@link SegmentMedia#soundDepth} of one stretch,
   * each with its two channels by turns.
   */
  public SoundField(float[] sound, float[] depth) {
    if (sound.length != depth.length || sound.length % 2 != 0) {
      throw new BadInputException(
          "the sound and its depth must be stereo of one length, not "
              + sound.length
              + " and "
              + depth.length
              + " samples");
    }
    ambix = new float[2 * sound.length];
    for (int in = 0, out = 0; in < sound.length; in += 2) {
      ambix[out++] = sound[in] + sound[in + 1];
      ambix[out++] = sound[in] - sound[in + 1];
      ambix[out++] = 2 * depth[in];
      ambix[out++] = 2 * depth[in + 1];
    }
  }

  /** W, Y, Z and X by turns, in SN3D, facing the stage. */
  public float[] ambix() {
    return ambix.clone();
  }

  /** Left and right by turns, as two cardioid microphones hear it that face out from the ears. */
  public float[] heardBy(Pose head, double rollDeg) {
    double yaw = Math.toRadians(head.yawDeg());
    double pitch = Math.toRadians(head.pitchDeg());
    double level = Math.cos(Math.toRadians(rollDeg));
    double raised = Math.sin(Math.toRadians(rollDeg));
    // Where the left ear points.
    double left = level * Math.cos(yaw) + raised * Math.sin(pitch) * Math.sin(yaw);
    double up = raised * Math.cos(pitch);
    double ahead = level * Math.sin(yaw) - raised * Math.sin(pitch) * Math.cos(yaw);
    float[] ears = new float[ambix.length / 2];
    for (int in = 0, out = 0; in < ambix.length; in += CHANNELS) {
      double side = left * ambix[in + 1] + up * ambix[in + 2] + ahead * ambix[in + 3];
      ears[out++] = (float) (ambix[in] + side) / 2;
      ears[out++] = (float) (ambix[in] - side) / 2;
    }
    return ears;
  }
}
