package com.lumendome.auction;

import java.util.List;
import java.util.function.Function;

/** One shard's part in a moving average of a figure over all the lots that a site weighs. */
final class SiteMean {
  private static final double MEMORY_S = 4;

  private double mean;
  private long sum;
  private int count;

  /** Starts from a guess, or from the first tick's mean if that is not a number. */
  SiteMean(double guess) {
    mean = guess;
  }

  void add(int value) {
    sum += value;
    count++;
  }

  /** As of the last tick. */
  double get() {
    return mean;
  }

  /** Gives every shard the same average. */
  static <T> void endTick(List<T> shards, Function<T, SiteMean> part, long tickUs) {
    double sum = 0;
    int count = 0;
    for (int i = 0; i < shards.size(); i++) {
      SiteMean own = part.apply(shards.get(i));
      sum += (double) own.sum;
      count += own.count;
      own.sum = 0;
      own.count = 0;
    }
    for (int i = 0; count > 0 && i < shards.size(); i++) {
      SiteMean own = part.apply(shards.get(i));
      double from = Double.isNaN(own.mean) ? sum / count : own.mean;
      own.mean = from + (sum / count - from) * tickUs / 1e6 / MEMORY_S;
    }
  }
}
