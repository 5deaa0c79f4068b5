package com.lumendome.edge.cache.machine.port;

import com.lumendome.media.SegmentIndex;

/**
 * How the files of one fetch are cut into ranges, each for a connection of its own. An idle
 * connection sends only ten packets in its first round trip, so a base layer takes four round trips
 * on one, and one round trip on a dozen.
 *
 * @param stripeBytes of each range but the last, which takes all that is left of its file
 * @param fileBytes a guess at the size of the catalog or the base layer, rather too large
 */
public record Stripes(int stripeBytes, int fileBytes) {
  /** Each file comes in one piece. */
  public static final Stripes NONE = new Stripes(Integer.MAX_VALUE, 1);

  /** Ten packets, less the heads of HTTP and TLS. */
  public static final int FIRST_WINDOW_BYTES = 14_000;

  /** A stripe past a file's end costs a small request, and a long last one costs a round trip. */
  private static final double MARGIN = 1.15;

  /** Fewer would save no round trip. */
  private static final int LEAST_CONNECTIONS = 3;

  /** Over about so many connections at most. */
  public static Stripes over(int connections, int usualFileBytes) {
    int fileBytes = (int) (usualFileBytes * MARGIN);
    return connections < LEAST_CONNECTIONS
        ? NONE
        : new Stripes(
            Math.max(FIRST_WINDOW_BYTES, Math.ceilDiv(fileBytes, connections)), fileBytes);
  }

  /** For the catalog or the base layer. */
  public int ofLargeFile() {
    return Math.max(1, Math.ceilDiv(fileBytes, stripeBytes));
  }

  public int ofIndex() {
    return Math.ceilDiv(SegmentIndex.BYTES, stripeBytes);
  }

  /** How many requests a fetch makes side by side. */
  public int requests(Wanted wanted) {
    return switch (wanted) {
      case Wanted.ShowFiles _ -> 1 + ofLargeFile();
      case Wanted.Head _ -> ofIndex() + ofLargeFile();
      case Wanted.Tiles _ -> ofLargeFile();
    };
  }
}
