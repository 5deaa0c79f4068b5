package com.lumendome.sample;

import com.lumendome.media.Grid;
import com.lumendome.media.Lens;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;

/** Draws a level head's view into a film, in the place of a headset's GPU and screen. */
final class ViewFilm implements AutoCloseable {
  private static final int WIDTH = 572;
  private static final int HEIGHT = 480;
  private static final int CELL_DEG = 360 / Grid.COLUMNS;

  /** The direction of each pixel when the head faces the stage. */
  private final double[] yawsDeg = new double[WIDTH];

  private final double[][] pitchesDeg = new double[HEIGHT][WIDTH];
  private final byte[] planes = new byte[WIDTH * HEIGHT * 3 / 2];
  private final Process ffmpeg;

  ViewFilm(Path file, int frameRate) throws IOException {
    double pixel = Math.tan(Math.toRadians(Lens.STANDARD.heightDeg() / 2)) / (HEIGHT / 2.0);
    for (int x = 0; x < WIDTH; x++) {
      double right = (x + 0.5 - WIDTH / 2.0) * pixel;
      yawsDeg[x] = Math.toDegrees(Math.atan(right));
      for (int y = 0; y < HEIGHT; y++) {
        double up = (HEIGHT / 2.0 - y - 0.5) * pixel;
        pitchesDeg[y][x] = Math.toDegrees(Math.atan2(up, Math.hypot(1, right)));
      }
    }
    String options =
        "ffmpeg -v error -y -f rawvideo -s %sx%s -r %s -i - -colorspace bt709 -preset ultrafast -crf 12"
            .formatted(WIDTH, HEIGHT, frameRate);
    List<String> command = new ArrayList<>(List.of(options.split(" ")));
    command.add("file:" + file);
    ffmpeg = new ProcessBuilder(command).redirectError(Redirect.INHERIT).start();
  }

  /** Adds a frame, from the pictures of one instant. With no base picture, it repeats the last. */
  void add(Collection<DecodedPicture> pictures, double headYawDeg) throws IOException {
    pictures.stream()
        .filter(picture -> picture.clip().level() == Grid.BASE_LEVEL)
        .findAny()
        .ifPresent(base -> draw(byCell(base, pictures), headYawDeg));
    ffmpeg.getOutputStream().write(planes);
  }

  @Override
  public void close() throws IOException {
    ffmpeg.getOutputStream().close();
    if (ffmpeg.onExit().join().exitValue() != 0) {
      throw new IOException("ffmpeg could not write the film");
    }
  }

  private static DecodedPicture[] byCell(DecodedPicture base, Collection<DecodedPicture> pictures) {
    DecodedPicture[] cells = new DecodedPicture[Grid.TILES];
    Arrays.fill(cells, base);
    for (DecodedPicture picture : pictures) {
      if (picture.clip().level() > Grid.BASE_LEVEL) {
        cells[cell(picture.clip().area().leftDeg(), picture.clip().area().topDeg())] = picture;
      }
    }
    return cells;
  }

  private void draw(DecodedPicture[] cells, double headYawDeg) {
    int at = 0;
    for (int plane = 0; plane < 3; plane++) {
      int step = plane == 0 ? 1 : 2;
      for (int y = 0; y < HEIGHT; y += step) {
        for (int x = 0; x < WIDTH; x += step) {
          double yawDeg = headYawDeg + yawsDeg[x];
          yawDeg -= 360 * Math.floor((yawDeg + 180) / 360);
          double pitchDeg = pitchesDeg[y][x];
          planes[at++] = cells[cell(yawDeg, pitchDeg)].sample(plane, yawDeg, pitchDeg);
        }
      }
    }
  }

  private static int cell(double yawDeg, double pitchDeg) {
    int column = Math.min(Grid.COLUMNS - 1, (int) ((yawDeg + 180) / CELL_DEG));
    int row = (int) ((90 - pitchDeg) / CELL_DEG);
    return row * Grid.COLUMNS + column;
  }
}
