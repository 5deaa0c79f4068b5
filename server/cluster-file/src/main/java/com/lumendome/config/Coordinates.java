package com.lumendome.config;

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
    return direction().kmTo(other.direction());
  }

  /** A unit vector from the earth's center, from which distances take less work. */
  public record Direction(double x, double y, double z) {
    public double kmTo(Direction other) {
      double cosine = x * other.x + y * other.y + z * other.z;
      double c = Math.min(1, Math.abs(cosine));
      // A polynomial that is right to half a km, since a sale takes an arc cosine for every site.
      double arc =
          Math.sqrt(1 - c) * (1.5707288 + c * (-0.2121144 + c * (0.074261 - c * 0.0187293)));
      return EARTH_RADIUS_KM * (cosine < 0 ? Math.PI - arc : arc);
    }
  }

  public Direction direction() {
    double north = Math.toRadians(latitudeDeg);
    double east = Math.toRadians(longitudeDeg);
    return new Direction(
        Math.cos(north) * Math.cos(east), Math.cos(north) * Math.sin(east), Math.sin(north));
  }

  public List<Double> asList() {
    return List.of(latitudeDeg, longitudeDeg);
  }
}
