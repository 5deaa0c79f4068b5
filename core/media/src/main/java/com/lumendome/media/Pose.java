package com.lumendome.media;

import static com.lumendome.media.Numbers.clamp;

/**
 * Where a head points.
 *
 * @param yawDeg positive to the right; wrapped into [-180, 180)
 * @param pitchDeg positive up; clamped to [-90, 90]
 */
public record Pose(double yawDeg, double pitchDeg) {
  public static final Pose FRONT = new Pose(0, 0);

  public Pose {
    if (!Double.isFinite(yawDeg) || !Double.isFinite(pitchDeg)) {
      throw new BadInputException("a pose needs finite angles, not " + yawDeg + ", " + pitchDeg);
    }
    yawDeg = wrapDeg(yawDeg);
    pitchDeg = clamp(pitchDeg, -90, 90);
  }

  /** The same angle in [-180, 180). */
  public static double wrapDeg(double deg) {
    return deg >= -180 && deg < 180 ? deg : ((deg + 180) % 360 + 360) % 360 - 180;
  }

  /** The way along a parallel and a meridian is never shorter, and needs no trigonometry. */
  public boolean isAtLeastFrom(Pose other, double deg) {
    double detourDeg = Math.abs(yawDeg - other.yawDeg) + Math.abs(pitchDeg - other.pitchDeg);
    return detourDeg >= deg && distanceDeg(other) >= deg;
  }

  /** The great-circle angle between two gazes. */
  public double distanceDeg(Pose other) {
    double pitch = Math.toRadians(pitchDeg);
    double otherPitch = Math.toRadians(other.pitchDeg);
    double yaw = Math.toRadians(yawDeg - other.yawDeg);
    double cosine =
        Math.cos(pitch - otherPitch) - Math.cos(pitch) * Math.cos(otherPitch) * (1 - Math.cos(yaw));
    return Math.toDegrees(Math.acos(clamp(cosine, -1, 1)));
  }
}
