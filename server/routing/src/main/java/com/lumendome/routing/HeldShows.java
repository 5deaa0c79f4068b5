package com.lumendome.routing;

import com.lumendome.media.Digest;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * How much of each show a site has on its disk, and which are being watched there. Each is one int,
 * of 27 bits of the id, one that says whether it is watched, and 4 for the share on disk. A base
 * layer that is held without its sharp tiles has an int of its own, with the id's bits inverted.
 * One more int, with no state, counts those.
 */
public final class HeldShows {
  public static final HeldShows NONE = new HeldShows(new int[0]);

  /** A site with more tells of those that it holds most of. */
  static final int MAX = 2_048;

  static final double ONLY_WATCHED = 1;

  private static final int WHOLE = 15;
  private static final int WATCHED = 16;
  private static final int STATE = WATCHED | WHOLE;

  private final int[] rising;
  private final int fingerprint;
  private final int shows;

  private HeldShows(int[] entries) {
    rising = entries;
    Arrays.sort(rising);
    fingerprint = Arrays.hashCode(rising);
    shows =
        rising.length
            - IntStream.of(rising)
                .filter(it -> (it & STATE) == 0)
                .map(it -> 1 + it / (STATE + 1))
                .sum();
  }

  /**
   * Packs what a site has to tell.
   *
   * @param sharp the share of each show's sharp tiles that is on disk. Viewers are routed by these
   *     alone, since sites also fetch base layers for standbys and for each other, and a popular
   *     show would spread to all
   * @param bases the same for the base layers that other sites may ask for
   */
  public static HeldShows of(
      Map<Digest, Double> sharp, Map<Digest, Double> bases, Set<Digest> watched) {
    Map<Digest, Double> sums = new HashMap<>(sharp);
    watched.forEach(show -> sums.put(show, 1.0));
    IntStream shows =
        largestFirst(sums)
            .mapToInt(it -> state(sharp.getOrDefault(it, 0.0), watched.contains(it)) | key(it));
    IntStream baseLayers =
        largestFirst(bases)
            .filter(
                it ->
                    state(bases.getOrDefault(it, 0.0), false)
                        > state(sharp.getOrDefault(it, 0.0), false))
            .mapToInt(it -> state(bases.getOrDefault(it, 0.0), false) | baseKey(key(it)));
    int[] ofShows = shows.filter(entry -> (entry & STATE) > 0).limit(MAX).toArray();
    int[] ofBases = baseLayers.limit(Math.max(0, MAX - 1 - ofShows.length)).toArray();
    int[] count = ofBases.length == 0 ? new int[0] : new int[] {ofBases.length * (STATE + 1)};
    return new HeldShows(Stream.of(ofShows, ofBases, count).flatMapToInt(IntStream::of).toArray());
  }

  private static Stream<Digest> largestFirst(Map<Digest, Double> shares) {
    return shares.entrySet().stream()
        .sorted(Map.Entry.<Digest, Double>comparingByValue().reversed())
        .map(Map.Entry::getKey);
  }

  private static int state(double onDisk, boolean watched) {
    return (watched ? WATCHED : 0) | Math.clamp(Math.round(onDisk * WHOLE), 0, WHOLE);
  }

  static int key(Digest show) {
    return show.write(ByteBuffer.allocate(Digest.BYTES)).getInt(0) & ~STATE;
  }

  private static int baseKey(int key) {
    return ~key & ~STATE;
  }

  /** From 0 to 1, for a show's {@link #key}. One that is being watched counts as whole. */
  double share(int key) {
    return (stateOf(key) & WATCHED) != 0 ? ONLY_WATCHED : shareOnDisk(key);
  }

  double baseShareOnDisk(Digest show) {
    return baseShareOnDisk(key(show));
  }

  double baseShareOnDisk(int key) {
    return Math.max(shareOnDisk(key), shareOnDisk(baseKey(key)));
  }

  private double shareOnDisk(int key) {
    return (double) (stateOf(key) & WHOLE) / WHOLE;
  }

  private int stateOf(int key) {
    int at = -Arrays.binarySearch(rising, key) - 1;
    return at >= 0 && at < rising.length && (rising[at] & ~STATE) == key ? rising[at] & STATE : 0;
  }

  /** How many are watched, or have sharp tiles on disk. */
  int shows() {
    return shows;
  }

  int count() {
    return rising.length;
  }

  int fingerprint() {
    return fingerprint;
  }

  void write(DataOutput out) throws IOException {
    out.writeChar(rising.length);
    for (int entry : rising) {
      out.writeInt(entry);
    }
  }

  static HeldShows read(DataInput in) throws IOException {
    int[] entries = new int[in.readChar()];
    for (int i = 0; i < entries.length; i++) {
      entries[i] = in.readInt();
    }
    return new HeldShows(entries);
  }
}
