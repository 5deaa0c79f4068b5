package com.lumendome.packager.container;

import tools.jackson.databind.JsonNode;

/**
 * How a tag turns the sphere, in degrees: what lies ahead goes right, goes up, and leans right. A
 * camera that hung or stood askew says so here, and ffmpeg does not apply it.
 */
public record SphereTurn(int yaw, int pitch, int roll) {
  public static final SphereTurn NONE = new SphereTurn(0, 0, 0);

  public static SphereTurn of(JsonNode mapping) {
    return new SphereTurn(
        mapping.path("yaw").asInt(0),
        mapping.path("pitch").asInt(0),
        mapping.path("roll").asInt(0));
  }

  /** The filter turns the viewer, so it takes the opposite turns in the opposite order. */
  public String filter() {
    return equals(NONE)
        ? ""
        : ",v360=e:e:interp=cubic:rorder=rpy:yaw=%s:pitch=%s:roll=%s"
            .formatted(back(yaw), back(pitch), back(roll));
  }

  /**
   * For the left, up and front after the turn: how much of the source's left, up and front each
   * has.
   */
  public double[][] axes() {
    double[][] axes = {{1, 0, 0}, {0, 1, 0}, {0, 0, 1}};
    rotate(axes[0], axes[1], roll);
    rotate(axes[2], axes[1], pitch);
    rotate(axes[0], axes[2], yaw);
    return axes;
  }

  private static void rotate(double[] from, double[] towards, int degrees) {
    double sin = StrictMath.sin(Math.toRadians(degrees));
    double cos = StrictMath.cos(Math.toRadians(degrees));
    for (int i = 0; i < from.length; i++) {
      double was = from[i];
      from[i] = cos * was - sin * towards[i];
      towards[i] = sin * was + cos * towards[i];
    }
  }

  private static int back(int degrees) {
    return 180 - Math.floorMod(degrees + 180L, 360);
  }
}
