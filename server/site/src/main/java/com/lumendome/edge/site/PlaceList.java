package com.lumendome.edge.site;

import com.lumendome.edge.site.session.AdmissionState.Ground;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Whose places one machine holds, as it tells the other machines of its site.
 *
 * <pre>
 * 'P' | for each place: its viewer's name's hash i32 | ground u3 | use u2 | base bytes a second u27
 * </pre>
 */
final class PlaceList {
  private static final byte TYPE = 'P';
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
   * @param viewer the hash of its name, which is the operator's and so is not chosen to collide
   */
  record Place(int viewer, Ground ground, Use use, double baseRate) {}

  /** Rising. */
  private final long[] packed;

  private PlaceList(long[] packed) {
    Arrays.sort(packed);
    this.packed = packed;
  }

  static PlaceList of(Stream<Place> places) {
    return new PlaceList(places.mapToLong(PlaceList::pack).toArray());
  }

  static boolean handles(byte[] message) {
    return message.length > 0 && message[0] == TYPE;
  }

  static PlaceList decode(byte[] message) {
    long[] packed = new long[(message.length - 1) / Long.BYTES];
    ByteBuffer.wrap(message).position(1).asLongBuffer().get(packed);
    return new PlaceList(packed);
  }

  byte[] encode() {
    ByteBuffer out = ByteBuffer.allocate(1 + packed.length * Long.BYTES);
    out.put(TYPE).asLongBuffer().put(packed);
    return out.array();
  }

  Stream<Place> places() {
    return Arrays.stream(packed).mapToObj(PlaceList::unpack);
  }

  @Nullable Place find(int viewer) {
    int found = Arrays.binarySearch(packed, (long) viewer << Integer.SIZE);
    int at = found < 0 ? ~found : found;
    return at < packed.length && packed[at] >> Integer.SIZE == viewer ? unpack(packed[at]) : null;
  }

  boolean has(int viewer, Use use) {
    Place place = find(viewer);
    return place != null && place.use == use;
  }

  private static long pack(Place place) {
    return (long) place.viewer << Integer.SIZE
        | (long) GROUNDS.indexOf(place.ground) << GROUND_SHIFT
        | (long) USES.indexOf(place.use) << USE_SHIFT
        | Math.clamp(Math.round(place.baseRate), 0, MAX_RATE);
  }

  /** An unknown ground or use is read as the last known one. */
  private static Place unpack(long place) {
    int rest = (int) place;
    return new Place(
        (int) (place >> Integer.SIZE),
        GROUNDS.get(Math.min(rest >>> GROUND_SHIFT, GROUNDS.size() - 1)),
        USES.get(Math.min((rest >>> USE_SHIFT) & 0b11, USES.size() - 1)),
        rest & MAX_RATE);
  }
}
