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
 */
public final class SiteReport {
  private static final byte TYPE = 'W';

  /** Release 0.6.1 sends this to a site until it has heard from it. */
  private static final byte GREETING_TYPE = 'N';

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
  public final int heardViewers;
  private final long[] keys;

  private SiteReport(Condition condition, Offer offer, int heardViewers, long[] keys) {
    this.condition = condition;
    this.offer = offer;
    this.heardViewers = heardViewers;
    this.keys = keys;
  }

  public static SiteReport of(Condition condition, Offer offer, List<String> viewers) {
    return ofKeys(condition, offer, viewers.stream().mapToLong(ViewerKey::of).toArray());
  }

  /** It keeps the array, and sorts it. */
  public static SiteReport ofKeys(Condition condition, Offer offer, long[] keys) {
    Arrays.sort(keys);
    return new SiteReport(condition, offer, keys.length, keys);
  }

  /** One that only counts its viewers. */
  public static SiteReport brief(Condition condition, Offer offer, int heardViewers) {
    return new SiteReport(condition, offer, heardViewers, new long[0]);
  }

  /** One that says nothing of its viewers, not even that it has none. */
  SiteReport withoutViewers() {
    return brief(condition, offer, -1);
  }

  static boolean handles(byte[] message) {
    return message.length > 0 && (message[0] == TYPE || isGreeting(message));
  }

  static boolean isGreeting(byte[] message) {
    return message.length > 0 && message[0] == GREETING_TYPE;
  }

  public static SiteReport decode(byte[] message) {
    if (message.length < HEAD_BYTES
        || message[0] != TYPE
        || (message.length - HEAD_BYTES) % Long.BYTES != 0
        || Byte.toUnsignedInt(message[1]) >= CONDITIONS.size()
        || Byte.toUnsignedInt(message[2]) >= ROOMS.size()) {
      throw new BadInputException("a site's report is malformed");
    }
    ByteBuffer in = ByteBuffer.wrap(message).position(3);
    Offer offer = new Offer(ROOMS.get(message[2]), in.getInt(), in.getInt());
    int heardViewers = in.getInt();
    long[] keys = new long[in.remaining() / Long.BYTES];
    for (int i = 0; i < keys.length; i++) {
      keys[i] = in.getLong();
    }
    return new SiteReport(CONDITIONS.get(message[1]), offer, heardViewers, keys);
  }

  public byte[] encode() {
    ByteBuffer out = ByteBuffer.allocate(HEAD_BYTES + keys.length * Long.BYTES);
    out.put(TYPE);
    out.put((byte) CONDITIONS.indexOf(condition)).put((byte) ROOMS.indexOf(offer.room));
    out.putInt(offer.places).putInt(offer.capacity).putInt(heardViewers);
    for (long key : keys) {
      out.putLong(key);
    }
    return out.array();
  }

  public boolean namesViewers() {
    return keys.length == heardViewers;
  }

  public boolean lists(long viewer) {
    return Arrays.binarySearch(keys, viewer) >= 0;
  }
}
