package com.lumendome.packager.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.host.Causes;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Manifest;
import com.lumendome.packager.container.AviFile;
import com.lumendome.packager.container.ClockJumps;
import com.lumendome.packager.container.Mp4Tags;
import com.lumendome.packager.container.PacketListing;
import com.lumendome.packager.container.PacketTimes;
import com.lumendome.packager.container.Rereading;
import com.lumendome.packager.container.SphereTags;
import com.lumendome.packager.container.Tracks;
import com.lumendome.packager.container.TransportHeaders;
import com.lumendome.packager.container.TransportStream;
import com.lumendome.packager.ffmpeg.Ffmpeg;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.node.MissingNode;

/**
 * A video file that is fit to publish.
 *
 * @param startSeconds the time on the file's clock from which ffmpeg counts
 * @param byIndex whether it is an AVI of which frames would be missed if it were read straight on
 * @param indexed whether it lists its key frames, so that a seek finds one with its true time
 * @param retiming nothing, or a filter and a comma for frames whose times are missing or wrong
 * @param ffmpegVersion what {@code ffmpeg -version} says
 * @param conversions what the show will lack, or have in another form
 */
public record SourceVideo(
    FileStamp stamp,
    SourcePicture picture,
    Optional<SourceSound> sound,
    PacketTimes times,
    double startSeconds,
    boolean byIndex,
    boolean indexed,
    String retiming,
    String ffmpegVersion,
    List<String> conversions) {
  /** Packets may state no length, and the last one may last as long as a frame of a slide show. */
  private static final double END_TOLERANCE_S = 1.5;

  /** A message on frame packing comes with each key frame. */
  private static final String FIRST_KEY_FRAMES =
      "-skip_frame nokey -read_intervals %%+5 -select_streams %d -show_frames";

  public Path file() {
    return stamp.file();
  }

  /** Makes it the input of a run of ffmpeg. */
  public Ffmpeg.Command openWith(Ffmpeg.Command ffmpeg) {
    times.jumps().ifPresent(it -> ffmpeg.options("-dts_delta_threshold %.3f", it.limitSeconds()));
    return input(ffmpeg, file(), byIndex);
  }

  public static Ffmpeg.Command input(Ffmpeg.Command command, Path file, boolean byIndex) {
    return (byIndex ? command.options("-fflags +sortdts") : command).input(file);
  }

  /**
   * Sends a stream to nowhere, so that the picture's run of ffmpeg and the sound's keep the same
   * time. ffmpeg counts a transport stream's from the earliest stream in use, and closes a jump by
   * other amounts for a stream that it copies than for one that it decodes.
   */
  public Ffmpeg.Command keepInStep(Ffmpeg.Command ffmpeg, int stream) {
    boolean decode = times.jumps().filter(ClockJumps::any).isPresent();
    return ffmpeg.options("-map 0:%d %s-f null -", stream, decode ? "" : "-c copy ");
  }

  public int frameRate() {
    return times.frameRate();
  }

  /** About how long it is. */
  public int seconds() {
    return (int) times.segments();
  }

  /** As its tags describe it. */
  public static SourceVideo probe(Path file) throws IOException {
    return probe(file, FilmLayout.AS_TAGGED);
  }

  /** Looks at the file, and refuses it with its name and the cause. */
  public static SourceVideo probe(Path file, FilmLayout layout) throws IOException {
    try {
      if (!Files.isRegularFile(file)) {
        throw new BadInputException(Files.exists(file) ? "it is not a file" : "no such file");
      }
      if (!Files.isReadable(file)) {
        throw new BadInputException("this user may not read it");
      }
      FileStamp stamp = FileStamp.of(file);
      return stamp.whileUnchanged(() -> read(stamp, layout, checkFfmpeg()));
    } catch (Ffmpeg.Failure e) {
      // A header on a bad sector looks like none, and this fails there.
      FileStamp.digest("", List.of(file));
      OpusMapping.refuseProjection(file);
      throw new BadInputException(
          file
              + ": it cannot be read as an MP4, MOV, MKV, WebM, TS, AVI or MXF video: "
              + Causes.describe(e).replace("file:" + file.toAbsolutePath() + ": ", ""),
          e);
    } catch (BadInputException e) {
      throw new BadInputException(file + ": " + e.getMessage(), e);
    }
  }

  private static SourceVideo read(FileStamp stamp, FilmLayout layout, String ffmpegVersion)
      throws IOException {
    Path file = stamp.file();
    JsonNode facts =
        json(
            Ffmpeg.ffprobe().options("-show_streams -show_programs -show_chapters -show_format"),
            file);
    Tracks tracks = Tracks.choose(facts);
    String container = tracks.container();
    boolean transportStream = container.equals(TransportStream.CONTAINER);
    JsonNode stream = tracks.picture();
    SphereTags pictureTags = SphereTags.read(file, facts, tracks);
    JsonNode keyFrame = firstKeyFrame(file, stream);
    SourcePicture picture = SourcePicture.of(stream, keyFrame, pictureTags, layout);
    Optional<SourceSound> sound = Optional.empty();
    if (!tracks.sound().isEmpty()) {
      Mp4Tags tags = Mp4Tags.of(file, tracks.sound().getFirst());
      sound =
          Optional.of(SourceSound.of(tracks.sound(), container, tags, picture.soundAxes(), layout));
      SourceSound.requireOnePair(file, tracks.sound().getFirst(), container);
    }
    // A transport stream states no length, and ffprobe's guess spans any jump in its timestamps.
    double statedSeconds = transportStream ? 0 : facts.path("format").path("duration").asDouble(0);
    // Most files state the time at which they end.
    double startSeconds = startOf(facts.path("format"));
    checkLength(statedSeconds - startSeconds);
    if (transportStream) {
      TransportHeaders.check(file, tracks);
      PictureChanges.check(file, stream, keyFrame, layout);
    }
    List<Integer> soundStreams = sound.map(SourceSound::streams).orElse(List.of());
    boolean byIndex = container.equals("avi") && AviFile.missesFrames(file, stream);
    Rereading.Answer<PacketTimes> listing =
        new PacketListing(file, byIndex)
            .read(
                lines ->
                    transportStream
                        ? TransportStream.times(lines, picture.stream(), soundStreams)
                        : PacketTimes.read(lines, picture.stream()));
    PacketTimes times = listing.value();
    boolean endsBadly = !listing.errors().isEmpty();
    requireStatedLength(
        tracks,
        times,
        statedSeconds,
        endsBadly || (container.equals("mov") && Mp4Tags.indexesFragments(file)));
    if (container.equals("avi")) {
      AviFile.requireNothingLost(file, tracks, times, byIndex);
    }
    checkLength((double) times.segments());
    requireNothingLeftOut(tracks, times);
    String retiming = retiming(facts, tracks, times);
    return new SourceVideo(
        stamp,
        picture,
        sound,
        times,
        startSeconds,
        byIndex,
        container.equals("mov") || container.equals("matroska"),
        retiming,
        ffmpegVersion,
        Conversions.of(tracks, picture, sound, times));
  }

  /**
   * With no times in the file, ffmpeg dates a frame by when it leaves the decoder, which is late.
   */
  private static String retiming(JsonNode facts, Tracks tracks, PacketTimes times) {
    JsonNode stream = tracks.picture();
    if (tracks.container().equals("avi")) {
      double start = startOf(stream) - startOf(facts.path("format"));
      return String.format(Locale.ROOT, "setpts=PTS-STARTPTS+%f/TB,", start);
    }
    // ffmpeg's own MXF lacks the order of H.264's frames. One is then dated late by the decoder's
    // delay, or by less at the start and the end.
    int delay = stream.path("has_b_frames").asInt(0);
    if (tracks.container().equals("mxf") && isH26x(stream) && delay > 0 && !times.reordered()) {
      return "setpts='if(N,round(max(PREV_OUTPTS+1/FRAME_RATE/TB,PTS-%d/FRAME_RATE/TB)),PTS)',"
          .formatted(delay);
    }
    return times.jumps().map(ClockJumps::dropStrays).orElse("");
  }

  private static double startOf(JsonNode fileOrStream) {
    return fileOrStream.path("start_time").asDouble(0);
  }

  private static boolean isH26x(JsonNode stream) {
    return Set.of("h264", "hevc").contains(stream.path("codec_name").asString(""));
  }

  private static void requireNothingLeftOut(Tracks tracks, PacketTimes times) {
    if (tracks.unreadSound().stream()
        .anyMatch(it -> times.extent(Tracks.index(it)).endSeconds() != 0)) {
      throw new BadInputException(
          "its sound does not begin within %d s, or cannot be read"
              .formatted(Ffmpeg.PROBED_SECONDS));
    }
  }

  /**
   * Only picture and sound count, since one packet of timecode or captions may span the whole. A
   * last frame may be held for long, so MP4 and MKV are cut short only if they also end badly, or
   * if an index lists their fragments.
   */
  private static void requireStatedLength(
      Tracks tracks, PacketTimes times, double statedSeconds, boolean mayBeCut) {
    List<JsonNode> used = tracks.used();
    ToDoubleFunction<JsonNode> end = stream -> times.extent(Tracks.index(stream)).endSeconds();
    double lastEnd = used.stream().mapToDouble(end).max().orElseThrow();
    if (tracks.container().equals("avi")) {
      requireLength(AviFile.countedSeconds(tracks.picture()), lastEnd);
    } else if (mayBeCut || tracks.container().equals("mxf")) {
      requireLength(statedSeconds, lastEnd);
      if (tracks.container().equals("mov")) {
        used.forEach(it -> requireLength(it.path("duration").asDouble(0), end.applyAsDouble(it)));
      }
    }
  }

  public static void requireLength(double statedSeconds, double endSeconds) {
    if (endSeconds < statedSeconds - END_TOLERANCE_S) {
      throw new BadInputException(
          "it is cut short: it should last %.1f s, and ends at %.1f s"
              .formatted(statedSeconds, endSeconds));
    }
  }

  /** Only these codecs can say by themselves that a frame holds two eyes. */
  private static JsonNode firstKeyFrame(Path file, JsonNode stream) throws IOException {
    return isH26x(stream)
        ? json(Ffmpeg.ffprobe().options(FIRST_KEY_FRAMES, Tracks.index(stream)), file)
            .path("frames")
            .path(0)
        : MissingNode.getInstance();
  }

  private static JsonNode json(Ffmpeg.Command probe, Path file) throws IOException {
    byte[] facts =
        Rereading.of(probe.options("-of json").input(file), InputStream::readAllBytes).value();
    return new ObjectMapper().readTree(new String(facts, UTF_8));
  }

  public static void checkLength(double seconds) {
    if (seconds > Manifest.MAX_SEGMENTS) {
      throw new BadInputException(
          "it lasts over " + Manifest.MAX_SEGMENTS + " s, the limit of a show");
    }
  }

  private static String checkFfmpeg() throws InterruptedIOException {
    String version;
    try {
      version = Ffmpeg.ffmpeg().add("-version").ask();
      Ffmpeg.ffprobe().add("-version").ask();
    } catch (InterruptedIOException e) {
      throw e;
    } catch (IOException e) {
      throw new BadInputException(
          "publishing it needs ffmpeg and ffprobe, 5.1 or later, on the PATH; try 'apt-get install ffmpeg'",
          e);
    }
    if (!version.contains("--enable-libopus")) {
      throw new BadInputException("publishing it needs an ffmpeg that was built with libopus");
    }
    return version;
  }
}
