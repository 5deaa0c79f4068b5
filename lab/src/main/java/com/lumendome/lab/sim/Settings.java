package com.lumendome.lab.sim;

import com.lumendome.lab.policy.Policy;
import com.lumendome.media.BadInputException;
import java.util.List;

/**
 * How a scenario is simulated.
 *
 * @param linkScale multiplies each site's link, but not how many viewers it admits
 * @param threads changes how long a simulation takes, and never its result
 */
public record Settings(
    Policy policy, double linkScale, int threads, Weather weather, List<Antic> antics) {
  public Settings {
    checkLinkScale(linkScale);
    if (threads < 1) {
      throw new BadInputException("a simulation needs at least one thread, not " + threads);
    }
    antics = List.copyOf(antics);
  }

  /** For real runs too. */
  public static void checkLinkScale(double linkScale) {
    if (!(linkScale >= 0.01 && linkScale <= 100)) {
      throw new BadInputException("--link-scale: a link scale is 0.01 to 100, not " + linkScale);
    }
  }

  /** In calm weather, with viewers that just watch. */
  public Settings(Policy policy, double linkScale, int threads) {
    this(policy, linkScale, threads, Weather.CALM, List.of());
  }
}
