package com.lumendome.packager.source;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Grid;
import com.lumendome.packager.container.DisplayMatrix;
import com.lumendome.packager.container.SphereTags;
import com.lumendome.packager.container.SphereTurn;
import com.lumendome.packager.container.Tracks;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import tools.jackson.databind.JsonNode;

/**
 * A file's video stream, and how to make each eye's sphere in BT.709 of it.
 *
 * @param detail the sphere's width in pixels, by the axis that has more of them
 * @param eyes how many the show keeps
 * @param deinterlace filters that end with a comma, or none
 * @param matrix as ffmpeg's scale filter names it
 * @param asRelease06 see {@link FilmLayout}
 */
public record SourcePicture(
    int stream,
    int detail,
    EyeLayout layout,
    int eyes,
    SphereCover cover,
    String deinterlace,
    String matrix,
    Optional<ToneMap> toneMap,
    SphereTurn turn,
    DisplayMatrix display,
    int frameWidth,
    int frameHeight,
    boolean asRelease06) {
  private static final String FLAGS = ":flags=bicubic+accurate_rnd+bitexact";

  /**
   * Reads one of ffprobe's streams, a key frame of it and the text of its tags. Refuses what is
   * neither a whole equirectangular sphere nor the front half of one.
   */
  public static SourcePicture of(
      JsonNode stream, JsonNode frame, SphereTags tags, FilmLayout told) {
    JsonNode mapping = Tracks.sideData(stream, "Spherical Mapping");
    String projection = tags.projection().orElse(mapping.path("projection").asString(""));
    boolean half = projection.matches("half[-_ ]?equirectangular");
    if (!half && !Set.of("", "equirectangular", "tiled equirectangular").contains(projection)) {
      throw new BadInputException(
          "its projection is '" + projection + "', not a whole equirectangular sphere");
    }
    DisplayMatrix display = DisplayMatrix.of(stream);
    boolean turned = display.sideways();
    int width = stream.path(turned ? "height" : "width").asInt(0);
    int height = stream.path(turned ? "width" : "height").asInt(0);
    EyeLayout layout = told.eyes().orElseGet(() -> EyeLayout.tagged(stream, frame, tags));
    Optional<SphereCover> stated =
        told.cover()
            .or(
                () ->
                    half
                        ? Optional.of(SphereCover.FRONT_HALF)
                        : SphereCover.tagged(stream, tags.text()));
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
        SphereTurn.of(mapping),
        display,
        width,
        height,
        told.asRelease06());
  }

  /** How ambisonic sound must be turned to stay with the picture; see {@link SphereTurn#axes}. */
  double[][] soundAxes() {
    return asRelease06 ? turn.axes() : display.axesWith(turn);
  }

  /** Writes what the {@link #filters} read from ffmpeg's folder. */
  public void writeTables(Path folder) throws IOException {
    if (toneMap.isPresent()) {
      toneMap.get().write(folder);
    }
  }

  /** Whether this column of tiles has any of the picture. The others are black. */
  public boolean fills(int column) {
    return cover == SphereCover.WHOLE
        || !turn.equals(SphereTurn.NONE)
        || (column >= Grid.COLUMNS / 4 && column < Grid.COLUMNS * 3 / 4);
  }

  /** Filters that give frames of the sphere, with any right eye's beside the left's. */
  public String filters(int width) {
    int height = width / 2;
    String toBt709 = ":out_color_matrix=bt709:out_range=tv" + FLAGS + ",format=yuv420p";
    String colors =
        ":in_color_matrix=" + matrix + (toneMap.isEmpty() ? toBt709 : FLAGS + ",format=gbrp10");
    int eyeWidth = height * cover.shape;
    String sphere = "scale=%s:%s%s%s".formatted(eyeWidth, height, colors, placing(height));
    String spheres;
    if (layout == EyeLayout.ONE) {
      spheres = sphere;
    } else if (asRelease06) {
      spheres = eachEye(colors, placing(height), eyeWidth * layout.columns, height * layout.rows);
    } else {
      // The eyes are parted before they are scaled, which would mix their borders.
      spheres = eachEye(FLAGS, "," + sphere, frameWidth, frameHeight);
    }
    return toneMap.isEmpty()
        ? spheres
        : "%s,lut3d=%s,scale=iw:ih%s".formatted(spheres, ToneMap.FILE, toBt709);
  }

  /** Scales the frame to this size with these options, and then cuts out and filters each eye. */
  private String eachEye(String scaling, String filters, int width, int height) {
    IntFunction<String> eye =
        it -> layout.crop(it, width / layout.columns, height / layout.rows) + filters;
    // Only this filter follows a change of size in mid-stream.
    return "scale=%s:%s%s,".formatted(width, height, scaling)
        + (eyes == 1
            ? eye.apply(0)
            : "split[a][b];[a]%s[left];[b]%s[right];[left][right]hstack"
                .formatted(eye.apply(0), eye.apply(1)));
  }

  private String placing(int height) {
    return (cover == SphereCover.WHOLE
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
