package com.lumendome.packager;

import com.lumendome.media.BadInputException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/**
 * A file's video stream, and how to make one eye's sphere in BT.709 of it.
 *
 * @param detail the sphere's width in pixels, by the axis that has more of them
 * @param deinterlace filters that end with a comma, or none
 * @param matrix as ffmpeg's scale filter names it
 */
record SourcePicture(
    int stream,
    int detail,
    Eye eye,
    String deinterlace,
    String matrix,
    Optional<ToneMap> toneMap,
    SphereTurn turn) {
  /** Lets odd sizes such as 1921 x 961 pass, and nothing like 16:9 or 17:9. */
  private static final double SHAPE_TOLERANCE = 0.02;

  /** Where in a frame the picture that is used lies. */
  enum Eye {
    WHOLE(1, 1, 0, 0),
    TOP(1, 2, 0, 0),
    BOTTOM(1, 2, 0, 1),
    LEFT(2, 1, 0, 0),
    RIGHT(2, 1, 1, 0);

    final int columns;
    final int rows;
    final int column;
    final int row;

    Eye(int columns, int rows, int column, int row) {
      this.columns = columns;
      this.rows = rows;
      this.column = column;
      this.row = row;
    }
  }

  /**
   * How a tag turns the sphere, in degrees: what lies ahead goes right, goes up, and leans right. A
   * camera that hung or stood askew says so here, and ffmpeg does not apply it.
   */
  record SphereTurn(int yaw, int pitch, int roll) {
    static SphereTurn of(JsonNode mapping) {
      return new SphereTurn(
          mapping.path("yaw").asInt(0),
          mapping.path("pitch").asInt(0),
          mapping.path("roll").asInt(0));
    }

    /** The filter turns the viewer, so it takes the opposite turns in the opposite order. */
    String filter() {
      return yaw == 0 && pitch == 0 && roll == 0
          ? ""
          : ",v360=e:e:interp=cubic:rorder=rpy:yaw=%s:pitch=%s:roll=%s"
              .formatted(back(yaw), back(pitch), back(roll));
    }

    /** How much of the source's left, up and front each point to the left after the turn. */
    double[] leftward() {
      double sinYaw = StrictMath.sin(Math.toRadians(yaw));
      double cosYaw = StrictMath.cos(Math.toRadians(yaw));
      double sinPitch = StrictMath.sin(Math.toRadians(pitch));
      double sinRoll = StrictMath.sin(Math.toRadians(roll));
      double cosRoll = StrictMath.cos(Math.toRadians(roll));
      return new double[] {
        sinYaw * sinPitch * sinRoll + cosYaw * cosRoll,
        sinYaw * sinPitch * cosRoll - cosYaw * sinRoll,
        -sinYaw * StrictMath.cos(Math.toRadians(pitch))
      };
    }

    private static int back(int degrees) {
      return 180 - Math.floorMod(degrees + 180L, 360);
    }
  }

  /** Refuses a picture whose first kind of spherical tag, which is XML, gives it less. */
  static void requireWholeSphere(String tags) {
    for (String side : List.of("Width", "Height")) {
      double part = xmlNumber(tags, "CroppedAreaImage" + side + "Pixels");
      double whole = xmlNumber(tags, "FullPano" + side + "Pixels");
      if (part < whole * (1 - SHAPE_TOLERANCE)) {
        throw new BadInputException(
            "its tag says that it covers %.0f%% of the sphere's %s, not a whole sphere"
                .formatted(100 * part / whole, side.toLowerCase(Locale.ROOT)));
      }
    }
  }

  /**
   * Reads one of ffprobe's streams and a key frame of it, and refuses what is not a whole
   * equirectangular sphere.
   */
  static SourcePicture of(JsonNode stream, JsonNode frame) {
    JsonNode mapping = sideData(stream, "Spherical Mapping");
    String projection = mapping.path("projection").asString("");
    if (!projection.isEmpty() && !projection.equals("equirectangular")) {
      throw new BadInputException(
          "its projection is '" + projection + "', not a whole equirectangular sphere");
    }
    // ffmpeg turns the frames as their tag says.
    boolean turned = sideData(stream, "Display Matrix").path("rotation").asInt(0) % 180 != 0;
    int width = stream.path(turned ? "height" : "width").asInt(0);
    int height = stream.path(turned ? "width" : "height").asInt(0);
    JsonNode stereo = sideData(stream, "Stereo 3D");
    Eye eye = stereo.isMissingNode() ? packedEye(frame) : eye(stereo);
    double shape = (double) width / height;
    // Two eyes may be squeezed into 2:1, but side by side that is also the shape of half a sphere.
    boolean squeezed = eye.rows == 2 || !projection.isEmpty();
    boolean fits =
        eye == Eye.WHOLE
            ? isTwoToOne(shape) || (!turned && isTwoToOne(shape * pixelShape(stream)))
            : isTwoToOne(shape * eye.rows / eye.columns) || (squeezed && isTwoToOne(shape));
    if (!fits) {
      throw new BadInputException(
          "%s is %d x %d, not a 2:1 equirectangular one%s"
              .formatted(
                  eye == Eye.WHOLE ? "its picture" : "each eye's picture",
                  width / eye.columns,
                  height / eye.rows,
                  eye == Eye.WHOLE && (width == height || width == 4 * height)
                      ? "; if it is stereo, it lacks the tag that says so"
                      : ""));
    }
    return new SourcePicture(
        stream.path("index").asInt(0),
        Math.max(width / eye.columns, 2 * (height / eye.rows)),
        eye,
        // The deinterlacer cannot follow a change of size, so the fields are scaled back first.
        Set.of("tt", "bb", "tb", "bt").contains(stream.path("field_order").asString(""))
            ? "scale=%s:%s:interl=1:flags=bicubic+accurate_rnd+bitexact,yadif,"
                .formatted(width, height)
            : "",
        matrix(stream.path("color_space").asString("")),
        ToneMap.of(
            stream.path("color_transfer").asString(""),
            stream.path("color_primaries").asString("")),
        SphereTurn.of(mapping));
  }

  /** Writes what the {@link #filters} read from ffmpeg's folder. */
  void writeTables(Path folder) throws IOException {
    if (toneMap.isPresent()) {
      toneMap.get().write(folder);
    }
  }

  /** Filters that give frames of the sphere. */
  String filters(int width) {
    int height = width / 2;
    String flags = ":flags=bicubic+accurate_rnd+bitexact";
    String toBt709 = ":out_color_matrix=bt709:out_range=tv" + flags + ",format=yuv420p";
    // The whole frame is scaled, since only that filter follows a change of size in mid-stream.
    String scale =
        "scale=" + width * eye.columns + ":" + height * eye.rows + ":in_color_matrix=" + matrix;
    String crop =
        ",crop="
            + width
            + ":"
            + height
            + ":"
            + width * eye.column
            + ":"
            + height * eye.row
            + turn.filter();
    return toneMap.isEmpty()
        ? scale + toBt709 + crop
        : scale
            + flags
            + ",format=gbrp10"
            + crop
            + ",lut3d="
            + ToneMap.FILE
            + ",scale=iw:ih"
            + toBt709;
  }

  private static Eye eye(JsonNode stereo) {
    boolean rightFirst = stereo.path("inverted").asInt(0) != 0;
    return switch (stereo.path("type").asString("")) {
      case "", "2D", "unspecified" -> Eye.WHOLE;
      case "top and bottom" -> rightFirst ? Eye.BOTTOM : Eye.TOP;
      case "side by side" -> rightFirst ? Eye.RIGHT : Eye.LEFT;
      default -> throw unknownLayout(stereo.path("type").asString(""));
    };
  }

  /** The codec's own message on frame packing, which ffprobe spells out only for H.264. */
  private static Eye packedEye(JsonNode frame) {
    if (sideData(frame, "Stereo 3D").isMissingNode()) {
      return Eye.WHOLE;
    }
    String layout = frame.path("tags").path("stereo_mode").asString("not in its container");
    return switch (layout) {
      case "mono" -> Eye.WHOLE;
      case "top_bottom" -> Eye.TOP;
      case "bottom_top" -> Eye.BOTTOM;
      case "left_right" -> Eye.LEFT;
      case "right_left" -> Eye.RIGHT;
      default -> throw unknownLayout(layout);
    };
  }

  private static BadInputException unknownLayout(String layout) {
    return new BadInputException(
        "its stereo layout is '" + layout + "'; only top and bottom or side by side will do");
  }

  /** Not a number if the element is missing. */
  private static double xmlNumber(String tags, String element) {
    Matcher number = Pattern.compile(":" + element + ">\\s*([0-9]{1,9})").matcher(tags);
    return number.find() ? Double.parseDouble(number.group(1)) : Double.NaN;
  }

  /** Players take an untagged picture of these sizes for BT.709, and ffmpeg would not. */
  private static String matrix(String colorSpace) {
    return switch (colorSpace) {
      case "bt470bg", "smpte170m" -> "bt601";
      case "bt2020nc", "bt2020c" -> "bt2020";
      default -> "bt709";
    };
  }

  private static double pixelShape(JsonNode stream) {
    String ratio = stream.path("sample_aspect_ratio").asString("");
    String[] sides = ratio.split(":", -1);
    return ratio.matches("[1-9][0-9]*:[1-9][0-9]*")
        ? Double.parseDouble(sides[0]) / Double.parseDouble(sides[1])
        : 1;
  }

  private static boolean isTwoToOne(double shape) {
    return Math.abs(shape / 2 - 1) <= SHAPE_TOLERANCE;
  }

  private static JsonNode sideData(JsonNode stream, String type) {
    for (JsonNode data : stream.path("side_data_list")) {
      if (data.path("side_data_type").asString("").equals(type)) {
        return data;
      }
    }
    return MissingNode.getInstance();
  }
}
