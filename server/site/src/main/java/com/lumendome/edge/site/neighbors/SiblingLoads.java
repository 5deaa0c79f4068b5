package com.lumendome.edge.site.neighbors;

import com.lumendome.machine.Peers;
import com.lumendome.media.BadInputException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How full the other machines of this site are. One that has taken this machine's viewers in a
 * failover holds more than its share of the places, and this one must not give those away again.
 * Their word never raises this machine's share of the link.
 *
 * <pre>
 * 'X' | free places i32, negative past its share | base layers' bytes a second f32
 * 'K' | the key i64, rising, of each viewer that has a place here and is not heard
 * </pre>
 *
 * <p>The second goes with each report that names the viewers that are heard. The two together say
 * exactly whose places a machine holds. Release 0.7.0 neither sends nor reads it.
 */
public final class SiblingLoads {
  private static final byte TYPE = 'X';
  private static final byte UNHEARD_TYPE = 'K';
  private static final int BYTES = 9;

  /** A silent machine's viewers have come here or gone elsewhere by then, unless they stay. */
  public static final long LAST_WORD_US = 60_000_000;

  private record Load(int freePlaces, double baseRate, long atUs) {}

  private final Peers peers;
  private final NeighborWatch watch;
  private final Map<String, Load> loads = new TreeMap<>();
  private List<String> siblings = List.of();
  private long detourClosedAtUs;
  private long changedAtUs;

  public SiblingLoads(Peers peers, NeighborWatch watch) {
    this.peers = peers;
    this.watch = watch;
  }

  public static boolean handles(byte[] message) {
    return message.length > 0 && (message[0] == TYPE || message[0] == UNHEARD_TYPE);
  }

  public static byte[] encode(int freePlaces, double baseRate) {
    return ByteBuffer.allocate(BYTES)
        .put(TYPE)
        .putInt(freePlaces)
        .putFloat((float) baseRate)
        .array();
  }

  public void change(List<String> latest) {
    changedAtUs = latest.equals(siblings) ? changedAtUs : watch.awakeUs();
    siblings = latest;
    loads.keySet().retainAll(latest);
  }

  public List<String> ids() {
    return siblings;
  }

  public void tell(int freePlaces, double baseRate) {
    siblings.forEach(id -> peers.send(id, encode(freePlaces, baseRate)));
  }

  /** It sorts the array. */
  public static byte[] encodeUnheard(long[] viewerKeys) {
    Arrays.sort(viewerKeys);
    ByteBuffer out = ByteBuffer.allocate(1 + viewerKeys.length * Long.BYTES).put(UNHEARD_TYPE);
    out.asLongBuffer().put(viewerKeys);
    return out.array();
  }

  public void tellUnheard(long[] viewerKeys) {
    byte[] message = encodeUnheard(viewerKeys);
    siblings.forEach(id -> peers.send(id, message));
  }

  public void receive(String from, byte[] message) {
    if (message.length % Long.BYTES == 1 && message[0] == UNHEARD_TYPE) {
      long[] keys = new long[message.length / Long.BYTES];
      ByteBuffer.wrap(message).position(1).asLongBuffer().get(keys);
      if (siblings.contains(from)) {
        watch.holdsUnheard(from, keys);
      }
      return;
    }
    ByteBuffer in = ByteBuffer.wrap(message);
    if (message.length != BYTES || !Float.isFinite(in.getFloat(5)) || in.getFloat(5) < 0) {
      throw new BadInputException("a machine's load is malformed");
    }
    if (siblings.contains(from)) {
      loads.put(from, new Load(in.getInt(1), in.getFloat(5), watch.awakeUs()));
    }
  }

  /** Whether the machine has just started, and has yet to hear how many its siblings hold. */
  public boolean areUnknown() {
    return watch.awakeUs() <= NeighborWatch.LOST_US && anyWasNeverHeard();
  }

  public boolean anyWasNeverHeard() {
    return loads.size() < siblings.size();
  }

  /**
   * Whether a silent sibling may be alive and well, since its word could not have come through the
   * registrars either. Call it at each tick.
   */
  public boolean mayBeCutOff(boolean registrarsAnswer) {
    detourClosedAtUs = registrarsAnswer ? detourClosedAtUs : watch.awakeUs();
    return anyIsSilent() && watch.awakeUs() - detourClosedAtUs < NeighborWatch.LOST_US;
  }

  /**
   * What the siblings' loads add to this machine's places, or take from them. The machines in
   * service share out the free places of those that are out of it: drained, or silent for a minute.
   * What a sibling holds past its places and that part is not given away again here.
   *
   * @param ownPlaces a sibling's differ by one at most
   */
  public long placesLent(int ownPlaces) {
    long free = 0;
    int inService = 1;
    for (String id : siblings) {
      Load load = loads.get(id);
      if (!isOut(id)) {
        inService++;
      } else if (load != null && isStanding(load)) {
        free += load.freePlaces;
      } else {
        free += load == null ? Math.max(0, ownPlaces - 1) : watch.placesOf(id);
      }
    }
    long part = free < 0 ? free : free / inService;
    long excess = 0;
    for (Map.Entry<String, Load> sibling : loads.entrySet()) {
      if (!isOut(sibling.getKey())) {
        excess += Math.max(0, -(long) sibling.getValue().freePlaces - Math.max(0, part));
      }
    }
    return part - excess;
  }

  private boolean isOut(String id) {
    Load load = loads.get(id);
    return load == null
        ? watch.awakeUs() - changedAtUs >= LAST_WORD_US
        : !isStanding(load) || watch.wasDraining(id);
  }

  /** By how much their base layers pass this rate each. */
  public double excessRate(double each) {
    return standing().mapToDouble(it -> Math.max(0, it.baseRate - each)).sum();
  }

  /** At the machines that are in touch, less what they hold past their places. */
  public long freePlaces() {
    return loads.values().stream().filter(this::isHeard).mapToLong(Load::freePlaces).sum();
  }

  /** The base layers of those that are in touch. */
  public double baseRate() {
    return loads.values().stream().filter(this::isHeard).mapToDouble(Load::baseRate).sum();
  }

  /**
   * Whether some sibling is silent or drains, and so takes no more viewers that could come here.
   */
  public boolean anyIsAway() {
    return siblings.stream().anyMatch(this::isAway);
  }

  /** The base layers that such siblings last had. */
  public double rateOfThoseAway() {
    return loads.entrySet().stream()
        .filter(it -> isAway(it.getKey()) && isStanding(it.getValue()))
        .mapToDouble(it -> it.getValue().baseRate)
        .sum();
  }

  private boolean isAway(String id) {
    return !isHeard(loads.get(id)) || watch.wasDraining(id);
  }

  /** With this one. */
  public int machinesInTouch() {
    return 1 + (int) loads.values().stream().filter(this::isHeard).count();
  }

  private boolean anyIsSilent() {
    return machinesInTouch() <= siblings.size();
  }

  private Stream<Load> standing() {
    return loads.values().stream().filter(this::isStanding);
  }

  private boolean isStanding(Load load) {
    return watch.awakeUs() - load.atUs < LAST_WORD_US;
  }

  private boolean isHeard(@Nullable Load load) {
    return load != null && watch.awakeUs() - load.atUs <= NeighborWatch.LOST_US;
  }
}
