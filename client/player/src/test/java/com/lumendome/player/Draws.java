package com.lumendome.player;

import java.util.random.RandomGenerator;

/** A player's draws, from a generator that a test may bend. */
public record Draws(RandomGenerator random) implements Randomness {
  @Override
  public long nextLong() {
    return random.nextLong();
  }

  @Override
  public long nextLong(long least, long bound) {
    return random.nextLong(least, bound);
  }

  @Override
  public int nextInt(int least, int bound) {
    return random.nextInt(least, bound);
  }

  @Override
  public double nextDouble() {
    return random.nextDouble();
  }
}
