package com.lumendome.packager.encode;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Grid;
import com.lumendome.media.VideoFormat;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;

/** The settings for H.264, which docs/reference/video.md promises to players. */
final class X264 implements ClipEncoder {
  /**
   * For sharp tiles, which are most of the work. They take turns in one stream, and so have one
   * reference and no weights. See journal/av1.md for what a slower preset would gain.
   */
  private static final String FAST =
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
    return "-maxrate %1$s -bufsize %1$s ".formatted(8 * rendition.maxTileBytes())
        + output(FAST, rendition.crf(), frameRate, file);
  }

  @Override
  public String baseOutput(double crf, int frameRate, String file) {
    return output(THOROUGH, crf, frameRate, file);
  }

  @Override
  public String input(String file) {
    return "-threads 1 -f h264 -i " + file;
  }

  @Override
  public List<List<ByteBuffer>> split(byte[] stream, int clips, int frames) throws IOException {
    return AccessUnits.split(stream, clips, frames);
  }

  private static String output(String effort, double crf, int frameRate, String file) {
    return String.format(
        Locale.ROOT,
        "-c:v libx264 %s -tune psnr -crf %.1f -threads 1 -x264-params"
            + " keyint=%3$d:min-keyint=%3$d:fps=%3$d:force-cfr=1:scenecut=0:bframes=0:stitchable=1:cpu-independent=1"
            + ":colorprim=bt709:transfer=bt709:colormatrix=bt709"
            + " -fps_mode passthrough -f h264 %4$s",
        effort,
        crf,
        frameRate,
        file);
  }
}
