package com.lumendome.edge.site.neighbors;

import com.lumendome.media.BadInputException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * What a site tells nearby sites about itself, so that they need not take a viewer's word for it.
 *
 * <pre>
 * 'W' | condition u8 | room u8 | places i32 | capacity i32 | viewers heard i32, or -1
 *     | in some reports, each heard viewer's key i64, rising
 * </pre>
 *
 * <p>0.6.0 reads only the type 'N', which has the upper half of each {@link ViewerKey}. It ignores
 * keys that do not number the viewers heard. Later releases pad an 'N' that names nobody with such
 * keys, to show that they read 'W'.
 */
public final class SiteReport {
  private static final byte TYPE = 'W';
  private static final byte HALVED_TYPE = 'N';
  private static final int HEAD_BYTES = 15;
  private static final List<Condition> CONDITIONS = List.of(Condition.values());
  private static final List<Room> ROOMS = List.of(Room.values());

  /** Any but the first is a reason for its viewers to leave. */
  public enum Condition {
    WELL,
    DRAINING,
    /** It cannot reach its registrars. */
    CUT_OFF,
    /** All its viewers have fallen silent, so they may be unable to reach it. */
    UNHEARD,
    /** The same has just happened to a whole crowd, so the fault is surely the site's. */
    LOST_ITS_CROWD
  }

  /** Whom it would admit. */
  public enum Room {
    NOBODY,
    DISPLACED,
    NEWCOMERS
  }

  /**
   * What a site can take.
   *
   * @param places how many more displaced viewers fit before overload
   * @param capacity how many newcomers it admits when it is empty
   */
  public record Offer(Room room, int places, int capacity) {}

  final Condition condition;
  public final Offer offer;
  final int heardViewers;
  private final long[] keys;

  /** Whether it has the form of 0.6.0. */
  private final boolean halved;

  private SiteReport(
      Condition condition, Offer offer, int heardViewers, long[] keys, boolean halved) {
    this.condition = condition;
    this.offer = offer;
    this.heardViewers = heardViewers;
    this.keys = keys;
    this.halved = halved;
  }

  public static SiteReport of(Condition condition, Offer offer, List<String> viewers) {
    return ofKeys(condition, offer, viewers.stream().mapToLong(ViewerKey::of).toArray());
  }

  /** It keeps the array, and sorts it. */
  public static SiteReport ofKeys(Condition condition, Offer offer, long[] keys) {
    Arrays.sort(keys);
    return new SiteReport(condition, offer, keys.length, keys, false);
  }

  /** One that only counts its viewers. */
  public static SiteReport brief(Condition condition, Offer offer, int heardViewers) {
    return new SiteReport(condition, offer, heardViewers, new long[0], false);
  }

  /** One that says nothing of its viewers, not even that it has none. */
  SiteReport withoutViewers() {
    return brief(condition, offer, -1);
  }

  /** The same in the form that 0.6.0 reads. */
  SiteReport withHalfKeys() {
    long[] tail = namesViewers() ? keys : new long[heardViewers == 1 ? 2 : 1];
    return new SiteReport(condition, offer, heardViewers, tail, true);
  }

  boolean showsThatSenderReadsWholeKeys() {
    return !halved || (!namesViewers() && keys.length > 0);
  }

  static boolean handles(byte[] message) {
    return message.length > 0 && (message[0] == TYPE || message[0] == HALVED_TYPE);
  }

  public static SiteReport decode(byte[] message) {
    if (message.length < HEAD_BYTES
        || !handles(message)
        || (message.length - HEAD_BYTES) % keyBytes(message[0] == HALVED_TYPE) != 0
        || Byte.toUnsignedInt(message[1]) >= CONDITIONS.size()
        || Byte.toUnsignedInt(message[2]) >= ROOMS.size()) {
      throw new BadInputException("a site's report is malformed");
    }
    boolean halved = message[0] == HALVED_TYPE;
    ByteBuffer in = ByteBuffer.wrap(message).position(3);
    Offer offer = new Offer(ROOMS.get(message[2]), in.getInt(), in.getInt());
    int heardViewers = in.getInt();
    long[] keys = new long[in.remaining() / keyBytes(halved)];
    for (int i = 0; i < keys.length; i++) {
      keys[i] = halved ? ViewerKey.ofUpperHalf(in.getInt()) : in.getLong();
    }
    return new SiteReport(CONDITIONS.get(message[1]), offer, heardViewers, keys, halved);
  }

  public byte[] encode() {
    ByteBuffer out = ByteBuffer.allocate(HEAD_BYTES + keys.length * keyBytes(halved));
    out.put(halved ? HALVED_TYPE : TYPE);
    out.put((byte) CONDITIONS.indexOf(condition)).put((byte) ROOMS.indexOf(offer.room));
    out.putInt(offer.places).putInt(offer.capacity).putInt(heardViewers);
    for (long key : keys) {
      if (halved) {
        out.putInt(ViewerKey.upperHalf(key));
      } else {
        out.putLong(key);
      }
    }
    return out.array();
  }

  private static int keyBytes(boolean halved) {
    return halved ? Integer.BYTES : Long.BYTES;
  }

  boolean namesViewers() {
    return keys.length == heardViewers;
  }

  boolean lists(long viewer) {
    long key = halved ? ViewerKey.ofUpperHalf(ViewerKey.upperHalf(viewer)) : viewer;
    return Arrays.binarySearch(keys, key) >= 0;
  }
}
