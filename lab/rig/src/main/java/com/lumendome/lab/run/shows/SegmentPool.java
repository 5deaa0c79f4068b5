package com.lumendome.lab.run.shows;

import com.lumendome.edge.cache.machine.port.ExtentName;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.media.Catalog;
import com.lumendome.origin.publishing.Publisher;
import com.lumendome.origin.publishing.SyntheticShow;
import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * The few segments of which the synthetic shows of a catalogue are made, if it is too large to
 * keep. Each stretch of a show is one of the pool's, drawn by the show's seed. So two segments can
 * be alike only if their numbers differ by a multiple of {@link #STRETCH_SEGMENTS}.
 */
public record SegmentPool(int stretches, double byteScale) {
  /** As in a file of an edge's disk cache, so that a warm disk can be made of links too. */
  private static final int STRETCH_SEGMENTS = ExtentName.SEGMENTS;

  /** They take 3.4 GB at real size. */
  private static final int USUAL_SEGMENTS = 192;

  /** Half an hour of shows at real size. */
  private static final long MOST_WHOLE_BYTES = 32L << 30;

  /** Whether the scenario asks for a pool, or has shows that are too large to be written whole. */
  public static boolean isNeededOnDisk(Scenario scenario) {
    return wholeBytes(scenario) > MOST_WHOLE_BYTES
        || scenario.backend().cache().poolSeconds().isPresent();
  }

  /** About what one copy of the scenario's synthetic shows takes. */
  public static long diskBytes(Scenario scenario) {
    return isNeededOnDisk(scenario)
        ? scenario.shows().stream()
            .map(show -> of(scenario, show))
            .distinct()
            .mapToLong(
                pool -> Publisher.diskBytes(pool.stretches * STRETCH_SEGMENTS, pool.byteScale))
            .sum()
        : wholeBytes(scenario);
  }

  static long wholeBytes(Scenario scenario) {
    return scenario.shows().stream()
        .filter(show -> show.video() == null)
        .mapToLong(show -> Publisher.diskBytes(show.seconds(), scenario.byteScaleOf(show)))
        .sum();
  }

  public static SegmentPool of(Scenario scenario, Scenario.Show show) {
    int segments = scenario.backend().cache().poolSeconds().orElse(USUAL_SEGMENTS);
    return new SegmentPool(Math.ceilDiv(segments, STRETCH_SEGMENTS), scenario.byteScaleOf(show));
  }

  /** Its segments are independent, so that they are a fair sample of a long show's. */
  public SyntheticShow maker() {
    return new SyntheticShow(
        "segment-pool",
        /* seed= */ 1,
        stretches * STRETCH_SEGMENTS,
        byteScale,
        /* correlation= */ 0);
  }

  /** The number in the pool of each of a show's segments. No stretch follows itself. */
  public int[] numbers(Scenario.Show show) {
    SplittableRandom random = new SplittableRandom(show.seed() * 31 + show.id().hashCode());
    int[] numbers = new int[show.seconds()];
    int stretch = random.nextInt(stretches);
    for (int segment = 0; segment < numbers.length; segment++) {
      if (segment % STRETCH_SEGMENTS == 0) {
        stretch = (stretch + random.nextInt(1, stretches)) % stretches;
      }
      numbers[segment] = stretch * STRETCH_SEGMENTS + segment % STRETCH_SEGMENTS;
    }
    return numbers;
  }

  public Catalog catalogOf(Scenario.Show show, Catalog pool) {
    return Catalog.of(
        show.id(), byteScale, Arrays.stream(numbers(show)).mapToObj(pool::indexDigest).toList());
  }
}
