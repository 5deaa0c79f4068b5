package com.lumendome.player.predict;

import static com.lumendome.media.Numbers.clamp;

import com.lumendome.media.Pose;

/**
 * Where a head goes when nothing is known but its motion. A turn's speed is a bell, so the head
 * goes straight on, along the bell that fits its speed and how fast that is growing. The constants
 * were tuned in the simulator; see journal/prediction.md.
 */
final class Drift {
  private static final double STEP_S = 0.04;
  private static final int STEPS = 30;

  /** Under about this speed a head wanders, and the growth of its speed foretells nothing. */
  private static final double TURNING_SPEED = 25;

  // The bell's standard deviation. A turn that has been going for long is a wide one.
  private static final double WANDER_WIDTH_S = 0.32;
  private static final double TURN_WIDTH_S = 0.13;
  private static final double WIDTH_PER_S_TURNED = 0.3;
  private static final double MAX_S_TURNED = 0.6;

  // Both err towards stopping short: a later bid can add tiles, but cannot take any back.
  private static final double RISE_PART = 0.65;
  private static final double FALL_PART = 1.4;

  private static final double MAX_GROWTH_PER_S = 7;
  private static final double TOP_SPEED = 300;

  /** The speed was measured half a step ago. */
  private static final double SPEED_AGE_S = 0.017;

  /** Turns flatten as they end. */
  private static final double PITCH_PART = 0.92;

  /** The longer a correction takes, the more a hedge is worth. */
  private static final double ERROR_DEG_PER_ROUND_TRIP_S = 55;

  private static final double STILL_ERROR_DEG = 0.5;
  private static final double ERROR_PER_ROOT_SPEED = 0.3;
  private static final double ERROR_POWER = 0.71;
  private static final double MAX_DOUBTED_SPEED = 150;

  private static final double LOST_PER_S = 0.003;
  private static final double LOST_PER_ROOT_SPEED = 0.002;
  private static final double LOST_POWER = 1.37;

  /** Later surprises are met by a new bid, so hedging against them now would buy tiles twice. */
  private static final double MAX_DOUBT_S = 0.5;

  private static final double SURPRISE_AHEAD_S = 0.3;

  private final Pose pose;
  private final double yawSpeed;
  private final double pitchSpeed;
  private final double rootSpeed;
  private final double stillErrorDeg;

  /** How far the head has come after each step, in seconds at its present speed. */
  private final double[] carriedS;

  Drift(HeadMotion head, long roundTripUs) {
    this(head, roundTripUs, STEPS);
  }

  private Drift(HeadMotion head, long roundTripUs, int steps) {
    carriedS = new double[steps + 1];
    stillErrorDeg =
        STILL_ERROR_DEG + ERROR_DEG_PER_ROUND_TRIP_S * Math.min(MAX_DOUBT_S, roundTripUs / 1e6);
    double speed = head.speed();
    pose = head.pose();
    yawSpeed = head.yawSpeed();
    pitchSpeed = head.pitchSpeed() * PITCH_PART;
    rootSpeed = Math.sqrt(Math.min(speed, MAX_DOUBTED_SPEED));

    double turning = speed * speed / (speed * speed + TURNING_SPEED * TURNING_SPEED);
    double growth = head.growthPerS() * (head.growthPerS() > 0 ? RISE_PART : FALL_PART);
    double turnWidthS = TURN_WIDTH_S + WIDTH_PER_S_TURNED * Math.min(MAX_S_TURNED, head.turnedS());
    followBell(
        turning * Math.min(MAX_GROWTH_PER_S, growth),
        WANDER_WIDTH_S + turning * (turnWidthS - WANDER_WIDTH_S),
        Math.max(1, TOP_SPEED / (speed + 1)));
  }

  /** Adds up exp(growth t - t^2 / 2 width^2), whose ratio from step to step falls evenly. */
  private void followBell(double growthPerS, double widthS, double maxHeight) {
    double bend = 1 / (widthS * widthS);
    double firstS = STEP_S / 2 + SPEED_AGE_S;
    double height = Math.exp(firstS * (growthPerS - bend * firstS / 2));
    double ratio = Math.exp(STEP_S * (growthPerS - bend * (firstS + STEP_S / 2)));
    double fall = Math.exp(-bend * STEP_S * STEP_S);
    for (int step = 0; step + 1 < carriedS.length; step++) {
      carriedS[step + 1] = carriedS[step] + STEP_S * Math.min(maxHeight, height);
      height *= ratio;
      ratio *= fall;
    }
  }

  /** Not wrapped. */
  double yawDeg(double horizonS) {
    return pose.yawDeg() + yawSpeed * carriedS(horizonS);
  }

  double pitchDeg(double horizonS) {
    return pose.pitchDeg() + pitchSpeed * carriedS(horizonS);
  }

  /** Where the head comes to rest. */
  Pose end() {
    return new Pose(yawDeg(STEPS * STEP_S), pitchDeg(STEPS * STEP_S));
  }

  private double carriedS(double horizonS) {
    double steps = clamp(horizonS / STEP_S, 0, STEPS);
    int step = Math.min((int) steps, STEPS - 1);
    return carriedS[step] + (steps - step) * (carriedS[step + 1] - carriedS[step]);
  }

  /** A standard deviation in yaw. */
  double errorDeg(double horizonS) {
    return (stillErrorDeg + ERROR_PER_ROOT_SPEED * rootSpeed)
        * Math.pow(Math.min(horizonS, MAX_DOUBT_S), ERROR_POWER);
  }

  /** The weight left for places that the head's motion does not foretell. */
  double lost(double horizonS) {
    double perS = LOST_PER_S + LOST_PER_ROOT_SPEED * rootSpeed;
    return perS * Math.pow(Math.min(horizonS, MAX_DOUBT_S), LOST_POWER);
  }

  /** How far from this one the head is bound, so much later. It is asked at every frame. */
  double surpriseDeg(HeadMotion head, double ageS) {
    Drift fresh = new Drift(head, 0, (int) (SURPRISE_AHEAD_S / STEP_S) + 1);
    double yawDeg = Pose.wrapDeg(fresh.yawDeg(SURPRISE_AHEAD_S) - yawDeg(ageS + SURPRISE_AHEAD_S));
    double pitchDeg = fresh.pitchDeg(SURPRISE_AHEAD_S) - pitchDeg(ageS + SURPRISE_AHEAD_S);
    return Math.sqrt(yawDeg * yawDeg + pitchDeg * pitchDeg);
  }
}
