package com.lumendome.bench.disk;

import com.lumendome.edge.cache.machine.port.ExtentName;
import com.lumendome.media.Grid;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Ten days of a replay service at one site. Shows are chosen by Zipf's law, and each noon one from
 * the tail becomes the favorite. The site is full at 21:00 and has a tenth of that at 09:00. Most
 * viewers start at the start, stay for 40 minutes on average, and look near the stage. On one
 * afternoon a crawler plays every show once, all round the horizon.
 */
final class DemandTrace {
  static final int DAYS = 10;
  static final double HOUR_MS = 3_600_000;
  static final double DAY_MS = 24 * HOUR_MS;
  static final double SCAN_END_MS = 7 * DAY_MS + 18 * HOUR_MS;

  /** Only every ninth stretch is replayed, on a ninth of the disk. */
  static final int SAMPLING = 9;

  private static final int STRETCHES = 7_200 / ExtentName.SEGMENTS / SAMPLING;
  private static final double STEP_MS = 1_000.0 * ExtentName.SEGMENTS * SAMPLING;
  private static final double STAY_MS = 40 * 60_000;
  private static final int PEAK_VIEWERS = 2_000;

  /** One viewer plays one stretch. */
  record Visit(double atMs, int stretch, BitSet pieces, boolean scans) {}

  private final List<Visit> visits = new ArrayList<>();
  private final Map<Integer, BitSet> views = new HashMap<>();
  private final SplittableRandom random;

  private DemandTrace(long seed) {
    random = new SplittableRandom(seed);
  }

  /** In the order of time. */
  static List<Visit> draw(int shows, double skew, long seed) {
    DemandTrace trace = new DemandTrace(seed);
    trace.addViewers(shows, skew);
    trace.addScan(shows);
    trace.visits.sort(Comparator.comparingDouble(Visit::atMs));
    return trace.visits;
  }

  private void addViewers(int shows, double skew) {
    List<Integer> ranking = new ArrayList<>(IntStream.range(0, shows).boxed().toList());
    double[] sums = IntStream.range(0, shows).mapToDouble(i -> Math.pow(i + 1, -skew)).toArray();
    Arrays.parallelPrefix(sums, Double::sum);
    double releaseAtMs = 12 * HOUR_MS;
    for (double atMs = 0; atMs < DAYS * DAY_MS; atMs += STAY_MS / PEAK_VIEWERS) {
      if (atMs >= releaseAtMs) {
        releaseAtMs += DAY_MS;
        ranking.addFirst(ranking.removeLast());
      }
      double busy = 0.55 + 0.45 * Math.cos(2 * Math.PI * (atMs - 21 * HOUR_MS) / DAY_MS);
      if (random.nextDouble() < busy) {
        int found = Arrays.binarySearch(sums, random.nextDouble(sums[shows - 1]));
        addViewer(ranking.get(found < 0 ? -found - 1 : found), atMs);
      }
    }
  }

  private void addViewer(int show, double atMs) {
    int first = random.nextDouble() < 0.7 ? 0 : random.nextInt(STRETCHES);
    double stayMs = random.nextExponential() * STAY_MS;
    for (int i = 0; first + i < STRETCHES && i * STEP_MS < stayMs; i++) {
      int row = (int) Math.clamp(Math.round(random.nextGaussian(1, 0.4)), 0L, 2L);
      int column = (int) Math.round(random.nextGaussian(4, random.nextDouble() < 0.85 ? 1 : 4));
      visits.add(
          new Visit(atMs + i * STEP_MS, show * STRETCHES + first + i, view(row, column), false));
    }
  }

  private void addScan(int shows) {
    for (int stretch = 0; stretch < shows * STRETCHES; stretch++) {
      double atMs = SCAN_END_MS - (STRETCHES - stretch % STRETCHES) * STEP_MS;
      BitSet all = new BitSet();
      IntStream.range(0, Grid.COLUMNS).forEach(column -> all.or(view(1, column)));
      visits.add(new Visit(atMs + random.nextDouble(STEP_MS), stretch, all, true));
    }
  }

  private BitSet view(int row, int column) {
    return views.computeIfAbsent(
        row * Grid.COLUMNS + Math.floorMod(column, Grid.COLUMNS),
        _ -> {
          BitSet pieces = new BitSet();
          LoneViewer.bursts(row, column)
              .forEach(burst -> Arrays.stream(burst.numbers()).forEach(pieces::set));
          return pieces;
        });
  }
}
