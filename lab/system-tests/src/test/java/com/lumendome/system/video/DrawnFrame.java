package com.lumendome.system.video;

import static com.lumendome.system.video.PatternFilm.HEIGHT;
import static com.lumendome.system.video.PatternFilm.WIDTH;

import com.lumendome.media.Grid;
import com.lumendome.media.Lens;
import com.lumendome.media.Pose;
import java.util.Base64;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * What the page drew of a {@link PatternFilm}, compared with the source. Errors are in levels of
 * 255.
 *
 * @param number the source's frame that is most like it
 * @param worstTileError the mean error in the tile that has the most
 * @param worstEdgeExcess how much more than the rest of its tile a tile's rim has, at most
 * @param playheadS where the player was as it drew
 * @param soundS what was being heard as it drew, or NaN in silence
 */
public record DrawnFrame(
    int number, double worstTileError, double worstEdgeExcess, double playheadS, double soundS) {
  private static final int TILE_SIDE = WIDTH / Grid.COLUMNS;

  /** Fewer pixels than this give no steady mean. */
  private static final int LEAST_PIXELS = 40;

  /** One pixel of the screen, and its place in the source. */
  private record Pixel(double x, double y, int[] rgb) {
    double error(int frame) {
      return IntStream.range(0, 3)
              .mapToDouble(
                  channel -> Math.abs(rgb[channel] - PatternFilm.color(frame, x, y, channel)))
              .sum()
          / 3;
    }

    int tile() {
      return ((int) y / TILE_SIDE) * Grid.COLUMNS + ((int) x / TILE_SIDE);
    }

    /** Within half a source pixel of the tile's edge, where sampling could stray. */
    boolean isOnRim() {
      return (x + 0.5) % TILE_SIDE < 1 || (y + 0.5) % TILE_SIDE < 1;
    }
  }

  /** {@code drawn} comes from the probe in {@code drawn-frames.js}. */
  public static DrawnFrame of(JsonNode drawn, Pose gaze, Lens lens) {
    List<Pixel> pixels = pixels(drawn, gaze, lens);
    List<Pixel> few =
        IntStream.range(0, 97).mapToObj(i -> pixels.get(i * pixels.size() / 97)).toList();
    int number =
        IntStream.range(0, PatternFilm.FRAMES)
            .boxed()
            .min(
                Comparator.comparingDouble(
                    frame -> few.stream().mapToDouble(p -> p.error(frame)).sum()))
            .orElseThrow();
    Map<Integer, Double> tiles = meanErrors(pixels, number);
    Map<Integer, Double> rims = meanErrors(pixels.stream().filter(Pixel::isOnRim).toList(), number);
    return new DrawnFrame(
        number,
        most(tiles, tiles::get),
        most(rims, tile -> rims.get(tile) - tiles.get(tile)),
        drawn.get("playheadS").asDouble(),
        drawn.has("hertz")
            ? PatternFilm.secondsAt(drawn.get("hertz").asDouble()) + drawn.get("agoS").asDouble()
            : Double.NaN);
  }

  /** How far the sound is ahead of the middle of this frame's time on screen. */
  public double soundLeadS() {
    return soundS - (number + 0.5) / PatternFilm.FRAME_RATE;
  }

  private static double most(Map<Integer, Double> byTile, Function<Integer, Double> measure) {
    return byTile.keySet().stream().map(measure).max(Double::compare).orElseThrow();
  }

  private static Map<Integer, Double> meanErrors(List<Pixel> pixels, int frame) {
    Map<Integer, DoubleSummaryStatistics> byTile =
        pixels.stream()
            .collect(
                Collectors.groupingBy(
                    Pixel::tile, Collectors.summarizingDouble(pixel -> pixel.error(frame))));
    return byTile.entrySet().stream()
        .filter(tile -> tile.getValue().getCount() >= LEAST_PIXELS)
        .collect(Collectors.toMap(Map.Entry::getKey, tile -> tile.getValue().getAverage()));
  }

  /** Rows are from the bottom up. A ray is rolled, then pitched, then yawed. */
  private static List<Pixel> pixels(JsonNode drawn, Pose gaze, Lens lens) {
    int width = drawn.get("width").asInt();
    int height = drawn.get("height").asInt();
    byte[] rgba = Base64.getDecoder().decode(drawn.get("pixels").asString());
    double roll = Math.toRadians(lens.rollDeg());
    double pitch = Math.toRadians(gaze.pitchDeg());
    return IntStream.range(0, width * height)
        .mapToObj(
            i -> {
              double across = ((2 * (i % width) + 1.0) / width - 1) * reach(lens.widthDeg());
              int row = i / width;
              double above = ((2 * row + 1.0) / height - 1) * reach(lens.heightDeg());
              double right = across * Math.cos(roll) + above * Math.sin(roll);
              double level = above * Math.cos(roll) - across * Math.sin(roll);
              double up = level * Math.cos(pitch) + Math.sin(pitch);
              double ahead = Math.cos(pitch) - level * Math.sin(pitch);
              double yawDeg =
                  Pose.wrapDeg(gaze.yawDeg() + Math.toDegrees(Math.atan2(right, ahead)));
              return new Pixel(
                  (yawDeg / 360 + 0.5) * WIDTH,
                  (0.5 - Math.atan2(up, Math.hypot(right, ahead)) / Math.PI) * HEIGHT,
                  IntStream.range(0, 3).map(channel -> rgba[4 * i + channel] & 0xff).toArray());
            })
        .toList();
  }

  private static double reach(double spanDeg) {
    return Math.tan(Math.toRadians(spanDeg / 2));
  }
}
