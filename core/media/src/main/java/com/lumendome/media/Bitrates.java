package com.lumendome.media;

/**
 * About what one second of a show weighs, for planning before its indexes are at hand.
 *
 * @param baseBytes its largest base layer, for which room is kept, since many viewers may come to
 *     it in step
 * @param meanBaseBytes what its base layer takes over time
 * @param segmentBytes all of its levels together
 */
public record Bitrates(double baseBytes, double meanBaseBytes, double segmentBytes) {
  /** Of a synthetic show at full size. */
  public static final Bitrates FULL_SIZE =
      new Bitrates(
          Grid.sphereBytes(Grid.BASE_LEVEL), Grid.sphereBytes(Grid.BASE_LEVEL), allLevelsBytes());

  public Bitrates times(double factor) {
    return new Bitrates(baseBytes * factor, meanBaseBytes * factor, segmentBytes * factor);
  }

  private static double allLevelsBytes() {
    double bytes = 0;
    for (int level = 0; level < Grid.LEVELS; level++) {
      bytes += Grid.sphereBytes(level);
    }
    return bytes;
  }
}
