package com.lumendome.packager.container;

import com.lumendome.media.BadInputException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/**
 * The streams of a file that make its show, as ffprobe describes them.
 *
 * @param container ffprobe's first name for the file's format
 * @param sound none, one, or the left and the right channel
 * @param unreadSound the streams that would be used instead, had the probe learned anything of them
 * @param all of the file
 */
public record Tracks(
    String container,
    JsonNode picture,
    List<JsonNode> sound,
    List<JsonNode> unreadSound,
    List<JsonNode> all) {
  /** Being disabled is no such mark, since ffmpeg enables only the first track of a pair. */
  private static final Set<String> SIDE_TRACKS =
      Set.of("comment", "descriptions", "dub", "hearing_impaired", "visual_impaired");

  private static final Set<String> TEXT_CODECS =
      Set.of("subrip", "webvtt", "mov_text", "ass", "ssa", "text");

  private static final Map<String, String> KINDS =
      Map.of("video", "picture", "audio", "sound", "subtitle", "subtitle");

  private static final Comparator<JsonNode> RANK =
      Comparator.comparing(Tracks::isDefault).thenComparing(Tracks::isMainSound);

  public static Tracks choose(JsonNode facts) {
    String container = facts.path("format").path("format_name").asString("").replaceAll(",.*", "");
    JsonNode picture = picture(facts);
    List<JsonNode> listed =
        streams(facts, "audio").filter(stream -> shareAProgram(facts, picture, stream)).toList();
    List<JsonNode> sounds = listed.stream().filter(Tracks::hasChannels).toList();
    Optional<JsonNode> first = sounds.stream().max(RANK);
    // Only these containers are used to store each channel as a track.
    boolean split = Set.of("mov", "mxf").contains(container);
    return new Tracks(
        container,
        picture,
        first.map(it -> split ? withItsPartner(it, sounds) : List.of(it)).orElse(List.of()),
        listed.stream()
            .filter(it -> first.map(used -> RANK.compare(it, used) > 0).orElse(true))
            .toList(),
        facts.path("streams").valueStream().toList());
  }

  public List<JsonNode> used() {
    return Stream.concat(Stream.of(picture), sound.stream()).toList();
  }

  /** The other streams that a viewer could have seen or heard, but for the {@link #subtitles}. */
  public List<JsonNode> unused() {
    return all.stream()
        .filter(it -> KINDS.containsKey(it.path("codec_type").asString("")))
        .filter(
            it ->
                !used().contains(it) && !subtitles().contains(it) && !isMarked(it, "attached_pic"))
        .toList();
  }

  /**
   * Those that are text, and not pictures of it, the fittest to stand for its language first. A
   * forced track has only the few lines that every viewer needs.
   */
  public List<JsonNode> subtitles() {
    return all.stream()
        .filter(it -> TEXT_CODECS.contains(it.path("codec_name").asString("")))
        .sorted(
            Comparator.comparing((JsonNode it) -> isMarked(it, "forced") || isMarked(it, "comment"))
                .thenComparing(it -> isMarked(it, "hearing_impaired"))
                .thenComparing(it -> !isDefault(it)))
        .toList();
  }

  public Optional<JsonNode> cover() {
    return all.stream().filter(it -> isMarked(it, "attached_pic")).findFirst();
  }

  /** Such as "sound track 2 (deu)", by ffmpeg's numbers. */
  public static String describe(JsonNode stream) {
    String language = language(stream);
    return "%s track %d%s"
        .formatted(
            KINDS.get(stream.path("codec_type").asString("")),
            index(stream),
            language.isEmpty() || language.equals("und") ? "" : " (" + language + ")");
  }

  public static int index(JsonNode stream) {
    return stream.path("index").asInt(0);
  }

  /** The largest, unless players would show another of its shape. A preview has another shape. */
  private static JsonNode picture(JsonNode facts) {
    List<JsonNode> pictures =
        streams(facts, "video")
            .filter(stream -> !isMarked(stream, "attached_pic"))
            .sorted(Comparator.comparingLong(stream -> -width(stream) * height(stream)))
            .toList();
    if (pictures.isEmpty()) {
      throw new BadInputException("it has no picture");
    }
    JsonNode largest = pictures.getFirst();
    return pictures.stream()
        .filter(it -> isDefault(it) && width(it) * height(largest) == width(largest) * height(it))
        .findFirst()
        .orElse(largest);
  }

  /** Single channels in one language are parts of one mix, and not a choice of mixes. */
  private static List<JsonNode> withItsPartner(JsonNode first, List<JsonNode> sounds) {
    List<JsonNode> parts =
        sounds.stream()
            .filter(it -> it.path("channels").asInt(0) == 1 && language(it).equals(language(first)))
            .filter(Tracks::isMainSound)
            .toList();
    if (!parts.contains(first)) {
      return List.of(first);
    }
    if (parts.size() > 2) {
      throw new BadInputException(
          "its sound is %d tracks of one channel each; export it with them as one track"
              .formatted(parts.size()));
    }
    boolean rightFirst = parts.getFirst().path("channel_layout").asString("").contains("FR");
    return rightFirst ? parts.reversed() : parts;
  }

  private static boolean shareAProgram(JsonNode facts, JsonNode picture, JsonNode sound) {
    List<JsonNode> programs =
        facts.path("programs").valueStream().filter(it -> holds(it, picture)).toList();
    return programs.isEmpty() || programs.stream().anyMatch(it -> holds(it, sound));
  }

  private static boolean holds(JsonNode program, JsonNode stream) {
    return program.path("streams").valueStream().anyMatch(it -> index(it) == index(stream));
  }

  private static Stream<JsonNode> streams(JsonNode facts, String type) {
    return facts
        .path("streams")
        .valueStream()
        .filter(stream -> stream.path("codec_type").asString("").equals(type));
  }

  private static boolean hasChannels(JsonNode sound) {
    return sound.path("channels").asInt(0) > 0;
  }

  private static boolean isMainSound(JsonNode sound) {
    return SIDE_TRACKS.stream().noneMatch(mark -> isMarked(sound, mark));
  }

  private static boolean isDefault(JsonNode stream) {
    return isMarked(stream, "default");
  }

  private static boolean isMarked(JsonNode stream, String disposition) {
    return stream.path("disposition").path(disposition).asInt(0) != 0;
  }

  private static String language(JsonNode stream) {
    return stream.path("tags").path("language").asString("");
  }

  private static long width(JsonNode stream) {
    return stream.path("width").asInt(0);
  }

  private static long height(JsonNode stream) {
    return stream.path("height").asInt(0);
  }

  /** A missing node if the stream or frame has none of that type. */
  public static JsonNode sideData(JsonNode stream, String type) {
    for (JsonNode data : stream.path("side_data_list")) {
      if (data.path("side_data_type").asString("").equals(type)) {
        return data;
      }
    }
    return MissingNode.getInstance();
  }
}
