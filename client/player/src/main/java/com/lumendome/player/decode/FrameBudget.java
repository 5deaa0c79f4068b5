package com.lumendome.player.decode;

/** A token bucket that gives no more than so many frames in any second. */
final class FrameBudget {
  /** It saves up for this long, since an application may ask only once for each frame it draws. */
  private static final double SAVED_S = 1 / 30.0;

  private final double mostSaved;
  private final double perUs;
  private double saved;
  private long filledAtUs = Long.MIN_VALUE / 2;

  FrameBudget(int framesPerSecond) {
    mostSaved = Math.max(1, framesPerSecond * SAVED_S);
    perUs = (framesPerSecond - mostSaved) / 1e6;
  }

  boolean hasFrame(long nowUs) {
    saved = Math.min(mostSaved, saved + Math.max(0, nowUs - filledAtUs) * perUs);
    filledAtUs = Math.max(filledAtUs, nowUs);
    return saved >= 1;
  }

  /** The base layer never waits, so it may leave a debt, which the tiles then pay. */
  void spend() {
    saved--;
  }
}
