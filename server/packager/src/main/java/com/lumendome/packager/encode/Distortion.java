package com.lumendome.packager.encode;

import com.lumendome.media.Grid;
import com.lumendome.packager.source.RawSecond;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import java.util.regex.Pattern;

/** Has ffmpeg's {@code psnr} filter compare decoded tiles with their source. */
public final class Distortion {
  /** A flat tile can be exact, and no eye tells that from this. */
  public static final double MAX_PSNR_DB = 60;

  /** The log's mean squared errors have only two decimals, which is too few at the top level. */
  private static final Pattern LUMA_PSNR =
      Pattern.compile("psnr_y:(?:inf|([0-9]{1,3}\\.[0-9]{1,9}))");

  private Distortion() {}

  /**
   * Filters that prepare either side. The same colour tags on both keep a newer ffmpeg from
   * converting one of them.
   */
  public static String prepare(int frameRate) {
    return RawSecond.RENUMBER.formatted(frameRate) + ",setparams=range=tv:colorspace=bt709";
  }

  /** Each tile's luma PSNR, from a log with a line for each of its frames. */
  public static double[] psnrsDb(String log, int tiles, int frames, IntUnaryOperator tileOfLine)
      throws IOException {
    double[] errors =
        LUMA_PSNR
            .matcher(log)
            .results()
            .mapToDouble(m -> m.group(1) == null ? 0 : Grid.mse(Double.parseDouble(m.group(1))))
            .toArray();
    return psnrsDb(errors, tiles, frames, tileOfLine);
  }

  /** The same, from each frame's mean squared error. */
  static double[] psnrsDb(double[] errors, int tiles, int frames, IntUnaryOperator tileOfLine)
      throws IOException {
    if (errors.length != tiles * frames) {
      throw new IOException("ffmpeg measured " + errors.length + " frames of " + tiles * frames);
    }
    double[] mses = new double[tiles];
    for (int line = 0; line < errors.length; line++) {
      mses[tileOfLine.applyAsInt(line)] += errors[line] / frames;
    }
    return Arrays.stream(mses).map(mse -> Math.clamp(Grid.psnrDb(mse), 0, MAX_PSNR_DB)).toArray();
  }
}
