package com.lumendome.packager.source;

import com.lumendome.media.BadInputException;
import com.lumendome.packager.container.Mp4Tags;
import com.lumendome.packager.container.PacketTimes;
import com.lumendome.packager.container.Rereading;
import com.lumendome.packager.container.Tracks;
import com.lumendome.packager.ffmpeg.Ffmpeg;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ShortBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import tools.jackson.databind.JsonNode;

/**
 * A file's sound.
 *
 * @param streams one, or the left and the right channel
 * @param mixes the filter that makes them stereo, within full scale, and for ambisonics another
 *     that gives half of Z and of X
 * @param conversions what that loses, in words
 * @param overruled whether the publisher's word made it another sound than its tags would have
 */
public record SourceSound(
    List<Integer> streams, List<String> mixes, List<String> conversions, boolean overruled) {
  /** Ambisonics of the first two orders, and of the second and third with a head-locked pair. */
  private static final Set<Integer> AMBISONIC_COUNTS = Set.of(4, 9, 11, 18);

  private static final int FIRST_ORDER_CHANNELS = 4;

  /** Up to this many untagged channels, ffmpeg guesses the speakers. */
  private static final int MOST_GUESSED = 8;

  /** Both what a broadcast's cable carries, with stereo on the first two, and the third order. */
  private static final int SDI_CHANNELS = 16;

  /** These always name their speakers. */
  private static final Set<String> SURROUND_CODECS = Set.of("ac3", "eac3", "dts", "truehd");

  /** These call any four channels "4.0". */
  private static final Set<String> CODECS_OF_FIXED_LAYOUTS = Set.of("aac", "aac_latm", "alac");

  /** 60 dB below full scale, of 16 bits. An unused input has a little noise. */
  private static final int SILENT_PEAK = 32;

  /** Resampling by the timestamps fills a late start and any gaps, so the sound stays in step. */
  public static final String FILL_GAPS = "async=1:min_hard_comp=0.02:first_pts=0";

  private SourceSound(List<Integer> streams, String mix, List<String> conversions) {
    this(streams, List.of(mix), conversions, false);
  }

  /** Reads ffprobe's streams. Ambisonic sound is turned to the {@link SourcePicture#soundAxes}. */
  public static SourceSound of(
      List<JsonNode> streams, String container, Mp4Tags tags, double[][] axes, FilmLayout told) {
    List<Integer> indexes = streams.stream().map(Tracks::index).toList();
    JsonNode stream = streams.getFirst();
    int channels = streams.size() == 2 ? 2 : stream.path("channels").asInt(0);
    if (told.sound().isPresent() && channels != FIRST_ORDER_CHANNELS) {
      throw new BadInputException("--sound is for 4 channels, and its sound has " + channels);
    }
    if (streams.size() == 2) {
      return new SourceSound(
          indexes, "join=inputs=2:channel_layout=stereo:map=0.0-FL|1.0-FR", List.of());
    }
    String layout = stream.path("channel_layout").asString("");
    boolean untagged = isUntagged(stream, told.asRelease06());
    boolean tagged =
        channels >= FIRST_ORDER_CHANNELS
            && (layout.startsWith("ambisonic") || tags.isAmbisonic(channels));
    if (untagged && !tagged && channels == SDI_CHANNELS && !container.equals("mxf")) {
      throw new BadInputException(
          "its 16 channels of sound have no tag, and may be ambisonic or a broadcast's;"
              + " tag them as ambisonic, or export it in stereo");
    }
    if (tagged && told.sound().equals(Optional.of(SoundLayout.SPEAKERS))) {
      throw new BadInputException("its sound is tagged as ambisonic; leave --sound out");
    }
    boolean seemsAmbisonic = tagged || (untagged && AMBISONIC_COUNTS.contains(channels));
    // ffmpeg gives the tag 4.0 to any four channels that it copies from a plain WAV file.
    if (told.sound().isEmpty()
        && !seemsAmbisonic
        && layout.equals("4.0")
        && isUntagged(stream, true)) {
      throw new BadInputException(
          "its sound has the tag 4.0, which four speakers have, and also ambisonics from a WAV file;"
              + " say which with --sound speakers or --sound ambix");
    }
    if (told.sound().map(SoundLayout.AMBIX::equals).orElse(seemsAmbisonic)) {
      return ambisonic(
          indexes, channels, tagged || told.sound().isPresent(), axes, !seemsAmbisonic);
    }
    if ((untagged && channels > MOST_GUESSED) || isEightFromACable(stream, container)) {
      return new SourceSound(
          indexes,
          "pan=stereo|c0=c0|c1=c1",
          List.of("all but the first two of its " + channels + " channels of sound are dropped"));
    }
    return new SourceSound(
        indexes,
        List.of("aresample=ochl=stereo:rematrix_maxval=1"),
        channels > 2
            ? List.of("its " + channels + " channels of sound are converted to stereo")
            : List.of(),
        seemsAmbisonic);
  }

  /**
   * Eight untagged channels in MXF may be a broadcast's pairs or surround sound. If only the first
   * two sound, both readings agree. Any other such file is refused.
   */
  static void requireOnePair(Path file, JsonNode stream, String container) throws IOException {
    if (!isEightFromACable(stream, container)) {
      return;
    }
    Ffmpeg.Command others =
        Ffmpeg.ffmpeg()
            .input(file)
            .options("-map 0:%d -af channelmap=2|3|4|5|6|7:5.1", Tracks.index(stream))
            .options("-f s16be pipe:1");
    Rereading.ofWholeFilm(
        others,
        samples -> {
          if (!isSilent(samples)) {
            throw new BadInputException(
                "its 8 channels of sound have no tag, and may be surround sound or a broadcast's pairs;"
                    + " export it in stereo, or as MOV with its speakers tagged");
          }
          return samples;
        });
  }

  private static boolean isSilent(InputStream bigEndian) throws IOException {
    ShortBuffer samples;
    do {
      samples = ByteBuffer.wrap(bigEndian.readNBytes(1 << 16)).asShortBuffer();
      while (samples.hasRemaining()) {
        if (Math.abs(samples.get()) > SILENT_PEAK) {
          return false;
        }
      }
    } while (samples.capacity() > 0);
    return true;
  }

  private static boolean isEightFromACable(JsonNode stream, String container) {
    return container.equals("mxf")
        && stream.path("channels").asInt(0) == MOST_GUESSED
        && isUntagged(stream, false);
  }

  /** Cameras often leave the tag out. */
  private static boolean isUntagged(JsonNode stream, boolean asRelease06) {
    String codec = stream.path("codec_name").asString("");
    return switch (stream.path("channel_layout").asString("")) {
      case "", "unknown" -> !SURROUND_CODECS.contains(codec);
      case "4.0" ->
          asRelease06 ? !SURROUND_CODECS.contains(codec) : CODECS_OF_FIXED_LAYOUTS.contains(codec);
      default -> false;
    };
  }

  /** The filters from the file's streams through one of the mixes. */
  public String graph(String mix, PacketTimes times, double startSeconds) {
    if (streams.size() == 1) {
      return "[0:" + streams.getFirst() + "]" + mix;
    }
    // Joining ignores timestamps and stops with the shorter track, so both are filled out first.
    double endSeconds =
        streams.stream().mapToDouble(it -> times.extent(it).endSeconds()).max().orElseThrow()
            - startSeconds;
    String filled =
        "aresample=%s,apad=whole_dur=%sms"
            .formatted(FILL_GAPS, Math.max(0, Math.round(1_000 * endSeconds)));
    return "[0:%1$s]%3$s[left];[0:%2$s]%3$s[right];[left][right]%4$s"
        .formatted(streams.getFirst(), streams.getLast(), filled, mix);
  }

  /**
   * From AmbiX's W, Y, Z and X. The stereo is of two cardioids that face left and right, so W is
   * its sum and Y its difference.
   */
  private static SourceSound ambisonic(
      List<Integer> streams, int channels, boolean known, double[][] axes, boolean overruled) {
    boolean pair = Math.sqrt(channels - 2) % 1 == 0;
    double gain = pair ? 0.25 : 0.5;

    StringBuilder stereo = new StringBuilder("pan=stereo");
    for (int ear = 0; ear < 2; ear++) {
      stereo.append("|c" + ear + "=" + gain + "*c0" + along(axes[0], ear == 0 ? gain : -gain));
      stereo.append(pair ? "+0.5*c" + (channels - 2 + ear) : "");
    }
    String depth = "pan=stereo|c0=0*c0" + along(axes[1], gain) + "|c1=0*c0" + along(axes[2], gain);
    List<String> conversions = new ArrayList<>();
    if (!known) {
      conversions.add(
          "its " + channels + " channels of sound have no tag, and are taken for AmbiX");
    }
    if (channels > 6) {
      conversions.add("its ambisonic sound is reduced to the first order");
    }
    if (pair) {
      conversions.add(
          "its head-locked sound is placed left and right of the stage, and turns with the rest");
    }
    return new SourceSound(streams, List.of(stereo.toString(), depth), conversions, overruled);
  }

  private static String along(double[] axis, double gain) {
    return String.format(
        Locale.ROOT, "%+.4f*c1%+.4f*c2%+.4f*c3", gain * axis[0], gain * axis[1], gain * axis[2]);
  }
}
