package com.lumendome.edge.steering;

import com.lumendome.config.SteeringMode;
import java.util.Map;
import java.util.OptionalInt;

/**
 * What the operator has said of a site's steering. It may change while the site runs.
 *
 * @param maxGuests if empty, as many as fit
 * @param reach this site's own, since it remembers what it has worked out
 */
public record SteeringConfig(SteeringMode mode, OptionalInt maxGuests, Reach reach) {
  public static SteeringConfig off() {
    return new SteeringConfig(SteeringMode.OFF, OptionalInt.empty(), new Reach(Map.of()));
  }
}
