package com.lumendome.node.config;

import java.util.List;

/** A point on the earth. North and east are positive. */
public record Coordinates(double latitudeDeg, double longitudeDeg) {
  private static final double EARTH_RADIUS_KM = 6_371;

  static Coordinates read(YamlValue value) {
    List<YamlValue> parts = value.items();
    if (parts.size() != 2) {
      throw value.error("a location is [latitude, longitude] in degrees, such as [59.9, 10.7]");
    }
    return new Coordinates(parts.get(0).number(-90, 90), parts.get(1).number(-180, 180));
  }

  /** Along the great circle. */
  public double kmTo(Coordinates other) {
    double here = Math.toRadians(latitudeDeg);
    double there = Math.toRadians(other.latitudeDeg);
    double across = Math.toRadians(longitudeDeg - other.longitudeDeg);
    double cosine =
        Math.sin(here) * Math.sin(there) + Math.cos(here) * Math.cos(there) * Math.cos(across);
    return EARTH_RADIUS_KM * Math.acos(Math.clamp(cosine, -1, 1));
  }

  public List<Double> asList() {
    return List.of(latitudeDeg, longitudeDeg);
  }
}
