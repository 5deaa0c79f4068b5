package com.lumendome.packager.source;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;

/**
 * Turns HDR, BT.2020 and P3 colours into BT.709, as a table for ffmpeg's {@code lut3d} filter. Its
 * own tone mapping needs {@code zscale}, which many builds lack. The curves are those of ITU-R
 * BT.2100, and BT.2020's matrix is BT.2087's inverse. {@link StrictMath} makes the table the same
 * everywhere.
 */
record ToneMap(Curve curve, double[][] toBt709) {
  enum Curve {
    PQ,
    HLG,
    SDR
  }

  static final String FILE = "tones.cube";

  private static final int POINTS = 65;

  /** BT.2408's diffuse white, which becomes the white of SDR, and the usual mastering peak. */
  private static final double WHITE_NITS = 203;

  private static final double PEAK_NITS = 1_000;

  /**
   * Light below this part of white is kept as it is. The rest of the range holds the highlights.
   */
  private static final double KNEE = 0.5;

  private static final double DISPLAY_GAMMA = 2.4;

  private static final double[][] BT709 = {{1, 0, 0}, {0, 1, 0}, {0, 0, 1}};

  private static final double[][] BT2020 = {
    {1.6605, -0.5876, -0.0728}, {-0.1246, 1.1329, -0.0083}, {-0.0182, -0.1006, 1.1187}
  };

  private static final double[][] DISPLAY_P3 = {
    {1.2249, -0.2249, 0}, {-0.0421, 1.0421, 0}, {-0.0196, -0.0786, 1.0982}
  };

  /** The cinema's white becomes that of BT.709, by Bradford's method. */
  private static final double[][] CINEMA_P3 = {
    {1.1575, -0.1550, -0.0025}, {-0.0415, 1.0456, -0.0041}, {-0.0180, -0.0786, 1.0966}
  };

  private static final Map<String, double[][]> WIDE =
      Map.of("bt2020", BT2020, "smpte432", DISPLAY_P3, "smpte431", CINEMA_P3);

  /** Takes ffprobe's names. Empty if the picture needs no mapping. */
  static Optional<ToneMap> of(String transfer, String primaries) {
    double[][] ofHdr = primaries.equals("bt709") ? BT709 : WIDE.getOrDefault(primaries, BT2020);
    return switch (transfer) {
      case "smpte2084" -> Optional.of(new ToneMap(Curve.PQ, ofHdr));
      case "arib-std-b67" -> Optional.of(new ToneMap(Curve.HLG, ofHdr));
      default -> Optional.ofNullable(WIDE.get(primaries)).map(wide -> new ToneMap(Curve.SDR, wide));
    };
  }

  /** Writes the table, in which red changes fastest. */
  void write(Path folder) throws IOException {
    StringBuilder table = new StringBuilder("LUT_3D_SIZE " + POINTS + "\n");
    double last = POINTS - 1;
    for (int i = 0; i < POINTS * POINTS * POINTS; i++) {
      int red = i % POINTS;
      int green = i / POINTS % POINTS;
      int blue = i / POINTS / POINTS;
      double[] rgb = map(red / last, green / last, blue / last);
      table
          .append((float) rgb[0])
          .append(' ')
          .append((float) rgb[1])
          .append(' ')
          .append((float) rgb[2])
          .append('\n');
    }
    Files.writeString(folder.resolve(FILE), table);
  }

  /** From the source's signal to BT.709's, each from 0 to 1. */
  double[] map(double red, double green, double blue) {
    double[] wide = {light(red), light(green), light(blue)};
    double gain = 1;
    if (curve == Curve.HLG) {
      double luminance = 0.2627 * wide[0] + 0.6780 * wide[1] + 0.0593 * wide[2];
      gain = PEAK_NITS / WHITE_NITS * StrictMath.pow(luminance, 0.2);
    }
    double[] rgb = new double[3];
    for (int i = 0; i < 3; i++) {
      double[] row = toBt709[i];
      rgb[i] = Math.max(0, gain * (row[0] * wide[0] + row[1] * wide[1] + row[2] * wide[2]));
    }
    // All three are dimmed alike, which keeps the hue of a stage light.
    double brightest = Math.max(rgb[0], Math.max(rgb[1], rgb[2]));
    double dimming = curve == Curve.SDR || brightest <= KNEE ? 1 : shoulder(brightest) / brightest;
    for (int i = 0; i < 3; i++) {
      rgb[i] = StrictMath.pow(Math.min(1, rgb[i] * dimming), 1 / DISPLAY_GAMMA);
    }
    return rgb;
  }

  /** Leaves the knee with a slope of 1, and nears white without reaching it. */
  private static double shoulder(double light) {
    double over = (light - KNEE) / (1 - KNEE);
    return KNEE + (1 - KNEE) * over / (1 + over);
  }

  /** Linear light, where white is 1; for HLG, the scene's light, where its peak is 1. */
  private double light(double signal) {
    return switch (curve) {
      case PQ -> {
        double root = StrictMath.pow(signal, 1 / 78.84375);
        double ratio = Math.max(0, root - 0.8359375) / (18.8515625 - 18.6875 * root);
        yield 10_000 / WHITE_NITS * StrictMath.pow(ratio, 1 / 0.1593017578125);
      }
      case HLG ->
          signal <= 0.5
              ? signal * signal / 3
              : (StrictMath.exp((signal - 0.55991073) / 0.17883277) + 0.28466892) / 12;
      case SDR -> StrictMath.pow(signal, DISPLAY_GAMMA);
    };
  }
}
