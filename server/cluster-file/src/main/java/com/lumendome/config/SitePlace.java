package com.lumendome.config;

import java.util.Optional;

/**
 * Where the operator says that a site is.
 *
 * @param region the name of the sites that may fail together
 * @param edges the site's machines, if it lists them
 * @param fillMbps of its link to the origins and other sites, each way, if that is not the viewers'
 *     link
 */
public record SitePlace(
    Optional<String> region,
    Optional<Coordinates> location,
    Optional<SiteMachines> edges,
    Optional<Double> fillMbps) {
  public static final SitePlace UNSTATED = new SitePlace(Optional.empty(), Optional.empty());

  public SitePlace(Optional<String> region, Optional<Coordinates> location) {
    this(region, location, Optional.empty(), Optional.empty());
  }

  public SitePlace on(SiteMachines machines) {
    return new SitePlace(region, location, Optional.of(machines), fillMbps);
  }

  public SitePlace filledAt(Optional<Double> mbps) {
    return new SitePlace(region, location, edges, mbps);
  }

  /** The site of which the edge that stands here is a part, or the whole. */
  public SiteMachines machinesWith(String edge) {
    return edges.orElseGet(() -> SiteMachines.alone(edge));
  }

  public static SitePlace in(String region) {
    return new SitePlace(Optional.of(region), Optional.empty());
  }

  /** Takes a site's entry in a cluster file or a scenario. */
  public static SitePlace read(YamlValue site) {
    return new SitePlace(readRegion(site), site.find("location").map(Coordinates::read))
        .filledAt(readFillMbps(site));
  }

  static Optional<String> readRegion(YamlValue entry) {
    return entry.find("region").map(name -> name.as(Member::checkId));
  }

  public static Optional<Double> readFillMbps(YamlValue entry) {
    return entry.find("fill_mbps").map(mbps -> mbps.number(0.001, 1_000_000));
  }
}
