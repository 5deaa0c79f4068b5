package com.lumendome.media;

import com.lumendome.media.coding.BaseGops;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringTokenizer;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * What a real show's bytes are, as the last line of its manifest says:
 *
 * <pre>
 * video1 FRAME-RATE opus|none WIDTH,... MEAN-KILOBYTES,... PEAK-BASE-KILOBYTES
 * </pre>
 *
 * That is one eye in H.264. Other shows have {@code video2 av1}, {@code video2 av1 stereo} or
 * {@code video2 h264 stereo} in place of {@code video1}. A show with any {@link Feature} has {@code
 * video3 h264} or the like there, and names them at the end, as in {@code group=4}.
 *
 * @param frameRate the frames in every segment
 * @param widths of the whole sphere at each level, in pixels
 * @param meanKilobytes of a segment's pack at each level
 * @param peakBaseKilobytes of the largest base layer
 * @param eyes 1, or 2 if every picture has the left eye's above the right eye's
 * @param features those that differ from their defaults
 */
public record VideoFormat(
    int frameRate,
    boolean sound,
    List<Integer> widths,
    List<Integer> meanKilobytes,
    int peakBaseKilobytes,
    VideoCodec codec,
    int eyes,
    Map<Feature, Integer> features) {
  /** H.264 High profile at level 4.2, which covers the largest base picture at 60 frames. */
  public static final String CODEC = "avc1.64002a";

  public static final int MAX_FRAME_RATE = 60;
  public static final int MAX_WIDTH = 7_680;

  /** Makes a tile's side a whole number of H.264's 16-pixel macroblocks. */
  public static final int WIDTH_STEP = 16 * Grid.COLUMNS;

  /** Opus, in stereo. */
  public static final int SAMPLE_RATE = 48_000;

  public static final int SOUND_PACKETS_A_SEGMENT = 50;

  /** Five digits keep the line within the manifest's text. */
  private static final int MAX_KILOBYTES = 99_999;

  /** The numbers and the one word that follow the coding. */
  private static final int FIELDS = 3 + 2 * Grid.LEVELS;

  /** A way of coding that players of 0.6 do not know. A line names them in this order. */
  public enum Feature {
    /** The frames from one P frame of a sharp tile to the next. Those between are B frames. */
    GROUP("group", 1, 16),

    /** These three are those of {@link BaseGops}. */
    BASE_GOP("base-gop", 1, BaseGops.MAX_SECONDS),
    BASE_LOOP("base-loop", 0, Manifest.MAX_SEGMENTS),
    BASE_GROUP("base-group", 1, 16);

    private final String word;
    private final int usual;
    private final int most;

    Feature(String word, int usual, int most) {
      this.word = word;
      this.usual = usual;
      this.most = most;
    }
  }

  public VideoFormat {
    Map<Feature, Integer> unusual = new TreeMap<>();
    features.forEach(
        (feature, value) -> {
          if (value < feature.usual || value > feature.most) {
            throw new BadInputException("a video's " + feature.word + " cannot be " + value);
          } else if (value != feature.usual) {
            unusual.put(feature, value);
          }
        });
    features = Collections.unmodifiableMap(unusual);
    widths = List.copyOf(widths);
    meanKilobytes = List.copyOf(meanKilobytes);
    if (widths.size() != Grid.LEVELS || meanKilobytes.size() != Grid.LEVELS) {
      throw new BadInputException("a video has " + Grid.LEVELS + " levels");
    }
    check(frameRate, 1, MAX_FRAME_RATE, "frame rate");
    if (frameRate % features.getOrDefault(Feature.BASE_GROUP, 1) != 0) {
      throw new BadInputException("a video's base-group must divide its frame rate");
    }
    check(eyes, 1, 2, "number of eyes");
    check(peakBaseKilobytes, 1, MAX_KILOBYTES, "peak rate");
    for (int level = 0; level < Grid.LEVELS; level++) {
      check(widths.get(level), WIDTH_STEP, MAX_WIDTH, "width");
      check(meanKilobytes.get(level), 1, MAX_KILOBYTES, "rate");
    }
  }

  /** With no features. */
  public VideoFormat(
      int frameRate,
      boolean sound,
      List<Integer> widths,
      List<Integer> meanKilobytes,
      int peakBaseKilobytes,
      VideoCodec codec,
      int eyes) {
    this(frameRate, sound, widths, meanKilobytes, peakBaseKilobytes, codec, eyes, Map.of());
  }

  /** One eye, in H.264. */
  public VideoFormat(
      int frameRate,
      boolean sound,
      List<Integer> widths,
      List<Integer> meanKilobytes,
      int peakBaseKilobytes) {
    this(frameRate, sound, widths, meanKilobytes, peakBaseKilobytes, VideoCodec.H264, 1);
  }

  /** Only the line that {@link #line} would give is read, so that one show has one id. */
  public static VideoFormat parse(String line) {
    List<String> words = new ArrayList<>();
    for (StringTokenizer rest = new StringTokenizer(line, " ,"); rest.hasMoreTokens(); ) {
      words.add(rest.nextToken());
    }
    try {
      Map<Feature, Integer> features = new TreeMap<>();
      for (Feature feature : Feature.values()) {
        for (String word : List.copyOf(words)) {
          if (word.startsWith(feature.word + "=")) {
            features.put(feature, Integer.parseInt(word.substring(feature.word.length() + 1)));
            words.remove(word);
          }
        }
      }
      if (words.size() > FIELDS) {
        List<String> fields = words.subList(words.size() - FIELDS, words.size());
        List<Integer> numbers =
            fields.stream().skip(2).map(Integer::parseInt).collect(Collectors.toList());
        VideoFormat format =
            new VideoFormat(
                Integer.parseInt(fields.get(0)),
                fields.get(1).equals("opus"),
                numbers.subList(0, Grid.LEVELS),
                numbers.subList(Grid.LEVELS, 2 * Grid.LEVELS),
                numbers.get(2 * Grid.LEVELS),
                words.contains("av1") ? VideoCodec.AV1 : VideoCodec.H264,
                words.contains("stereo") ? 2 : 1,
                features);
        if (format.line().equals(line)) {
          return format;
        }
      }
    } catch (NumberFormatException e) {
      // It is not known either.
    }
    throw new BadInputException("the show's video is in a format that is not known: " + line);
  }

  public String line() {
    String coding = codec.name().toLowerCase(Locale.ROOT) + (eyes == 2 ? " stereo" : "");
    String earlierKind = coding.equals("h264") ? "video1" : "video2 " + coding;
    StringBuilder named = new StringBuilder();
    features.forEach((feature, value) -> named.append(' ').append(feature.word + "=" + value));
    return String.join(
        " ",
        features.isEmpty() ? earlierKind : "video3 " + coding,
        Integer.toString(frameRate),
        sound ? "opus" : "none",
        text(widths),
        text(meanKilobytes),
        peakBaseKilobytes + named.toString());
  }

  public int get(Feature feature) {
    return features.getOrDefault(feature, feature.usual);
  }

  public VideoFormat with(Feature feature, int value) {
    Map<Feature, Integer> more = new TreeMap<>(features);
    more.put(feature, value);
    return new VideoFormat(
        frameRate, sound, widths, meanKilobytes, peakBaseKilobytes, codec, eyes, more);
  }

  public BaseGops baseGops() {
    return new BaseGops(get(Feature.BASE_GOP), get(Feature.BASE_LOOP), get(Feature.BASE_GROUP));
  }

  public VideoFormat withBaseWidth(int width) {
    List<Integer> all = new ArrayList<>(widths);
    all.set(Grid.BASE_LEVEL, width);
    return new VideoFormat(
        frameRate, sound, all, meanKilobytes, peakBaseKilobytes, codec, eyes, features);
  }

  public VideoFormat with(BaseGops gops) {
    return with(Feature.BASE_GOP, gops.seconds())
        .with(Feature.BASE_LOOP, gops.loopSeconds())
        .with(Feature.BASE_GROUP, gops.group());
  }

  /**
   * The width of the whole sphere, and so of the base picture at level 0. The height is half for
   * each eye.
   */
  public int width(int level) {
    return widths.get(level);
  }

  /** The width of a sharp tile, and its height for each eye. */
  public int tileSide(int level) {
    return width(level) / Grid.COLUMNS;
  }

  /** How many chunks of sound follow the frames in a base layer. */
  public int soundPackets() {
    return sound ? SOUND_PACKETS_A_SEGMENT : 0;
  }

  Bitrates bitrates() {
    return new Bitrates(
        1e3 * peakBaseKilobytes,
        1e3 * meanKilobytes.get(Grid.BASE_LEVEL),
        1e3 * meanKilobytes.stream().mapToInt(Integer::intValue).sum());
  }

  private static void check(int value, int least, int most, String name) {
    if (value < least || value > most || value % least != 0) {
      throw new BadInputException("a video's " + name + " cannot be " + value);
    }
  }

  private static String text(List<Integer> numbers) {
    return numbers.stream().map(String::valueOf).collect(Collectors.joining(","));
  }
}
