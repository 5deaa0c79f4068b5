package com.lumendome.packager.source;

import com.lumendome.media.BadInputException;
import com.lumendome.packager.container.Tracks;
import java.util.Optional;
import java.util.function.ToIntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/** How much of the sphere a film's equirectangular picture covers. */
public enum SphereCover {
  WHOLE(2),
  FRONT_HALF(1);

  /** Lets odd sizes such as 1921 x 961 pass, and nothing like 16:9 or 17:9. */
  private static final double TOLERANCE = 0.02;

  /** An eye's width over its height. */
  public final int shape;

  SphereCover(int shape) {
    this.shape = shape;
  }

  public static SphereCover ofDegrees(int degrees) {
    return switch (degrees) {
      case 360 -> WHOLE;
      case 180 -> FRONT_HALF;
      default -> throw new BadInputException("a film covers 180 or 360 degrees, not " + degrees);
    };
  }

  /**
   * Empty if no tag says. The first kind of spherical tag is XML, of which ffprobe reports too
   * little.
   */
  static Optional<SphereCover> tagged(JsonNode stream, String xml) {
    double height = part(xml, "CroppedAreaImageHeight", "Height");
    double width = part(xml, "CroppedAreaImageWidth", "Width");
    requireAll(height, "height");
    if (isNear(width, 0.5) && isNear(part(xml, "CroppedAreaLeft", "Width"), 0.25)) {
      return Optional.of(FRONT_HALF);
    }
    requireAll(width, "width");

    JsonNode mapping = Tracks.sideData(stream, "Spherical Mapping");
    if (!mapping.path("projection").asString("").startsWith("tiled")) {
      return mapping.has("projection") ? Optional.of(WHOLE) : Optional.empty();
    }
    // The bounds are the pixels that the frame lacks on each side.
    double half = stream.path("width").asInt(0) / 2.0;
    ToIntFunction<String> bound = side -> mapping.path("bound_" + side).asInt(0);
    if (!isNear(bound.applyAsInt("left"), half)
        || !isNear(bound.applyAsInt("right"), half)
        || bound.applyAsInt("top") + bound.applyAsInt("bottom")
            > TOLERANCE * stream.path("height").asInt(0)) {
      throw new BadInputException(
          "its tag says that it is not a whole equirectangular sphere, nor the front half of one");
    }
    return Optional.of(FRONT_HALF);
  }

  boolean hasShape(double widthOverHeight) {
    return isNear(widthOverHeight, shape);
  }

  private static void requireAll(double part, String side) {
    if (part < 1 - TOLERANCE) {
      throw new BadInputException(
          "its tag says that it covers %.0f%% of the sphere's %s, which is neither a whole sphere nor its front half"
              .formatted(100 * part, side));
    }
  }

  /** Not a number if an element is missing. */
  private static double part(String xml, String element, String side) {
    return pixels(xml, element) / pixels(xml, "FullPano" + side);
  }

  private static double pixels(String xml, String element) {
    Matcher number = Pattern.compile(":" + element + "Pixels>\\s*([0-9]{1,9})").matcher(xml);
    return number.find() ? Double.parseDouble(number.group(1)) : Double.NaN;
  }

  private static boolean isNear(double value, double wanted) {
    return Math.abs(value / wanted - 1) <= TOLERANCE;
  }
}
