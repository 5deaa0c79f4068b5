package com.lumendome.node.config;

import java.util.Optional;

/**
 * Where the operator says that a site is.
 *
 * @param region the name of the sites that may fail together
 */
public record SitePlace(Optional<String> region, Optional<Coordinates> location) {
  public static final SitePlace UNSTATED = new SitePlace(Optional.empty(), Optional.empty());

  public static SitePlace in(String region) {
    return new SitePlace(Optional.of(region), Optional.empty());
  }

  /** Takes a site's entry in a cluster file or a scenario. */
  public static SitePlace read(YamlValue site) {
    return new SitePlace(
        site.find("region").map(name -> name.as(Member::checkId)),
        site.find("location").map(Coordinates::read));
  }
}
