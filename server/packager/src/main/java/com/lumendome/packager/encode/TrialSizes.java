package com.lumendome.packager.encode;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/**
 * What a film's sampled seconds cost in a few trial encodings, and so what any other will.
 *
 * @param trials width by width, each from the finest
 * @param samples bytes by trial and column. Those of VR180 are shifted together
 */
record TrialSizes(List<Rendition> trials, List<long[][]> samples) {
  /** A view of 100 degrees takes about this many columns of tiles. */
  static final int VIEW_COLUMNS = 4;

  /** Of a mean second. */
  double sphereBytes(int width, double crf) {
    return expected(
        width,
        crf,
        trial ->
            samples.stream()
                .mapToLong(it -> Arrays.stream(it[trial]).sum())
                .average()
                .orElseThrow());
  }

  /** Of a mean second's dearest view, from pole to pole. At a concert that is the stage. */
  double viewBytes(int width, double crf) {
    return expected(
        width,
        crf,
        trial -> samples.stream().mapToLong(it -> dearestView(it[trial])).average().orElseThrow());
  }

  private static long dearestView(long[] columns) {
    return IntStream.range(0, columns.length)
        .mapToLong(
            first ->
                IntStream.range(first, first + VIEW_COLUMNS)
                    .mapToLong(column -> columns[column % columns.length])
                    .sum())
        .max()
        .orElseThrow();
  }

  /** The logarithm of the size is close to linear between two trials. */
  private double expected(int width, double crf, IntToDoubleFunction bytesOfTrial) {
    int[] own =
        IntStream.range(0, trials.size()).filter(it -> trials.get(it).width() == width).toArray();
    int span = 0;
    while (span + 2 < own.length && crf >= trials.get(own[span + 1]).crf()) {
      span++;
    }
    double finerCrf = trials.get(own[span]).crf();
    double along = (crf - finerCrf) / (trials.get(own[span + 1]).crf() - finerCrf);
    double finer = bytesOfTrial.applyAsDouble(own[span]);
    return finer * StrictMath.pow(bytesOfTrial.applyAsDouble(own[span + 1]) / finer, along);
  }
}
