package com.lumendome.edge.site;

import com.lumendome.edge.site.neighbors.ViewerKey;
import com.lumendome.edge.site.session.AdmissionState.Ground;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Whose places one machine holds, as it tells the other machines of its site.
 *
 * <pre>
 * 'Q' | for each place, by rising key: viewer's key i64 | ground u3 | use u2 | base bytes/s u27
 * </pre>
 */
final class PlaceList {
  private static final byte TYPE = 'Q';
  private static final int PLACE_BYTES = Long.BYTES + Integer.BYTES;
  private static final int USE_SHIFT = 27;
  private static final int GROUND_SHIFT = 29;
  private static final int MAX_RATE = (1 << USE_SHIFT) - 1;
  private static final List<Ground> GROUNDS = List.of(Ground.values());
  private static final List<Use> USES = List.of(Use.values());

  /** What a place's viewer does at that machine. */
  enum Use {
    /** It is silent, or has been asked to leave. */
    IDLE,
    /** It takes the base layer, and may be bidding elsewhere. */
    ASKING,
    BIDDING,
    /** It has no connection, so it cannot take up its base layer without asking. */
    KEPT
  }

  /**
   * One place.
   *
   * @param viewer its {@link ViewerKey}
   */
  record Place(long viewer, Ground ground, Use use, double baseRate) {}

  /** Rising. */
  private final long[] viewers;

  /** The rest of each viewer's place, as on the wire. */
  private final int[] details;

  private PlaceList(long[] viewers, int[] details) {
    this.viewers = viewers;
    this.details = details;
  }

  static PlaceList of(Stream<Place> places) {
    List<Place> rising = places.sorted(Comparator.comparingLong(Place::viewer)).toList();
    return new PlaceList(
        rising.stream().mapToLong(Place::viewer).toArray(),
        rising.stream().mapToInt(PlaceList::detailsOf).toArray());
  }

  static boolean handles(byte[] message) {
    return message.length > 0 && message[0] == TYPE;
  }

  static PlaceList decode(byte[] message) {
    int count = (message.length - 1) / PLACE_BYTES;
    PlaceList list = new PlaceList(new long[count], new int[count]);
    ByteBuffer in = ByteBuffer.wrap(message).position(1);
    for (int at = 0; at < count; at++) {
      list.viewers[at] = in.getLong();
      list.details[at] = in.getInt();
    }
    return list;
  }

  byte[] encode() {
    ByteBuffer out = ByteBuffer.allocate(1 + viewers.length * PLACE_BYTES).put(TYPE);
    for (int at = 0; at < viewers.length; at++) {
      out.putLong(viewers[at]).putInt(details[at]);
    }
    return out.array();
  }

  Stream<Place> places() {
    return IntStream.range(0, viewers.length).mapToObj(this::placeAt);
  }

  @Nullable Place find(long viewer) {
    int at = Arrays.binarySearch(viewers, viewer);
    return at < 0 ? null : placeAt(at);
  }

  boolean has(long viewer, Use use) {
    Place place = find(viewer);
    return place != null && place.use == use;
  }

  private static int detailsOf(Place place) {
    return GROUNDS.indexOf(place.ground) << GROUND_SHIFT
        | USES.indexOf(place.use) << USE_SHIFT
        | Math.clamp(Math.round(place.baseRate), 0, MAX_RATE);
  }

  /** An unknown ground or use is read as the last known one. */
  private Place placeAt(int at) {
    int rest = details[at];
    return new Place(
        viewers[at],
        GROUNDS.get(Math.min(rest >>> GROUND_SHIFT, GROUNDS.size() - 1)),
        USES.get(Math.min((rest >>> USE_SHIFT) & 0b11, USES.size() - 1)),
        rest & MAX_RATE);
  }
}
