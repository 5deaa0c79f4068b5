package com.lumendome.player.decode;

import static java.util.stream.Collectors.toList;

import com.lumendome.media.Grid;
import com.lumendome.media.VideoCodec;
import com.lumendome.media.VideoFormat;
import com.lumendome.media.coding.BaseGops;
import com.lumendome.media.frames.FrameOrder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How a device's decoders share one show, and so what is worth buying. Decoder 0 has the base
 * layer. Each other keeps one size of tile, since few decoders can change size without a pause.
 */
public final class DecodePlan {
  /** The part of the frames that a resting view may take. The rest is for tiles that catch up. */
  private static final double RESTING_PART = 0.8;

  /**
   * A device that can play so many tiles gets no limit. It falls behind only in a turn, and the
   * schedule then drops what is seen least. See journal/slow-decoders.md.
   */
  private static final int WHOLE_VIEW = 24;

  /** Enough for the tiles of any view to have a slot each. More would stand idle. */
  private static final int MOST_SLOTS = 32;

  /** A synthetic show stands for a 4K film. */
  private static final VideoFormat SYNTHETIC =
      new VideoFormat(
          30,
          false,
          List.of(1_920, 3_840, 3_840, 3_840, 3_840, 3_840),
          Collections.nCopies(Grid.LEVELS, 1),
          1);

  private final VideoFormat format;
  private final int framesPerSecond;
  private final List<Integer> sides = new ArrayList<>();

  /** {@code video} is null for a synthetic show. */
  public DecodePlan(DecoderLimits limits, @Nullable VideoFormat video) {
    format = video == null ? SYNTHETIC : video;
    framesPerSecond = limits.framesPerSecond();
    List<Integer> sizes =
        IntStream.range(1, Grid.LEVELS).mapToObj(format::tileSide).distinct().collect(toList());
    int decoders = Math.min(limits.count() - 1, sizes.size() * MOST_SLOTS / slots());
    for (int decoder = 0; decoder < decoders && tilesAtOnce() > 0; decoder++) {
      sides.add(sizes.get(decoder % sizes.size()));
    }
  }

  public int decoders() {
    return 1 + sides.size();
  }

  /** Of a decoder's pictures, in pixels. */
  public int width(int decoder) {
    return decoder == 0 ? format.width(Grid.BASE_LEVEL) : sides.get(decoder - 1);
  }

  /** Of both eyes, if the show has two. */
  public int height(int decoder) {
    return format.eyes() * width(decoder) / (decoder == 0 ? 2 : 1);
  }

  /** The levels up to this one all have a decoder. */
  public int maxLevel() {
    int level = Grid.BASE_LEVEL;
    while (level < Grid.TOP_LEVEL && sides.contains(format.tileSide(level + 1))) {
      level++;
    }
    return level;
  }

  /** How many tiles can play at once. */
  public int tilesAtOnce() {
    return tilesAtOnce(framesPerSecond, format.frameRate());
  }

  /** The same for decoders of another speed. */
  public static int tilesAtOnce(double framesPerSecond, int frameRate) {
    double clips = RESTING_PART * framesPerSecond / frameRate;
    return clips - 1 >= WHOLE_VIEW ? Grid.TILES : (int) Math.max(0, clips - 1);
  }

  /** AV1 has too few reference pictures for that, so its tiles go in one after another. */
  private boolean takesTurns() {
    return format.codec() == VideoCodec.H264;
  }

  public int frameRate() {
    return format.frameRate();
  }

  /** Of a clip's frames. */
  FrameOrder order(int level) {
    return FrameOrder.of(format, level);
  }

  private boolean hasBFrames() {
    return order(Grid.TOP_LEVEL).group() > 1;
  }

  BaseGops baseGops() {
    return format.baseGops();
  }

  int framesPerSecond() {
    return framesPerSecond;
  }

  /** How many tiles one decoder can be in the middle of. */
  int slots() {
    return takesTurns() ? H264Turns.mostSlots(hasBFrames()) : 1;
  }

  /** Null for a decoder whose clips go in as they are. */
  @Nullable H264Turns newTurns(int decoder) {
    if (decoder == 0 && baseGops().group() > 1) {
      // Alone in its stream, so that the decoder gives each picture out as it goes in.
      return new H264Turns(width(decoder), height(decoder), 1, true);
    }
    return decoder > 0 && takesTurns()
        ? new H264Turns(width(decoder), height(decoder), slots(), hasBFrames())
        : null;
  }

  boolean suits(int decoder, int level) {
    return decoder > 0 && width(decoder) == format.tileSide(level);
  }
}
