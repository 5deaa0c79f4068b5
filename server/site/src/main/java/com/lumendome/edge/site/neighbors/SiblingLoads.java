package com.lumendome.edge.site.neighbors;

import com.lumendome.machine.Peers;
import com.lumendome.media.BadInputException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How full the other machines of this site are. One that has taken this machine's viewers in a
 * failover holds more than its share of the places, and this one must not give those away again.
 * Their word only ever lowers what this machine admits of its own share.
 *
 * <pre>
 * 'X' | free places i32, negative past its share | base layers' bytes a second f32
 * </pre>
 */
public final class SiblingLoads {
  private static final byte TYPE = 'X';
  private static final int BYTES = 9;

  /** A silent machine's viewers have come here or gone elsewhere by then, unless they stay. */
  public static final long LAST_WORD_US = 60_000_000;

  private record Load(int freePlaces, double baseRate, long atUs) {}

  private final Peers peers;
  private final NeighborWatch watch;
  private final Map<String, Load> loads = new TreeMap<>();
  private List<String> siblings = List.of();
  private long detourClosedAtUs;

  public SiblingLoads(Peers peers, NeighborWatch watch) {
    this.peers = peers;
    this.watch = watch;
  }

  public static boolean handles(byte[] message) {
    return message.length > 0 && message[0] == TYPE;
  }

  public static byte[] encode(int freePlaces, double baseRate) {
    return ByteBuffer.allocate(BYTES)
        .put(TYPE)
        .putInt(freePlaces)
        .putFloat((float) baseRate)
        .array();
  }

  public void change(List<String> latest) {
    siblings = latest;
    loads.keySet().retainAll(latest);
  }

  public List<String> ids() {
    return siblings;
  }

  public void tell(int freePlaces, double baseRate) {
    siblings.forEach(id -> peers.send(id, encode(freePlaces, baseRate)));
  }

  public void receive(String from, byte[] message) {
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

  /** How many viewers they hold past their places. */
  public long excessViewers() {
    return standing().mapToLong(it -> Math.max(0, -(long) it.freePlaces)).sum();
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

  /** The base layers that the silent ones last had. */
  public double rateOfTheSilent() {
    return standing().filter(it -> !isHeard(it)).mapToDouble(Load::baseRate).sum();
  }

  /** With this one. */
  public int machinesInTouch() {
    return 1 + (int) loads.values().stream().filter(this::isHeard).count();
  }

  public boolean anyIsSilent() {
    return machinesInTouch() <= siblings.size();
  }

  private Stream<Load> standing() {
    return loads.values().stream().filter(it -> watch.awakeUs() - it.atUs < LAST_WORD_US);
  }

  private boolean isHeard(@Nullable Load load) {
    return load != null && watch.awakeUs() - load.atUs <= NeighborWatch.LOST_US;
  }
}
