package com.lumendome.packager;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Grid;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/**
 * A file's video stream, and how to make each eye's sphere in BT.709 of it.
 *
 * @param detail the sphere's width in pixels, by the axis that has more of them
 * @param eyes how many the show keeps
 * @param deinterlace filters that end with a comma, or none
 * @param matrix as ffmpeg's scale filter names it
 */
record SourcePicture(
    int stream,
    int detail,
    EyeLayout layout,
    int eyes,
    SphereCover cover,
    String deinterlace,
    String matrix,
    Optional<ToneMap> toneMap,
    SphereTurn turn) {
  private static final Pattern MESH = Pattern.compile("(?s)prhd.{20}mshp");

  /**
   * Reads one of ffprobe's streams, a key frame of it and the text of its tags. Refuses what is
   * neither a whole equirectangular sphere nor the front half of one.
   */
  static SourcePicture of(JsonNode stream, JsonNode frame, String tags, FilmLayout told) {
    JsonNode mapping = Tracks.sideData(stream, "Spherical Mapping");
    // ffprobe passes over a mesh, with which VR180 cameras describe their fisheye lenses.
    String projection =
        MESH.matcher(tags).find() ? "mesh" : mapping.path("projection").asString("");
    if (!Set.of("", "equirectangular", "tiled equirectangular").contains(projection)) {
      throw new BadInputException(
          "its projection is '" + projection + "', not a whole equirectangular sphere");
    }
    // ffmpeg turns the frames as their tag says.
    boolean turned = Tracks.sideData(stream, "Display Matrix").path("rotation").asInt(0) % 180 != 0;
    int width = stream.path(turned ? "height" : "width").asInt(0);
    int height = stream.path(turned ? "width" : "height").asInt(0);
    EyeLayout layout = told.eyes().orElseGet(() -> EyeLayout.tagged(stream, frame));
    Optional<SphereCover> stated = told.cover().or(() -> SphereCover.tagged(stream, tags));
    SphereCover cover = stated.orElse(SphereCover.WHOLE);
    double shape = (double) width / height;
    // Two eyes may be squeezed into the shape of one, but side by side a squeezed sphere looks like
    // half of one.
    boolean squeezed = layout.rows == 2 || stated.isPresent();
    boolean fits =
        cover.hasShape(shape * layout.rows / layout.columns)
            || (layout == EyeLayout.ONE
                ? !turned && cover.hasShape(shape * pixelShape(stream))
                : squeezed && cover.hasShape(shape));
    if (!fits) {
      throw wrongShape(width / layout.columns, height / layout.rows, layout, cover);
    }
    return new SourcePicture(
        stream.path("index").asInt(0),
        Math.max(width / layout.columns * 2 / cover.shape, 2 * (height / layout.rows)),
        layout,
        told.leftEyeOnly() ? 1 : layout.columns * layout.rows,
        cover,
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

  /** Whether this column of tiles has any of the picture. The others are black. */
  boolean fills(int column) {
    return cover == SphereCover.WHOLE
        || !turn.equals(SphereTurn.NONE)
        || (column >= Grid.COLUMNS / 4 && column < Grid.COLUMNS * 3 / 4);
  }

  /** Filters that give frames of the sphere, with any right eye's beside the left's. */
  String filters(int width) {
    int height = width / 2;
    String flags = ":flags=bicubic+accurate_rnd+bitexact";
    String toBt709 = ":out_color_matrix=bt709:out_range=tv" + flags + ",format=yuv420p";
    // The whole frame is scaled, since only that filter follows a change of size in mid-stream.
    String scale =
        "scale=%s:%s:in_color_matrix=%s"
            .formatted(height * cover.shape * layout.columns, height * layout.rows, matrix);
    String spheres =
        eyes == 1
            ? sphere(0, height)
            : "split[a][b];[a]%s[left];[b]%s[right];[left][right]hstack"
                .formatted(sphere(0, height), sphere(1, height));
    return toneMap.isEmpty()
        ? scale + toBt709 + "," + spheres
        : "%s%s,format=gbrp10,%s,lut3d=%s,scale=iw:ih%s"
            .formatted(scale, flags, spheres, ToneMap.FILE, toBt709);
  }

  private String sphere(int eye, int height) {
    return layout.crop(eye, height * cover.shape, height)
        + (cover == SphereCover.WHOLE
            ? ""
            : ",pad=%s:%s:%s:0".formatted(2 * height, height, height / 2))
        + turn.filter();
  }

  private static BadInputException wrongShape(
      int width, int height, EyeLayout layout, SphereCover cover) {
    String hint = "";
    if (layout == EyeLayout.ONE
        && (cover.hasShape(2.0 * width / height) || cover.hasShape(0.5 * width / height))) {
      hint =
          "; if it is stereo or VR180, give --eyes or --degrees, since it lacks the tag that says so";
    } else if (cover == SphereCover.WHOLE && width == height) {
      hint = "; give --degrees 180 if it is VR180, or --degrees 360 if it is squeezed";
    }
    return new BadInputException(
        "%s is %d x %d, not a %d:1 equirectangular one%s"
            .formatted(
                layout == EyeLayout.ONE ? "its picture" : "each eye's picture",
                width,
                height,
                cover.shape,
                hint));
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
}
