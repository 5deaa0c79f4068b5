package com.lumendome.packager.source;

import com.lumendome.media.BadInputException;
import com.lumendome.packager.container.SphereTags;
import com.lumendome.packager.container.Tracks;
import java.util.Arrays;
import java.util.Optional;
import tools.jackson.databind.JsonNode;

/** Where a film's frame has each eye's picture. */
public enum EyeLayout {
  ONE("one", 1, 1, false),
  TOP_BOTTOM("top-bottom", 1, 2, false),
  BOTTOM_TOP("bottom-top", 1, 2, true),
  LEFT_RIGHT("left-right", 2, 1, false),
  RIGHT_LEFT("right-left", 2, 1, true);

  final int columns;
  final int rows;
  private final boolean rightFirst;
  private final String label;

  EyeLayout(String label, int columns, int rows, boolean rightFirst) {
    this.label = label;
    this.columns = columns;
    this.rows = rows;
    this.rightFirst = rightFirst;
  }

  /** The inverse of {@link #toString}. */
  public static EyeLayout parse(String label) {
    return Arrays.stream(values())
        .filter(layout -> layout.label.equals(label))
        .findFirst()
        .orElseThrow(
            () ->
                new BadInputException(
                    "the eyes are one of " + Arrays.toString(values()) + ", not '" + label + "'"));
  }

  /** What the tags say, in one of ffprobe's streams or else in a key frame of it. */
  static EyeLayout tagged(JsonNode stream, JsonNode frame, SphereTags tags) {
    Optional<String> box = tags.stereoBox();
    if (box.isPresent()) {
      return ofMode(box.get());
    }
    Optional<String> xml = tags.element("StereoMode");
    JsonNode stereo = Tracks.sideData(stream, "Stereo 3D");
    if (stereo.isMissingNode()) {
      return xml.map(EyeLayout::ofMode).orElseGet(() -> packed(frame));
    }
    boolean rightFirst = stereo.path("inverted").asInt(0) != 0;
    return switch (stereo.path("type").asString("")) {
      case "", "2D", "unspecified" -> xml.map(EyeLayout::ofMode).orElse(ONE);
      case "top and bottom" -> rightFirst ? BOTTOM_TOP : TOP_BOTTOM;
      case "side by side" -> rightFirst ? RIGHT_LEFT : LEFT_RIGHT;
      default -> throw unknown(stereo.path("type").asString(""));
    };
  }

  /** The filter that cuts out an eye of this size. The left is eye 0. */
  String crop(int eye, int width, int height) {
    int place = rightFirst ? 1 - eye : eye;
    return "crop=%s:%s:%s:%s:exact=1"
        .formatted(width, height, width * (place % columns), height * (place % rows));
  }

  @Override
  public String toString() {
    return label;
  }

  /** The codec's own message on frame packing, which ffprobe spells out only for H.264. */
  private static EyeLayout packed(JsonNode frame) {
    if (Tracks.sideData(frame, "Stereo 3D").isMissingNode()) {
      return ONE;
    }
    return ofMode(frame.path("tags").path("stereo_mode").asString("not in its container"));
  }

  private static EyeLayout ofMode(String mode) {
    String label = mode.replace('_', '-');
    return switch (label) {
      case "mono", "none" -> ONE;
      case "top-bottom", "bottom-top", "left-right", "right-left" -> parse(label);
      default -> throw unknown(mode);
    };
  }

  private static BadInputException unknown(String layout) {
    return new BadInputException(
        "its stereo layout is '" + layout + "'; only top and bottom or side by side will do");
  }
}
