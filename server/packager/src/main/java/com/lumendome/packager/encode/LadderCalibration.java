package com.lumendome.packager.encode;

import static com.lumendome.media.Grid.TOP_LEVEL;
import static com.lumendome.media.VideoFormat.WIDTH_STEP;

import com.lumendome.media.Grid;
import com.lumendome.media.SegmentIndex;
import com.lumendome.media.VideoFormat;
import com.lumendome.packager.source.SphereCover;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Chooses how a show's levels are encoded. Each sharp level keeps one quality through the show: the
 * one at which samples of the show cost what that level of a synthetic show does, unless less will
 * already look as good as the level needs to.
 *
 * @param widths of the sphere at each level
 * @param cover half a sphere gets half the bytes
 * @param earlier whether to give the bytes of a release before 0.7.0, which alone mend its shows
 */
public record LadderCalibration(
    List<Integer> widths, SphereCover cover, FilmRates rates, boolean earlier) {
  private static final int MAX_BASE_WIDTH = 1_920;

  /** Two eyes of this width have about the pixels of one of that. */
  private static final int MAX_STEREO_BASE_WIDTH = 1_344;

  /** From this width on, levels 1 and 2 have too few bits for all the pixels, and take half. */
  private static final int HALVING_WIDTH = 5_760;

  private static final int LAST_HALVED_LEVEL = 2;

  /** By level. The last is as good as its source to the eye. */
  private static final double[] MIN_CRFS = {BaseEncoder.MIN_CRF, 26, 23, 20, 17, 14};

  /** The logarithm of the size is close to linear between these. */
  private static final double[] TRIAL_CRFS = {15, 27, 39};

  /** Over a level's mean tile. It binds only on confetti or noise, which could pass any limit. */
  private static final int MAX_TILE_RATIO = 8;

  private static final int SECONDS_A_SAMPLE = 15;
  private static final int MAX_SAMPLES = 24;

  /** {@code detail} is the source's width, which is rounded up so that none is lost. */
  public static LadderCalibration forSource(
      int detail, int eyes, SphereCover cover, FilmRates rates, boolean earlier) {
    // The margin keeps 3841 pixels from becoming 4032.
    int top = roundUp(Math.clamp(detail - detail / 100, 1, VideoFormat.MAX_WIDTH));
    return new LadderCalibration(
        IntStream.rangeClosed(0, TOP_LEVEL)
            .mapToObj(
                level ->
                    level == Grid.BASE_LEVEL
                        ? Math.min(top, eyes == 1 ? MAX_BASE_WIDTH : MAX_STEREO_BASE_WIDTH)
                        : top >= HALVING_WIDTH && level <= LAST_HALVED_LEVEL
                            ? roundUp(top / 2)
                            : top)
            .toList(),
        cover,
        rates,
        earlier);
  }

  /** The seconds to try, evenly spread. */
  static List<Integer> samples(int seconds) {
    int count = Math.clamp(seconds / SECONDS_A_SAMPLE, Math.min(seconds, 3), MAX_SAMPLES);
    return IntStream.range(0, count).mapToObj(i -> seconds * (2 * i + 1) / (2 * count)).toList();
  }

  List<Rendition> trials() {
    return widths.stream()
        .skip(1)
        .distinct()
        .flatMap(width -> Arrays.stream(TRIAL_CRFS).mapToObj(crf -> trial(width, crf)))
        .toList();
  }

  /** A sharp level's rendition, given what a mean second costs in each of the trials. */
  Rendition choose(int level, double[] trialBytes, double maxCrf) {
    double crf = MIN_CRFS[level];
    while (crf < maxCrf
        && expectedBytes(trial(widths.get(level), crf), trialBytes)
            > sphereBytes(level) * cover.shape / 2.0) {
      crf += 0.25;
    }
    return new Rendition(widths.get(level), crf, MAX_TILE_RATIO * sphereBytes(level) / Grid.TILES);
  }

  private int sphereBytes(int level) {
    return earlier
        ? Grid.sphereBytes(level)
        : Math.min(
            level == TOP_LEVEL ? Integer.MAX_VALUE : Grid.sphereBytes(level),
            FilmRates.bytes(rates.topKbps()) >> (TOP_LEVEL - level));
  }

  /** What a mean second will cost. */
  double expectedBytes(Rendition rendition, double[] trialBytes) {
    int first = trials().indexOf(trial(rendition.width(), TRIAL_CRFS[0]));
    int span = rendition.crf() < TRIAL_CRFS[1] ? 0 : 1;
    double along = (rendition.crf() - TRIAL_CRFS[span]) / (TRIAL_CRFS[span + 1] - TRIAL_CRFS[span]);
    double finer = trialBytes[first + span];
    return finer * StrictMath.pow(trialBytes[first + span + 1] / finer, along);
  }

  private static Rendition trial(int width, double crf) {
    return new Rendition(width, crf, SegmentIndex.MAX_TILE_BYTES);
  }

  private static int roundUp(int width) {
    return Math.ceilDiv(width, WIDTH_STEP) * WIDTH_STEP;
  }
}
