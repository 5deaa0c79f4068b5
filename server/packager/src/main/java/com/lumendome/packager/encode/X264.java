package com.lumendome.packager.encode;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Chunks;
import com.lumendome.media.Grid;
import com.lumendome.media.VideoFormat;
import com.lumendome.media.frames.FrameOrder;
import com.lumendome.media.frames.H264Frame;
import com.lumendome.media.frames.TileFrames;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;

/** The settings for H.264, which docs/reference/video.md promises to players. */
record X264(Edition edition) implements ClipEncoder {
  /** Longer groups, and groups of lengths that x264 chooses, need more bytes. */
  private static final int GROUP = 4;

  /**
   * For sharp tiles, which are most of the work. They take turns in one stream, and so have one
   * reference on each side, no weights, and motion that is not predicted from another picture's.
   * See journal/b-frames-in-turns.md.
   */
  private static final String TILES =
      "-preset medium -refs 1 -weightp 0 -weightb 0 -direct-pred spatial -b_strategy 0"
          + " -b-pyramid normal -aq-mode 1 -aq-strength 0.3 -i_qfactor 0.833 -motion-est dia"
          + " -cmp sad";

  /** Of a thorough tile's frames that no other refers to. {@link #zones} has the rest. */
  private static final String THOROUGH_TILES = TILES + " -subq 2 -trellis 1";

  private static final String EVENLY_THOROUGH_TILES = TILES + " -subq 8 -trellis 2";

  private static final String QUICK_TILES = TILES + " -subq 1 -trellis 0 -partitions i8x8,i4x4";

  private static final String EARLIER_TILES =
      "-preset superfast -trellis 1 -subq 4 -partitions p8x8,i8x8,i4x4 -refs 1 -weightp 0";

  private static final String THOROUGH = "-preset faster";

  @Override
  public void requireFit(String ffmpegVersion, int frameRate) {
    if (!ffmpegVersion.contains("--enable-libx264")) {
      throw new BadInputException("publishing it needs an ffmpeg that was built with libx264");
    }
  }

  @Override
  public int leastWidth() {
    return VideoFormat.WIDTH_STEP;
  }

  @Override
  public int baseBytes() {
    return Grid.sphereBytes(Grid.BASE_LEVEL);
  }

  @Override
  public double maxCrf() {
    return 51;
  }

  @Override
  public String tileOutput(Rendition rendition, int frameRate, String file) {
    String effort =
        switch (edition) {
          case RELEASE_06 -> EARLIER_TILES;
          case FIRST_OF_07 -> rendition.thorough() ? EVENLY_THOROUGH_TILES : QUICK_TILES;
          case CURRENT -> rendition.thorough() ? THOROUGH_TILES : QUICK_TILES;
        };
    String zones = edition == Edition.CURRENT && rendition.thorough() ? zones(frameRate) : "";
    return "-maxrate %1$s -bufsize %1$s ".formatted(8 * rendition.maxTileBytes())
        + output(effort, group(), zones, rendition.crf(), frameRate, file);
  }

  /**
   * More effort for the frames of a row's tiles that others refer to, and most for the key frames,
   * which are one in thirty and take half of the bytes.
   */
  private static String zones(int frameRate) {
    FrameOrder order = new FrameOrder(frameRate, GROUP);
    StringJoiner zones = new StringJoiner("/", ":zones=", "");
    for (int clip = 0; clip < Grid.COLUMNS; clip++) {
      for (int index = 0; index < frameRate; index++) {
        if (order.opensGroup(index) || order.lastServed(index) > order.frameAt(index)) {
          int frame = clip * frameRate + order.frameAt(index);
          zones.add("%1$s,%1$s,b=1,subme=%2$s,trellis=2".formatted(frame, index == 0 ? 10 : 8));
        }
      }
    }
    return zones.toString();
  }

  @Override
  public int group() {
    return edition == Edition.RELEASE_06 ? 1 : GROUP;
  }

  @Override
  public String baseOutput(double crf, int frameRate, String file) {
    return output(THOROUGH, 1, "", crf, frameRate, file);
  }

  @Override
  public String input(String file) {
    return "-threads 1 -f h264 -i " + file;
  }

  @Override
  public List<List<ByteBuffer>> split(byte[] stream, int clips, int frames) throws IOException {
    return AccessUnits.split(stream, clips, frames);
  }

  /** Players take the frames' order on trust, and another x264 might choose another. */
  @Override
  public byte[] tile(List<ByteBuffer> frames) {
    if (group() == 1) {
      return Chunks.join(frames);
    }
    FrameOrder order = new FrameOrder(frames.size(), GROUP);
    H264Frame last = H264Frame.read(frames.getFirst(), null);
    for (int index = 1; index < frames.size(); index++) {
      H264Frame frame = H264Frame.read(frames.get(index), last.setup());
      if (frame.isB() == order.opensGroup(index)
          || frame.framesAfter(last) != order.frameAt(index) - order.frameAt(index - 1)) {
        throw new BadInputException(
            "this ffmpeg's x264 puts B frames in an unknown order; use a newer one");
      }
      last = frame;
    }
    return TileFrames.join(frames);
  }

  private static String output(
      String effort, int group, String more, double crf, int frameRate, String file) {
    return String.format(
        Locale.ROOT,
        "-c:v libx264 %s -tune psnr -crf %.1f -threads 1 -x264-params"
            + " keyint=%3$d:min-keyint=%3$d:fps=%3$d:force-cfr=1:scenecut=0:bframes=%5$d:stitchable=1:cpu-independent=1"
            + ":colorprim=bt709:transfer=bt709:colormatrix=bt709%6$s"
            + " -fps_mode passthrough -f h264 %4$s",
        effort,
        crf,
        frameRate,
        file,
        group - 1,
        more);
  }
}
