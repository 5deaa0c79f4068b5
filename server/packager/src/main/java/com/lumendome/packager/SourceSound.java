package com.lumendome.packager;

import com.lumendome.media.BadInputException;
import com.lumendome.packager.SourcePicture.SphereTurn;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import tools.jackson.databind.JsonNode;

/**
 * A file's sound.
 *
 * @param streams one, or the left and the right channel
 * @param downmix the filter that makes them stereo, within full scale
 */
record SourceSound(List<Integer> streams, String downmix) {
  /** Ambisonics of the first two orders, and of the second and third with a head-locked pair. */
  private static final Set<Integer> AMBISONIC_COUNTS = Set.of(4, 9, 11, 18);

  /** Up to this many untagged channels, ffmpeg guesses the speakers. */
  private static final int MOST_GUESSED = 8;

  /** Both what a broadcast's cable carries, with stereo on the first two, and the third order. */
  private static final int SDI_CHANNELS = 16;

  /** Resampling by the timestamps fills a late start and any gaps, so the sound stays in step. */
  static final String FILL_GAPS = "async=1:min_hard_comp=0.02:first_pts=0";

  /** Reads ffprobe's streams. Ambisonic sound is turned along with the picture. */
  static SourceSound of(List<JsonNode> streams, String container, Mp4Tags tags, SphereTurn turn) {
    List<Integer> indexes = streams.stream().map(Tracks::index).toList();
    if (streams.size() == 2) {
      return new SourceSound(indexes, "join=inputs=2:channel_layout=stereo:map=0.0-FL|1.0-FR");
    }
    int channels = streams.getFirst().path("channels").asInt(0);
    String layout = streams.getFirst().path("channel_layout").asString("");
    // Cameras often leave the tag out, and AAC calls any four channels "4.0".
    boolean untagged = Set.of("", "unknown", "4.0").contains(layout);
    boolean tagged =
        channels >= 4 && (layout.startsWith("ambisonic") || tags.isAmbisonic(channels));
    if (untagged && !tagged && channels == SDI_CHANNELS && !container.equals("mxf")) {
      throw new BadInputException(
          "its 16 channels of sound have no tag, and may be ambisonic or a broadcast's;"
              + " tag them as ambisonic, or export it in stereo");
    }
    if (tagged || (untagged && AMBISONIC_COUNTS.contains(channels))) {
      return new SourceSound(
          indexes, "pan=stereo|" + cardioid(0, channels, turn) + "|" + cardioid(1, channels, turn));
    }
    return new SourceSound(
        indexes,
        untagged && channels > MOST_GUESSED
            ? "pan=stereo|c0=c0|c1=c1"
            : "aresample=ochl=stereo:rematrix_maxval=1");
  }

  /** The filters from the file's streams to stereo. */
  String graph(PacketTimes times) {
    if (streams.size() == 1) {
      return "[0:" + streams.getFirst() + "]" + downmix;
    }
    // Joining ignores timestamps and stops with the shorter track, so both are filled out first.
    double endSeconds =
        streams.stream().mapToDouble(it -> times.extent(it).endSeconds()).max().orElseThrow();
    String filled = "aresample=" + FILL_GAPS + ",apad=whole_dur=" + (long) Math.ceil(endSeconds);
    return "[0:%1$s]%3$s[left];[0:%2$s]%3$s[right];[left][right]%4$s"
        .formatted(streams.getFirst(), streams.getLast(), filled, downmix);
  }

  /** One that faces left or right, from AmbiX's W, Y, Z and X, with any head-locked channel. */
  private static String cardioid(int ear, int channels, SphereTurn turn) {
    boolean pair = Math.sqrt(channels - 2) % 1 == 0;
    double gain = pair ? 0.25 : 0.5;
    StringBuilder sum = new StringBuilder("c" + ear + "=" + gain + "*c0");
    double[] leftward = turn.leftward();
    for (int axis = 0; axis < leftward.length; axis++) {
      double weight = (ear == 0 ? gain : -gain) * leftward[axis];
      sum.append(String.format(Locale.ROOT, "%+.4f*c%d", weight, axis + 1));
    }
    return sum + (pair ? "+0.5*c" + (channels - 2 + ear) : "");
  }
}
