package com.lumendome.edge.site.lease;

import com.lumendome.media.BadInputException;
import com.lumendome.node.config.SiteMachines;

/**
 * What one machine's cluster file says of its site.
 *
 * @param link bytes a second on the wire, like every rate in this package
 * @param usualCapacity what the capacity would be if the file stated none
 */
public record LinkTerms(SiteMachines machines, double link, int capacity, int usualCapacity) {
  /** A tick then holds the shortest segment head, of 446 bytes. */
  public static final double LEAST_RATE = 20_000;

  /** The base layer of a full site and its failover reserve, with a tenth to spare. */
  private static final double BASE_SHARE = 0.36;

  /** The same without the reserve. */
  private static final double RESIDENTS_SHARE = 0.3;

  private static final double IDLE_SHARE_OF_FLOOR = 0.25;
  private static final int IDLE_VIEWERS = 2;

  public LinkTerms {
    double leastLink = LEAST_RATE / leastFloorShare(machines.count());
    if (link < leastLink) {
      throw new BadInputException(
          "site %s: link_mbps times byte_scale must be at least %s, or no viewer could be served"
              .formatted(machines.site(), Math.ceil(leastLink * 8 / 1e4) / 100));
    }
  }

  public LinkTerms(SiteMachines machines, double link, int capacity) {
    this(machines, link, capacity, capacity);
  }

  boolean alone() {
    return machines.count() == 1;
  }

  /** What each machine keeps when it has no lease. */
  double floor() {
    return link * floorShare();
  }

  /** A floor carries an equal part of a full site's base layer, however large the capacity. */
  double floorShare() {
    double base = Math.min(1, RESIDENTS_SHARE * capacity / usualCapacity);
    return Math.max(leastFloorShare(machines.count()), base / machines.count());
  }

  /**
   * The part of its floor that an empty machine keeps, for the first viewers who come to it. They
   * must be able to start on that, since the machine may be cut off just then.
   */
  double idleShare() {
    double forViewers = Math.max(LEAST_RATE, IDLE_VIEWERS * link / capacity);
    return Math.clamp(forViewers / floor(), IDLE_SHARE_OF_FLOOR, 1);
  }

  /**
   * At the usual capacity, all machines but one can carry the site's base layer on their floors.
   */
  static double leastFloorShare(int machines) {
    return machines <= 1 ? 1 : BASE_SHARE / (machines - 1);
  }
}
