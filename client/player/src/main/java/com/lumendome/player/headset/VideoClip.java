package com.lumendome.player.headset;

import com.lumendome.media.Chunks;
import com.lumendome.media.Grid;
import com.lumendome.media.VideoFormat;
import com.lumendome.media.frames.FrameOrder;
import com.lumendome.media.frames.TileFrames;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * One second of one picture: the whole sphere's base layer, or one sharp tile. The player hands out
 * one object for each, so a renderer may keep its decoders by identity.
 */
public final class VideoClip {
  /**
   * H.264, as Android's {@code MediaFormat} names it. Only {@link Viewing#codecs} brings another.
   */
  public static final String MIME_TYPE = "video/avc";

  private static final int CELL_DEG = 360 / Grid.COLUMNS;

  private final VideoFormat format;
  private final int segment;
  private final int position;
  private final int level;
  private final ByteBuffer chunks;

  /** Empty until they are asked for. */
  private volatile List<ByteBuffer> codedFrames = List.of();

  /**
   * The part of the equirectangular sphere that a picture fills, exactly.
   *
   * @param leftDeg the yaw of its left edge, from -180
   * @param topDeg the pitch of its top edge, from 90 down
   * @param widthDeg 360 for the base layer, and 30 for a tile
   * @param heightDeg 180 for the base layer, and 30 for a tile
   */
  public record Area(int leftDeg, int topDeg, int widthDeg, int heightDeg) {}

  VideoClip(VideoFormat format, int segment, int position, int level, ByteBuffer chunks) {
    this.format = format;
    this.segment = segment;
    this.position = position;
    this.level = level;
    this.chunks = chunks;
  }

  /** 0 for the base layer, and 1 to 5 for a sharp tile. */
  public int level() {
    return level;
  }

  /** Where to draw it. */
  public Area area() {
    int leftDeg = position % Grid.COLUMNS * CELL_DEG - 180;
    int topDeg = 90 - position / Grid.COLUMNS * CELL_DEG;
    return isBase() ? new Area(-180, 90, 360, 180) : new Area(leftDeg, topDeg, CELL_DEG, CELL_DEG);
  }

  /** In pixels. */
  public int width() {
    return isBase() ? format.width(level) : format.tileSide(level);
  }

  /** In pixels, of all its {@link #eyes}. */
  public int height() {
    return eyes() * (isBase() ? width() / 2 : width());
  }

  /** If 2, the upper half fills the area for the left eye, and the lower half for the right. */
  public int eyes() {
    return format.eyes();
  }

  /**
   * H.264's access units in Annex B form, or AV1's temporal units, in the order of decoding, each
   * with the time at which it is shown. The first is a key frame that holds its own headers, so
   * start there even if its time has passed. A base layer may instead go on from the segment
   * before; see {@link VideoFormat#baseGops}.
   */
  public List<MediaSample> frames() {
    List<MediaSample> samples = new ArrayList<>();
    for (ByteBuffer frame : codedFrames()) {
      samples.add(new MediaSample(timeUs(frameAt(samples.size())), frame.asReadOnlyBuffer()));
    }
    return samples;
  }

  List<ByteBuffer> codedFrames() {
    List<ByteBuffer> frames = codedFrames;
    if (frames.isEmpty()) {
      frames = TileFrames.split(format, level, chunks);
      codedFrames = frames;
    }
    return frames;
  }

  private int frameAt(int chunk) {
    return isBase()
        ? format.baseGops().frame(segment, chunk)
        : FrameOrder.of(format, level).frameAt(chunk);
  }

  long timeUs(int frame) {
    return segment * Grid.SEGMENT_US + frame * Grid.SEGMENT_US / format.frameRate();
  }

  /** Stream 0 or 1 of the base layer, in which they follow the frames. */
  List<MediaSample> sound(int stream) {
    int first = format.frameRate() + stream * format.soundPackets();
    if (stream > 0 && !Chunks.goOnAfter(chunks, first)) {
      return List.of();
    }
    List<ByteBuffer> all = Chunks.split(chunks, first + format.soundPackets());
    return MediaSample.spread(segment, all.subList(first, all.size()));
  }

  int position() {
    return position;
  }

  private boolean isBase() {
    return level == Grid.BASE_LEVEL;
  }
}
