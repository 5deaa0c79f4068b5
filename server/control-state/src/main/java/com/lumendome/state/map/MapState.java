package com.lumendome.state.map;

import com.lumendome.config.MapEdition;
import com.lumendome.control.ControlPart;
import com.lumendome.control.ControlView;
import com.lumendome.control.Outcome;
import com.lumendome.control.PartKind;
import com.lumendome.control.Proposer;
import com.lumendome.host.Json;
import com.lumendome.media.BadInputException;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's map, as a part of the control state. A map that changes how machines share a link,
 * or the groups of registrars, goes first to the machines that it concerns. The other nodes get it
 * once those have confirmed it, and so trust no new machine before the old ones have made room for
 * it.
 */
public final class MapState implements ControlPart {
  public static final PartKind<MapState> KIND = new PartKind<>("map", _ -> new MapState());

  /** With no map, it confirms that version. */
  record Change(
      int version, @Nullable String packed, List<String> firstFor, @Nullable Boolean founds) {}

  /**
   * The two are the same unless the latest waits for its confirmation.
   *
   * @param general what every node is to run on
   * @param firstFor the machines that are to run on the latest already
   */
  public record Editions(MapEdition general, MapEdition latest, List<String> firstFor) {
    public Editions {
      Json.requirePresent(general, latest, firstFor);
    }

    public MapEdition forNode(String id) {
      return firstFor.contains(id) ? latest : general;
    }

    /**
     * Whether the log had not had that map when it came to these. If they were read after the map
     * was heard, a restore has lost it. Otherwise they may only be older.
     */
    public boolean lack(MapEdition held) {
      return held.index() > 0
          && (held.index() > latest.index()
              || held.contradicts(latest)
              || held.contradicts(general));
    }
  }

  private volatile Editions editions = new Editions(MapEdition.NONE, MapEdition.NONE, List.of());

  /** It is refused unless its version is above that of the latest. */
  public static CompletableFuture<Outcome> propose(
      Proposer log, int version, String packed, List<String> firstFor) {
    return log.propose(KIND, Json.write(new Change(version, packed, firstFor, null)));
  }

  /** As {@link #propose}, but it is refused once the log has a whole map. */
  public static CompletableFuture<Outcome> found(Proposer log, int version, String packed) {
    return log.propose(KIND, Json.write(new Change(version, packed, List.of(), true)));
  }

  /** Says that the machines which had to get this version first have it. */
  public static CompletableFuture<Outcome> confirm(Proposer log, int version) {
    return log.propose(KIND, Json.write(new Change(version, null, List.of(), null)));
  }

  public static Editions in(ControlView log) {
    return log.part(KIND).of(log.clusterId());
  }

  /** The editions, named as this cluster's. */
  public Editions of(String cluster) {
    Editions now = editions;
    UnaryOperator<MapEdition> named =
        it -> new MapEdition(cluster, it.index(), it.version(), it.packed());
    return new Editions(named.apply(now.general), named.apply(now.latest), now.firstFor);
  }

  public static BadInputException stale(int latest) {
    return new BadInputException(
        "the file is an edit of another map than the cluster's, which has map %d by now. Run 'lumen map pull' and make the edit again, or add --overwrite"
            .formatted(latest));
  }

  @Override
  public byte[] apply(long index, byte[] bytes) {
    Change change = Json.read(bytes, Change.class);
    MapEdition latest = editions.latest;
    if (change.version > MapEdition.MAX_VERSION) {
      throw new BadInputException("map_version is at its limit");
    }
    if (change.founds != null && latest.isWhole()) {
      throw new BadInputException("the cluster has a map already");
    }
    if (change.packed != null && change.version > latest.version()) {
      latest = new MapEdition("", index, change.version, change.packed);
    } else if (change.packed != null || change.version != latest.version()) {
      throw stale(latest.version());
    }
    editions =
        new Editions(
            change.firstFor.isEmpty() ? latest : editions.general, latest, change.firstFor);
    return new byte[0];
  }

  @Override
  public void save(DataOutput out) throws IOException {
    Json.save(editions, out);
  }

  @Override
  public void load(DataInput in) throws IOException {
    editions = Json.load(in, Editions.class);
  }
}
