package com.lumendome.system.video;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.stream.IntStream;

/**
 * A film in which each pixel says where and when it is, and whose sound rises steadily in pitch. It
 * has slanting waves, a tint that goes round the sphere, and a grain that only sharp tiles can
 * afford.
 */
public final class PatternFilm {
  static final int WIDTH = 768;
  static final int HEIGHT = WIDTH / 2;
  public static final int FRAME_RATE = 20;
  static final int SECONDS = 16;
  static final int FRAMES = FRAME_RATE * SECONDS;

  private static final int FIRST_HZ = 400;
  private static final int HZ_PER_S = 100;

  /** A sine wave. The grain makes any rounding of it harmless. */
  private static final double[] WAVE =
      IntStream.range(0, WIDTH).mapToDouble(x -> Math.sin(2 * Math.PI * x / WIDTH)).toArray();

  private PatternFilm() {}

  /** The tone is on the left only. */
  public static void write(Path file) throws IOException, InterruptedException {
    String command =
        ("ffmpeg -v error -f rawvideo -pix_fmt rgb24 -s %dx%d -r %d -i -"
                + " -f lavfi -i aevalsrc=sin(2*PI*(%d+%d*t/2)*t)/2|0:d=%d:s=48000"
                + " -vf scale=out_color_matrix=bt709 -pix_fmt yuv420p -colorspace bt709"
                + " -c:v libx264 -qp 0 -preset ultrafast -c:a pcm_s16le %s")
            .formatted(WIDTH, HEIGHT, FRAME_RATE, FIRST_HZ, HZ_PER_S, SECONDS, file.getFileName());
    Process ffmpeg =
        new ProcessBuilder(command.split(" "))
            .directory(file.getParent().toFile())
            .redirectError(Redirect.INHERIT)
            .start();
    try (OutputStream in = ffmpeg.getOutputStream()) {
      byte[] rgb = new byte[3 * WIDTH * HEIGHT];
      for (int frame = 0; frame < FRAMES; frame++) {
        for (int i = 0; i < rgb.length; i++) {
          rgb[i] = (byte) pixel(frame, i / 3 % WIDTH, i / 3 / WIDTH, i % 3);
        }
        in.write(rgb);
      }
    }
    assertThat(ffmpeg.waitFor()).isZero();
  }

  /** When the tone has this pitch. */
  static double secondsAt(double hertz) {
    return (hertz - FIRST_HZ) / HZ_PER_S;
  }

  /** Red, green or blue at any place, which is measured in pixels from the top left corner. */
  static double color(int frame, double x, double y, int channel) {
    int left = (int) Math.floor(x - 0.5);
    int top = (int) Math.floor(y - 0.5);
    double sum = 0;
    for (int row = top; row <= top + 1; row++) {
      for (int column = left; column <= left + 1; column++) {
        double weight = (1 - Math.abs(x - 0.5 - column)) * (1 - Math.abs(y - 0.5 - row));
        sum +=
            weight
                * pixel(
                    frame, Math.floorMod(column, WIDTH), Math.clamp(row, 0, HEIGHT - 1), channel);
      }
    }
    return sum;
  }

  private static int pixel(int frame, int x, int y, int channel) {
    double waves = 40 * WAVE[(13 * x + 9 * y + 293 * frame) % WIDTH];
    double tint = 35 * WAVE[(x + y + WIDTH * frame / FRAMES + WIDTH * channel / 3) % WIDTH];
    // Each grain is 2 pixels wide, and those at a tile's edge lie across it.
    long hash =
        (((x + 1) % WIDTH / 2 * 1_000L + (y + 1) / 2) * 1_000 + frame) * 0x9E3779B97F4A7C15L;
    double grain = 20.0 * ((hash ^ hash >>> 29) * 0xBF58476D1CE4E5B9L) / Long.MAX_VALUE;
    return (int) Math.round(128 + (waves + tint + grain) * WAVE[y]); // A pole is one point.
  }
}
