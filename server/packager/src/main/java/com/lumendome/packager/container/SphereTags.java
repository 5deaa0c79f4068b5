package com.lumendome.packager.container;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * What a picture's spherical tags say. ffprobe passes over any value that it does not know, and the
 * film would then be taken for one eye's equirectangular sphere.
 *
 * @param text an MP4 track's bytes, and any XML of the first kind of tag
 * @param matroskaProjection empty if there is none
 */
public record SphereTags(String text, String matroskaProjection) {
  public static final SphereTags NONE = new SphereTags("", "");

  /** The box after the projection's header is named for its kind. */
  private static final Pattern PROJECTION_BOX =
      Pattern.compile("(?s)\0\0\0\\x18prhd.{20}([ -~]{4})");

  private static final Map<String, String> PROJECTIONS =
      Map.of("equi", "equirectangular", "cbmp", "cubemap", "mshp", "mesh");

  private static final Pattern STEREO_BOX = Pattern.compile("(?s)\0\0\0\rst3d\0...(.)");

  private static final List<String> STEREO_MODES =
      List.of("mono", "top-bottom", "left-right", "stereo-custom", "right-left");

  public static SphereTags read(Path file, JsonNode facts, Tracks tracks) throws IOException {
    JsonNode picture = tracks.picture();
    String xml =
        Stream.of(picture, facts.path("format"))
            .flatMap(it -> it.path("tags").valueStream())
            .map(tag -> tag.asString(""))
            .collect(Collectors.joining("\n"));
    long picturesBefore =
        tracks.all().stream()
            .takeWhile(it -> !it.equals(picture))
            .filter(it -> it.path("codec_type").asString("").equals("video"))
            .count();
    return new SphereTags(
        Mp4Tags.of(file, picture).bytes() + xml,
        tracks.container().equals("matroska")
            ? MatroskaProjection.of(file, (int) picturesBefore)
            : "");
  }

  /** By ffprobe's names. A newer kind of tag counts for more than an older. */
  public Optional<String> projection() {
    return find(PROJECTION_BOX)
        .map(box -> PROJECTIONS.getOrDefault(box, box))
        .or(() -> Optional.of(matroskaProjection).filter(name -> !name.isEmpty()))
        .or(() -> element("ProjectionType"));
  }

  /** The mode in an MP4's box, such as {@code top-bottom}. */
  public Optional<String> stereoBox() {
    return find(STEREO_BOX)
        .map(mode -> (int) mode.charAt(0))
        .map(mode -> mode < STEREO_MODES.size() ? STEREO_MODES.get(mode) : "mode " + mode);
  }

  /** The text of an element of the XML, in lower case. */
  public Optional<String> element(String name) {
    return find(Pattern.compile("<\\w{1,40}:" + name + ">\\s*([^<\\s][^<\\r\\n]{0,39})"))
        .map(value -> value.strip().toLowerCase(Locale.ROOT));
  }

  private Optional<String> find(Pattern pattern) {
    return pattern.matcher(text).results().findFirst().map(found -> found.group(1));
  }
}
