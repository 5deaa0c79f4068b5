package com.lumendome.edge.site.link;

import java.util.Map;

/**
 * One machine's part in its site's link, for one tick. Rates are bytes a second on the wire.
 *
 * @param slice the most that the tick may book. It may be 0
 * @param leased false if the slice is for the base layer alone
 * @param link what all the machines that are in touch have together
 * @param capacity how many viewers the whole site normally admits
 * @param machines how many are in touch, with this one
 * @param elsewhere the sum of the others' demand
 * @param silentFloors what is set aside for each machine that is not in touch, by its id
 */
public record LinkShare(
    double slice,
    boolean leased,
    double link,
    int capacity,
    int machines,
    LinkDemand elsewhere,
    Map<String, Double> silentFloors) {
  /** Even in overload a tenth of the link stays free, so that newcomers' buffers can fill. */
  public static final double MAX_BASE_SHARE = 0.9;

  /** Where no machine is silent. */
  public LinkShare(
      double slice, boolean leased, double link, int capacity, int machines, LinkDemand elsewhere) {
    this(slice, leased, link, capacity, machines, elsewhere, Map.of());
  }

  /** For a machine that has the link to itself. */
  public static LinkShare whole(double link, int capacity) {
    return new LinkShare(link, true, link, capacity, 1, LinkDemand.NONE);
  }

  /** The rate at which to write. Beats and refusals must leave even while the slice is 0. */
  public double pace() {
    return slice > 0 ? Math.max(slice, link / machines / 10) : Math.max(link, 1e6);
  }
}
