package com.lumendome.edge.site.neighbors;

import com.lumendome.media.BadInputException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * What a site tells nearby sites about itself, so that they need not take a viewer's word for it.
 *
 * <pre>
 * 'N' | condition u8 | room u8 | places i32 | capacity i32 | viewers heard i32, or -1
 *     | in some reports, each heard viewer's name's hash i32, rising
 * </pre>
 */
public final class SiteReport {
  static final byte TYPE = 'N';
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
  private final int[] hashes;

  private SiteReport(Condition condition, Offer offer, int heardViewers, int[] hashes) {
    this.condition = condition;
    this.offer = offer;
    this.heardViewers = heardViewers;
    this.hashes = hashes;
  }

  public static SiteReport of(Condition condition, Offer offer, List<String> viewers) {
    return ofHashes(condition, offer, hashesOf(viewers));
  }

  public static int[] hashesOf(List<String> viewers) {
    return viewers.stream().mapToInt(String::hashCode).toArray();
  }

  /** It keeps the array, and sorts it. */
  public static SiteReport ofHashes(Condition condition, Offer offer, int[] hashes) {
    Arrays.sort(hashes);
    return new SiteReport(condition, offer, hashes.length, hashes);
  }

  /** One that only counts its viewers. */
  public static SiteReport brief(Condition condition, Offer offer, int heardViewers) {
    return new SiteReport(condition, offer, heardViewers, new int[0]);
  }

  /** One that says nothing of its viewers, not even that it has none. */
  SiteReport withoutViewers() {
    return brief(condition, offer, -1);
  }

  public static SiteReport decode(byte[] message) {
    if (message.length < HEAD_BYTES
        || message[0] != TYPE
        || (message.length - HEAD_BYTES) % Integer.BYTES != 0
        || Byte.toUnsignedInt(message[1]) >= CONDITIONS.size()
        || Byte.toUnsignedInt(message[2]) >= ROOMS.size()) {
      throw new BadInputException("a site's report is malformed");
    }
    ByteBuffer in = ByteBuffer.wrap(message).position(3);
    Offer offer = new Offer(ROOMS.get(message[2]), in.getInt(), in.getInt());
    int heardViewers = in.getInt();
    int[] hashes = new int[in.remaining() / Integer.BYTES];
    in.asIntBuffer().get(hashes);
    return new SiteReport(CONDITIONS.get(message[1]), offer, heardViewers, hashes);
  }

  public byte[] encode() {
    ByteBuffer out = ByteBuffer.allocate(HEAD_BYTES + hashes.length * Integer.BYTES);
    out.put(TYPE).put((byte) CONDITIONS.indexOf(condition)).put((byte) ROOMS.indexOf(offer.room));
    out.putInt(offer.places).putInt(offer.capacity).putInt(heardViewers).asIntBuffer().put(hashes);
    return out.array();
  }

  boolean namesViewers() {
    return hashes.length == heardViewers;
  }

  /** Names are the operator's, so a viewer cannot choose one that collides. */
  boolean lists(int viewerHash) {
    return Arrays.binarySearch(hashes, viewerHash) >= 0;
  }
}
