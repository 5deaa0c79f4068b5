package com.lumendome.edge.viewings;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.edge.viewings.archive.Ending;
import com.lumendome.media.Digest;
import com.lumendome.protocol.Hello;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * Which viewings play at this site, by numbers that are the same at every site and name nobody.
 * Sums of sites' counts cannot tell a viewer that moves from one that joins, and these can. Any
 * thread may call it.
 */
public final class PresentViewings {
  /** A viewer that has left a site, or lost its connection, has joined the next by then. */
  private static final long MOVE_US = 3_000_000;

  /**
   * A site drops a viewer that is unheard for 4 s, so one that has stayed this long is only here.
   */
  private static final long SETTLED_US = 5_000_000;

  /** Two of 200,000 viewings share such a number once in 14,000 audiences. */
  private static final int ID_BITS = 48;

  /**
   * As an edge's status has it.
   *
   * @param moved viewings that have just gone to another site, or lost their connection
   * @param unnamed players that have stayed for a while with neither a mark nor a report to give
   *     them a number
   */
  @SuppressWarnings("ArrayRecordComponent") // It is only written as JSON.
  public record Snapshot(long[] playing, long[] moved, int unnamed) {}

  private record Stay(OptionalLong id, long sinceUs) {}

  private final LongSupplier clockUs;
  private volatile String secret = "";
  private final Map<ViewingTap, Stay> stays = new ConcurrentHashMap<>();
  private final Map<Long, Long> movedAtUs = new ConcurrentHashMap<>();

  PresentViewings(LongSupplier clockUs) {
    this.clockUs = clockUs;
  }

  /**
   * At a stay's first bid, and again at its first report. A site that is short of CPU gets few
   * reports, so the number is made of the viewing's mark, which the hello has too.
   */
  void plays(ViewingTap connection, Viewings.Key key, Hello hello) {
    Long marked = hello.counter() < Hello.MARKS ? key.viewing() : Long.valueOf(hello.counter());
    OptionalLong id =
        marked == null ? OptionalLong.empty() : OptionalLong.of(idOf(key.viewer(), marked));
    stays.put(connection, new Stay(id, clockUs.getAsLong()));
  }

  /** All sites need the same. Without one, a reader of the status could try each mark on a name. */
  public void hideNamesBehind(String sharedSecret) {
    secret = sharedSecret;
  }

  private long idOf(String viewer, long marked) {
    String name = secret + " " + Math.floorMod(marked, Hello.MARKS) + " " + viewer;
    return Digest.of(name.getBytes(UTF_8)).word0() >>> (Long.SIZE - ID_BITS);
  }

  void ends(ViewingTap connection, Ending ending) {
    Stay stay = stays.remove(connection);
    if (stay != null && (ending == Ending.MOVED || ending == Ending.DISCONNECTED)) {
      stay.id.ifPresent(id -> movedAtUs.put(id, clockUs.getAsLong()));
    }
  }

  void forgetMoves(long nowUs) {
    movedAtUs.values().removeIf(atUs -> nowUs - atUs >= MOVE_US);
  }

  public Snapshot snapshot() {
    long nowUs = clockUs.getAsLong();
    forgetMoves(nowUs);
    return new Snapshot(
        stays.values().stream().flatMapToLong(stay -> stay.id.stream()).toArray(),
        movedAtUs.keySet().stream().mapToLong(Long::longValue).toArray(),
        (int)
            stays.values().stream()
                .filter(stay -> stay.id.isEmpty() && nowUs - stay.sinceUs >= SETTLED_US)
                .count());
  }
}
