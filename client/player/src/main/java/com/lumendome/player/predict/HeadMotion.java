package com.lumendome.player.predict;

import com.lumendome.media.Pose;
import com.lumendome.media.Turn;

/** A head's pose and velocity, from samples at any rate. Speeds are in degrees a second. */
final class HeadMotion {
  /** Over a shorter step, a sensor's noise would pass for speed. */
  private static final long MIN_STEP_US = 25_000;

  /** A longer step is a loss of tracking, which says nothing of the speed now. */
  private static final long MAX_STEP_US = 300_000;

  /** Added to both speeds of a ratio, or a still head's noise would pass for growth. */
  private static final double NOISE_SPEED = 5;

  // A turn ends under either: this speed, or this part of its top speed.
  private static final double REST_SPEED = 15;
  private static final double REST_PART = 0.15;

  /** Long enough to span a few glances. */
  private static final double USUAL_SPEED_MEMORY_S = 15;

  /** Of a concert's audience, until this head has shown its own. */
  private static final double FIRST_USUAL_SPEED = 15;

  private Pose pose = Pose.FRONT;
  private Pose stepPose = Pose.FRONT;
  private long stepUs = Long.MIN_VALUE / 2;
  private double yawSpeed;
  private double pitchSpeed;
  private double growthPerS;
  private double turnedDeg;
  private double topSpeed = REST_SPEED;
  private double usualSpeed = FIRST_USUAL_SPEED;

  HeadMotion copy() {
    HeadMotion copy = new HeadMotion();
    copy.pose = pose;
    copy.stepPose = stepPose;
    copy.stepUs = stepUs;
    copy.yawSpeed = yawSpeed;
    copy.pitchSpeed = pitchSpeed;
    copy.growthPerS = growthPerS;
    copy.turnedDeg = turnedDeg;
    copy.topSpeed = topSpeed;
    copy.usualSpeed = usualSpeed;
    return copy;
  }

  void observe(long nowUs, Pose latest) {
    pose = latest;
    long sinceUs = nowUs - stepUs;
    if (sinceUs < MIN_STEP_US) {
      return;
    }
    double seconds = sinceUs / 1e6;
    double lastYawSpeed = yawSpeed;
    double lastPitchSpeed = pitchSpeed;
    double lastSpeed = speed();
    yawSpeed = Pose.wrapDeg(latest.yawDeg() - stepPose.yawDeg()) / seconds;
    pitchSpeed = (latest.pitchDeg() - stepPose.pitchDeg()) / seconds;
    if (sinceUs > MAX_STEP_US || speed() > Turn.MAX_DEG_PER_S) {
      yawSpeed = 0;
      pitchSpeed = 0;
    }
    double speed = speed();
    growthPerS = Math.log((speed + NOISE_SPEED) / (lastSpeed + NOISE_SPEED)) / seconds;
    boolean reversed = lastYawSpeed * yawSpeed + lastPitchSpeed * pitchSpeed < 0;
    if (reversed || speed < Math.max(REST_SPEED, REST_PART * topSpeed)) {
      turnedDeg = 0;
      topSpeed = REST_SPEED;
    }
    turnedDeg += speed * seconds;
    topSpeed = Math.max(topSpeed, speed);
    usualSpeed +=
        (speed - usualSpeed) * Math.min(sinceUs, MAX_STEP_US) / 1e6 / USUAL_SPEED_MEMORY_S;
    stepPose = latest;
    stepUs = nowUs;
  }

  Pose pose() {
    return pose;
  }

  double yawSpeed() {
    return yawSpeed;
  }

  double pitchSpeed() {
    return pitchSpeed;
  }

  /** How fast the logarithm of the speed rises. */
  double growthPerS() {
    return growthPerS;
  }

  /** How far the turn under way has come, in seconds at its top speed. */
  double turnedS() {
    return turnedDeg / topSpeed;
  }

  /** The mean speed over its rests and its turns. */
  double usualSpeed() {
    return usualSpeed;
  }

  double speed() {
    return Math.sqrt(yawSpeed * yawSpeed + pitchSpeed * pitchSpeed);
  }
}
