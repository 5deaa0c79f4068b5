package com.lumendome.packager.encode;

import com.lumendome.media.Chunks;
import com.lumendome.media.Grid;
import com.lumendome.packager.ffmpeg.Ffmpeg;
import com.lumendome.packager.source.RawSecond;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;

/**
 * Chooses the width, quality and GOP of a base layer in H.264, from sampled seconds that are each
 * encoded alone. See journal/base-gops.md.
 */
final class BaseCalibration {
  /**
   * What differs between editions.
   *
   * @param usualBytes of a second of picture, unless the publisher gives a rate. Fewer leave more
   *     for sharp tiles, and lower the worst frames on slow decoders
   * @param lone whether those are of a second that stands alone, and not of the chosen GOP's mean
   * @param joinBytes the most for a GOP with its sound, since a viewer who joins in its last second
   *     waits for all of it, and for the next key segment
   * @param hardestPart how much of the hardest sample's GOP must fit in those. What does not is
   *     encoded more coarsely
   * @param worstCrf past this, the next smaller picture is nearer the source for the same bytes
   */
  private record Rules(
      int usualBytes,
      boolean lone,
      int joinBytes,
      double hardestPart,
      double worstCrf,
      List<Integer> smallerWidths) {}

  /** The slowest link that is promised play carries two such GOPs within a start's two seconds. */
  private static final Rules CURRENT =
      new Rules(18_750, false, 170_000, 0.5, 45, List.of(1_344, 960, 768));

  private static final Rules FIRST_OF_07 =
      new Rules(60_000, true, 300_000, 1.1, 44, List.of(1_344, 960));

  private static final List<Integer> LONGER_GOPS_S = List.of(2, VideoEncoding.LONGEST_GOP_S);

  /** A GOP is doubled only if that leaves at most this part of the bytes, since it slows joins. */
  private static final double WORTH_DOUBLING = 0.9;

  /** Room for the hard passages of a film whose chosen rate passes a join's bytes anyway. */
  private static final double MOST_OVER_MEAN = 1.3;

  /** The logarithm of the size is close to linear around these. */
  private static final List<Integer> TRIAL_CRFS = List.of(33, 43);

  private final LadderCalibration ladder;
  private final Rules rules;
  private final List<Integer> widths;

  /** Each has a cost for each width and trial. */
  private final Queue<List<Cost>> samples = new ConcurrentLinkedQueue<>();

  /** In bytes: of a second's key frame, and of a second without one. */
  private record Cost(double key, double rest) {
    double ofGop(int seconds) {
      return key + seconds * rest;
    }
  }

  BaseCalibration(LadderCalibration ladder) {
    this.ladder = ladder;
    rules = ladder.edition() == Edition.CURRENT ? CURRENT : FIRST_OF_07;
    int widest = ladder.widths().getFirst();
    widths =
        IntStream.concat(
                IntStream.of(widest),
                rules.smallerWidths.stream().mapToInt(it -> it).filter(it -> it < widest))
            .boxed()
            .toList();
  }

  /** On one core. Any thread may call it. */
  BaseCalibration sample(RawSecond second) throws IOException {
    List<Cost> costs = new ArrayList<>();
    int frameRate = second.frameRate();
    for (BasePicture picture : BasePicture.scale(second, widths, ladder.edition())) {
      Ffmpeg.Command trials = Ffmpeg.ffmpeg().options(picture.input(picture.file()));
      TRIAL_CRFS.forEach(crf -> trials.options(GopBase.output(crf, frameRate, "base-" + crf)));
      trials.run(picture.folder());
      for (int crf : TRIAL_CRFS) {
        byte[] stream = Files.readAllBytes(picture.folder().resolve("base-" + crf));
        List<ByteBuffer> frames = AccessUnits.split(stream, 1, frameRate).getFirst();
        int key = frames.getFirst().remaining();
        costs.add(new Cost(key, Chunks.join(frames).length - key));
      }
    }
    samples.add(costs);
    return this;
  }

  /** {@code soundBytes} are of one second. */
  GopBase choose(int soundBytes) {
    GopBase chosen = with(1, soundBytes);
    for (int seconds : LONGER_GOPS_S) {
      GopBase longer = with(seconds, soundBytes);
      double hardest =
          samples.stream()
              .mapToDouble(it -> cost(it, longer.width(), longer.crf()).ofGop(seconds))
              .max()
              .orElseThrow();
      double halves = 2 * meanGopBytes(longer.width(), longer.crf(), seconds / 2);
      double mean = meanGopBytes(longer.width(), longer.crf(), seconds);
      if (Math.max(mean, rules.hardestPart * hardest) + seconds * soundBytes > rules.joinBytes
          || mean > WORTH_DOUBLING * halves) {
        break;
      }
      chosen = longer;
    }
    return chosen;
  }

  private GopBase with(int gopSeconds, int soundBytes) {
    int width =
        widths.stream()
            .filter(it -> crf(it, gopSeconds) <= rules.worstCrf)
            .findFirst()
            .orElse(widths.getLast());
    double crf = crf(width, gopSeconds);
    int mostBytes = Math.min(rules.joinBytes, gopSeconds * Grid.sphereBytes(Grid.BASE_LEVEL));
    // A publisher's rate, or much sound, must still leave the picture its room.
    double pictureBytes =
        ladder.rates().baseKbps().isPresent()
            ? MOST_OVER_MEAN * meanGopBytes(width, crf, gopSeconds)
            : mostBytes / 2.0;
    return new GopBase(
        width, gopSeconds, crf, Math.max(mostBytes, (int) pictureBytes + gopSeconds * soundBytes));
  }

  private double crf(int width, int gopSeconds) {
    OptionalInt kbps = ladder.rates().baseKbps();
    int seconds = kbps.isEmpty() && rules.lone ? 1 : gopSeconds;
    int bytes = kbps.isPresent() ? FilmRates.bytes(kbps.getAsInt()) : rules.usualBytes;
    double crf = BaseEncoder.MIN_CRF;
    while (crf < GopBase.MAX_CRF
        && meanGopBytes(width, crf, seconds) > seconds * bytes * ladder.cover().shape / 2.0) {
      crf += 0.25;
    }
    return crf;
  }

  /** Summed as whole numbers, so that the order in which the samples ended does not matter. */
  private double meanGopBytes(int width, double crf, int seconds) {
    return samples.stream()
        .mapToLong(it -> (long) cost(it, width, crf).ofGop(seconds))
        .average()
        .orElseThrow();
  }

  private Cost cost(List<Cost> sample, int width, double crf) {
    Cost finer = sample.get(2 * widths.indexOf(width));
    Cost coarser = sample.get(2 * widths.indexOf(width) + 1);
    double along = (crf - TRIAL_CRFS.getFirst()) / (TRIAL_CRFS.getLast() - TRIAL_CRFS.getFirst());
    return new Cost(
        finer.key * StrictMath.pow(coarser.key / finer.key, along),
        finer.rest * StrictMath.pow(coarser.rest / finer.rest, along));
  }
}
