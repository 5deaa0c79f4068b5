package com.lumendome.packager.encode;

import static com.lumendome.media.Grid.TOP_LEVEL;
import static com.lumendome.media.VideoFormat.WIDTH_STEP;

import com.lumendome.media.Grid;
import com.lumendome.media.SegmentIndex;
import com.lumendome.media.VideoCodec;
import com.lumendome.media.VideoFormat;
import com.lumendome.packager.source.SphereCover;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.DoublePredicate;
import java.util.stream.IntStream;

/**
 * Chooses a film's levels from trial encodings. Each sharp level keeps one quality through the
 * show. The first three lie close together, where a full site buys. The top is as good as its rate
 * allows, and the fourth lies halfway to it, for sites with room.
 *
 * @param widths of the sphere at each level
 * @param cover half a sphere gets half the top level's bytes
 */
public record LadderCalibration(
    List<Integer> widths, SphereCover cover, VideoCodec codec, FilmRates rates, Edition edition) {
  private static final int MAX_BASE_WIDTH = 1_920;

  /** Two eyes of this width have about the pixels of one of that. */
  private static final int MAX_STEREO_BASE_WIDTH = 1_344;

  /**
   * From this width on, levels 1 and 2 may take half, which saves AV1's slow encoder a third of its
   * time. H.264 keeps one size, so that a headset's two decoders can each take any tile.
   */
  private static final int HALVING_WIDTH = 5_760;

  private static final int LAST_HALVED_LEVEL = 2;

  /**
   * What a second of the dearest view costs at levels 1 to 3 in a trial, which is a fifth more than
   * in the show. They lie around what a viewer can buy with 2.3 to 4.6 Mbps, which is its share of
   * a full site. See journal/film-ladder.md.
   */
  private static final List<Integer> VIEW_BYTES = List.of(210_000, 385_000, 730_000);

  private static final List<Integer> FIRST_VIEW_BYTES = List.of(160_000, 290_000, 530_000);

  private static final int VIEWS = Grid.COLUMNS / TrialSizes.VIEW_COLUMNS;

  /**
   * A thorough encoder's time grows with the bytes, so a level of a small film that may take more
   * than this a second is encoded quickly. From a width of 3,072 on, none of the three is.
   */
  private static final double THOROUGH_BYTES_A_PIXEL = 0.5;

  // Each is as good as its source to the eye, at about 53 dB.
  private static final double FINEST_H264_CRF = 10;
  private static final double FINEST_AV1_CRF = 14;

  /** Between two levels' rate factors. It changes the size by about a third. */
  private static final double LEAST_STEP = 3;

  private static final double[] EARLIER_MIN_CRFS = {26, 23, 20, 17, 14};

  private static final double[] TRIAL_CRFS = {15, 27, 39};

  /** Over a level's mean tile. It binds only on confetti or noise, which could pass any limit. */
  private static final int MAX_TILE_RATIO = 8;

  private static final int SECONDS_A_SAMPLE = 15;
  private static final int MAX_SAMPLES = 24;

  /** {@code detail} is the source's width, which is rounded up so that none is lost. */
  public static LadderCalibration forSource(
      int detail, int eyes, SphereCover cover, VideoCodec codec, FilmRates rates, Edition edition) {
    // The margin keeps 3841 pixels from becoming 4032.
    int top = roundUp(Math.clamp(detail - detail / 100, 1, VideoFormat.MAX_WIDTH));
    boolean halves =
        top >= HALVING_WIDTH && (edition == Edition.RELEASE_06 || codec == VideoCodec.AV1);
    return new LadderCalibration(
        IntStream.rangeClosed(0, TOP_LEVEL)
            .mapToObj(
                level ->
                    level == Grid.BASE_LEVEL
                        ? Math.min(top, eyes == 1 ? MAX_BASE_WIDTH : MAX_STEREO_BASE_WIDTH)
                        : halves && level <= LAST_HALVED_LEVEL ? roundUp(top / 2) : top)
            .toList(),
        cover,
        codec,
        rates,
        edition);
  }

  /** Whether it gives the bytes of a release before 0.7.0. */
  public boolean earlier() {
    return edition == Edition.RELEASE_06;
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

  /** The sharp levels, from the lowest. */
  List<Rendition> choose(TrialSizes sizes, double maxCrf) {
    if (earlier()) {
      return IntStream.rangeClosed(1, TOP_LEVEL)
          .mapToObj(it -> asEarlier(it, sizes, maxCrf))
          .toList();
    }
    int topBytes = FilmRates.bytes(rates.topKbps());
    double topCrf =
        finest(
            codec == VideoCodec.AV1 ? FINEST_AV1_CRF : FINEST_H264_CRF,
            maxCrf,
            crf -> sizes.sphereBytes(widths.getLast(), crf) <= topBytes * cover.shape / 2.0);
    List<Rendition> levels = new ArrayList<>();
    List<Integer> views = edition == Edition.CURRENT ? VIEW_BYTES : FIRST_VIEW_BYTES;
    for (int level = 1; level <= views.size(); level++) {
      int width = widths.get(level);
      int viewBytes = views.get(level - 1);
      // Levels stay apart in a film that is too simple for its bytes, and in one that is too hard.
      double crf =
          finest(
              Math.min(maxCrf, topCrf + LEAST_STEP * (TOP_LEVEL - level)),
              maxCrf - LEAST_STEP * (level - 1),
              it -> sizes.viewBytes(width, it) <= viewBytes);
      Rendition rendition = capped(width, crf, viewBytes * VIEWS);
      boolean sparse = viewBytes * VIEWS <= THOROUGH_BYTES_A_PIXEL * width * width / 2;
      levels.add(sparse ? rendition.thoroughly() : rendition);
    }
    double bridgeCrf = (levels.getLast().crf() + topCrf) / 2;
    double bridgeBytes = Math.sqrt(1.0 * views.getLast() * VIEWS * topBytes);
    levels.add(capped(widths.get(TOP_LEVEL - 1), bridgeCrf, (int) bridgeBytes));
    levels.add(capped(widths.getLast(), topCrf, topBytes));
    return levels;
  }

  /** It cost what that level of a synthetic show does, unless less looked good enough. */
  private Rendition asEarlier(int level, TrialSizes sizes, double maxCrf) {
    int width = widths.get(level);
    int bytes = Grid.sphereBytes(level);
    return capped(
        width,
        finest(
            EARLIER_MIN_CRFS[level - 1],
            maxCrf,
            crf -> sizes.sphereBytes(width, crf) <= bytes * cover.shape / 2.0),
        bytes);
  }

  /** The first from {@code least} on that fits, or else about {@code most}. */
  private static double finest(double least, double most, DoublePredicate fits) {
    double crf = least;
    while (crf < most && !fits.test(crf)) {
      crf += 0.25;
    }
    return crf;
  }

  private static Rendition capped(int width, double crf, int sphereBytes) {
    return new Rendition(width, crf, MAX_TILE_RATIO * sphereBytes / Grid.TILES);
  }

  private static Rendition trial(int width, double crf) {
    return new Rendition(width, crf, SegmentIndex.MAX_TILE_BYTES);
  }

  private static int roundUp(int width) {
    return Math.ceilDiv(width, WIDTH_STEP) * WIDTH_STEP;
  }
}
