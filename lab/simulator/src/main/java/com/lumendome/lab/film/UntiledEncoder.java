package com.lumendome.lab.film;

import com.lumendome.media.VideoCodec;
import com.lumendome.packager.encode.UntiledCoding;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Encodes a film as a service without tiles would: one stream of the whole sphere, with B frames
 * and long GOPs. Each encoding is cached. See journal/untiled-rival.md for its settings.
 */
public final class UntiledEncoder {

  private static final String STREAM = "stream";

  /** Only these rate factors are tried, so that other links and heads find them in the cache. */
  private static final int CRF_STEP = 2;

  private final Master master;
  private final Consumer<String> steps;
  private final Codec codec;

  /** Where the last search ended, which is near where the next one will. */
  private int crf;

  /**
   * A stream at a wanted rate.
   *
   * @param crf the encoder's own rate factor
   * @param bytesPerSecond below the wanted rate only if the finest encoding is
   * @param file the bare stream that is nearest, to look at
   */
  public record Encoding(
      int width, double crf, double bytesPerSecond, CellScores scores, Path file) {}

  /**
   * @param crfsToHalve how many rate factors about halve the size
   */
  private record Codec(int usualCrf, int maxCrf, int crfsToHalve) {
    static Codec of(VideoCodec codec) {
      return switch (codec) {
        case H264 -> new Codec(28, 50, 6);
        case AV1 -> new Codec(40, 62, 14);
      };
    }
  }

  UntiledEncoder(Master master, Consumer<String> steps) {
    this.master = master;
    this.steps = steps;
    codec = Codec.of(master.format().codec());
    crf = codec.usualCrf;
  }

  /**
   * Interpolates between the two encodings on either side of the rate, which no encoder's own rate
   * control hits as closely in a short film. Empty if even the coarsest is too large.
   */
  public Optional<Encoding> at(int width, double bytesPerSecond) throws IOException {
    NavigableMap<Integer, Double> over = new TreeMap<>();
    NavigableMap<Integer, Double> under = new TreeMap<>();
    int finest = CRF_STEP;
    int coarsest = codec.maxCrf;
    while (finest <= coarsest) {
      double rate = (double) Files.size(encode(width, crf)) / master.seconds();
      if (rate > bytesPerSecond) {
        over.put(crf, rate);
        finest = crf + CRF_STEP;
      } else {
        under.put(crf, rate);
        coarsest = crf - CRF_STEP;
      }
      double guess = crf + codec.crfsToHalve * Math.log(rate / bytesPerSecond) / Math.log(2);
      if (finest <= coarsest) {
        crf = Math.clamp(CRF_STEP * Math.round(guess / CRF_STEP), finest, coarsest);
      }
    }
    if (under.isEmpty()) {
      return Optional.empty();
    }
    Encoding fitting = measured(width, under.firstEntry());
    if (over.isEmpty()) {
      return Optional.of(fitting);
    }
    Encoding finer = measured(width, over.lastEntry());
    double part =
        Math.log(bytesPerSecond / fitting.bytesPerSecond)
            / Math.log(finer.bytesPerSecond / fitting.bytesPerSecond);
    return Optional.of(
        new Encoding(
            width,
            fitting.crf - part * CRF_STEP,
            bytesPerSecond,
            fitting.scores.towards(finer.scores, part),
            part < 0.5 ? fitting.file : finer.file));
  }

  private Encoding measured(int width, Map.Entry<Integer, Double> rateAtCrf) throws IOException {
    Path stream = encode(width, rateAtCrf.getKey());
    Path entry =
        master.cached(
            "scores of " + options(width, rateAtCrf.getKey()),
            work -> {
              Files.createSymbolicLink(work.resolve(STREAM), stream);
              master.measure(work, List.of(STREAM), "bicubic").write(work.resolve("scores.csv"));
            });
    return new Encoding(
        width,
        rateAtCrf.getKey(),
        rateAtCrf.getValue(),
        CellScores.read(entry.resolve("scores.csv")),
        stream);
  }

  private Path encode(int width, int atCrf) throws IOException {
    String options = options(width, atCrf);
    return master
        .cached(
            options,
            work -> {
              steps.accept("Encoding the untiled stream, " + width + " wide, at CRF " + atCrf);
              master.frames().open(work).options("%s", options).run(work);
            })
        .resolve(STREAM);
  }

  private String options(int width, int atCrf) {
    return "-filter_complex %s,%s[small] -map [small] %s -f %s %s"
        .formatted(
            master.frames().filters(master.seconds()),
            UntiledCoding.scale(width),
            UntiledCoding.options(master.format().codec(), atCrf, master.format().frameRate()),
            master.bareFormat(),
            STREAM);
  }
}
