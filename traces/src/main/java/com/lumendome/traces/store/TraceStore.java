package com.lumendome.traces.store;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.node.PeerMachine;
import com.lumendome.node.Peers;
import com.lumendome.traces.StoreGroups;
import com.lumendome.traces.UploadResult;
import com.lumendome.traces.disk.Ledger;
import com.lumendome.traces.disk.Position;
import com.lumendome.traces.disk.Storage;
import com.lumendome.traces.disk.Storage.WriteFailedException;
import com.lumendome.traces.wire.Entry;
import com.lumendome.traces.wire.TraceCodec;
import com.lumendome.traces.wire.TraceMessage;
import com.lumendome.traces.wire.TraceMessage.Declined;
import com.lumendome.traces.wire.TraceMessage.Forward;
import com.lumendome.traces.wire.TraceMessage.MapQuery;
import com.lumendome.traces.wire.TraceMessage.Outcome;
import com.lumendome.traces.wire.TraceMessage.SampleQuery;
import com.lumendome.traces.wire.TraceMessage.SampleReply;
import com.lumendome.traces.wire.TraceMessage.Status;
import com.lumendome.traces.wire.TraceMessage.TombstoneQuery;
import com.lumendome.traces.wire.TraceMessage.TombstoneReply;
import com.lumendome.traces.wire.TraceMessage.Upload;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One of a group's three trace stores. Any of them takes a write: it syncs it, forwards it, and
 * acknowledges it once either peer has synced it too. Each tick is one commit, with one sync for
 * everything that arrived since the last.
 *
 * <p>Only the first store acknowledges, and from memory. If it crashes, no acknowledgement is sent;
 * if the second loses its disk instead, the first already has the entry to give back.
 */
public final class TraceStore implements PeerMachine {
  /** Past this, writes hear RETRY. It is a second of the fleet's whole load. */
  static final int MAX_WAITING = 8_192;

  /** By then the site has tried the other two stores. */
  private static final long GIVE_UP_US = 3_000_000;

  /**
   * Which store this is.
   *
   * @param incarnation a random number, new at every start
   * @param mapViewerPrefix only viewers whose names start with this feed crowd maps
   */
  public record Config(
      String name, List<List<String>> groups, long incarnation, String mapViewerPrefix) {}

  /**
   * How the store is doing. The counts from {@code saved} on are since it started.
   *
   * @param entries chunks and tombstones taken or copied, ever
   * @param peersBehind how many of them the peer that lags most lacks
   * @param turnedAway writes that heard RETRY
   */
  public record Health(
      boolean caughtUp,
      boolean hasRoom,
      int linkedPeers,
      long entries,
      long peersBehind,
      int waiting,
      long saved,
      long refused,
      long turnedAway,
      long failedWrites,
      long droppedMapQueries,
      long badMessages) {}

  private record Waiter(
      Entry entry, Position position, long commit, long sinceUs, Consumer<UploadResult> done) {}

  private record Recipient(String site, UploadResult result) {}

  private final Storage storage;
  private final Peers peers;
  private final Ledger ledger;
  private final Replica left;
  private final Replica right;
  private final List<String> stores;
  private final MapServer maps;
  private final @Nullable TombstoneCopier tombstoneCopier;
  private final Map<Recipient, List<Digest>> outcomes = new LinkedHashMap<>();
  private List<Waiter> waiters = new ArrayList<>();
  private long commit;
  private boolean hasRoom;
  private boolean caughtUp;
  private long saved;
  private long refused;
  private long turnedAway;
  private long failedWrites;
  private long badMessages;

  /**
   * Starts a store.
   *
   * @param storage with everything in it synced
   * @param mapBuilder runs the building of crowd maps; a simulation passes {@code Runnable::run}
   */
  public TraceStore(Config config, Storage storage, Peers peers, Executor mapBuilder) {
    List<String> group = new StoreGroups(config.groups()).groupOf(config.name());
    List<String> others = group.stream().filter(name -> !name.equals(config.name())).toList();
    List<String> firstGroup = config.groups().getFirst();
    this.storage = storage;
    this.peers = peers;
    this.ledger = new Ledger(storage, config.incarnation(), config.mapViewerPrefix());
    this.left = new Replica(others.getFirst(), config.incarnation(), ledger, peers);
    this.right = new Replica(others.getLast(), config.incarnation(), ledger, peers);
    this.stores = config.groups().stream().flatMap(List::stream).toList();
    this.maps =
        new MapServer(
            config.groups().stream().filter(other -> !other.equals(group)).toList(),
            ledger,
            peers,
            mapBuilder);
    this.tombstoneCopier =
        group.equals(firstGroup) ? null : new TombstoneCopier(firstGroup, ledger, peers);
    this.hasRoom = storage.hasRoom();
  }

  @Override
  public void receive(String from, byte[] bytes, long nowUs) {
    try {
      TraceMessage message = TraceCodec.decode(bytes);
      if (message instanceof Upload upload) {
        Digest id = Digest.of(bytes);
        save(upload.chunk(), result -> tell(from, id, result), nowUs);
      } else if (message instanceof MapQuery query) {
        if (caughtUp) {
          maps.receive(from, query, nowUs);
        }
      } else if (stores.contains(from)) {
        receiveFromStore(from, message, nowUs);
      } else {
        badMessages++;
      }
    } catch (BadInputException e) {
      badMessages++;
    } catch (WriteFailedException e) {
      recover();
    }
  }

  @Override
  public void tick(long nowUs) {
    boolean news = true;
    try {
      news = ledger.sync();
    } catch (WriteFailedException e) {
      recover();
    }
    commit++;
    hasRoom = storage.hasRoom();
    caughtUp = caughtUp || (left.caughtUpFrom() && right.caughtUpFrom());
    settle(nowUs);
    left.feed(right, nowUs);
    right.feed(left, nowUs);
    left.report(commit, news, !waiters.isEmpty(), hasRoom, right, nowUs);
    right.report(commit, news, !waiters.isEmpty(), hasRoom, left, nowUs);
    maps.tick(nowUs);
    if (tombstoneCopier != null) {
      tombstoneCopier.tick(nowUs);
    }
  }

  /** Saves a chunk or a tombstone on two stores, and calls {@code done} exactly once. */
  public void save(Entry entry, Consumer<UploadResult> done, long nowUs) {
    if (ledger.eraserOf(entry) != null) {
      finish(done, UploadResult.REFUSED);
    } else if (!hasRoom || waiters.size() == MAX_WAITING) {
      finish(done, UploadResult.RETRY);
    } else {
      try {
        waiters.add(new Waiter(entry, ledger.add(entry), commit + 1, nowUs, done));
      } catch (BadInputException e) {
        finish(done, UploadResult.REFUSED);
      } catch (WriteFailedException e) {
        recover();
        finish(done, UploadResult.RETRY);
      }
    }
  }

  /** As {@link Ledger#page}, but nothing until this store has caught up from both peers. */
  public Optional<List<Entry>> read(byte @Nullable [] afterKey, int maxBytes) {
    return caughtUp ? Optional.of(ledger.page(afterKey, maxBytes)) : Optional.empty();
  }

  public Health health(long nowUs) {
    return new Health(
        caughtUp,
        hasRoom,
        (left.linked(nowUs) ? 1 : 0) + (right.linked(nowUs) ? 1 : 0),
        ledger.heads().values().stream().mapToLong(Long::longValue).sum(),
        Math.max(left.behind(), right.behind()),
        waiters.size(),
        saved,
        refused,
        turnedAway,
        failedWrites,
        maps.dropped(),
        badMessages);
  }

  private void receiveFromStore(String from, TraceMessage message, long nowUs) {
    Replica peer = from.equals(left.name()) ? left : from.equals(right.name()) ? right : null;
    switch (message) {
      case Status status when peer != null -> {
        peer.receive(status, nowUs);
        settle(nowUs);
      }
      case Forward forward when peer != null -> {
        if (hasRoom) {
          peer.receive(forward);
        }
      }
      case Declined declined when peer != null -> {
        if (hasRoom) {
          peer.receive(declined);
        }
      }
      case SampleQuery query -> {
        if (caughtUp) {
          maps.receive(from, query);
        }
      }
      case SampleReply reply -> maps.receive(from, reply);
      case TombstoneQuery query -> {
        List<Entry> part =
            ledger.tombstones(query.skip(), Math.min(query.count(), TombstoneCopier.PAGE));
        long fingerprint = ledger.tombstoneFingerprint();
        peers.send(from, TraceCodec.encode(new TombstoneReply(fingerprint, query.skip(), part)));
      }
      case TombstoneReply reply when tombstoneCopier != null -> {
        if (hasRoom) {
          tombstoneCopier.receive(from, reply, nowUs);
        }
      }
      default -> badMessages++;
    }
  }

  /** Answers the writes that a peer has confirmed, and those that have waited too long. */
  private void settle(long nowUs) {
    List<Waiter> all = waiters;
    waiters = new ArrayList<>();
    for (Waiter waiter : all) {
      if (left.confirms(waiter.position(), waiter.commit())
          || right.confirms(waiter.position(), waiter.commit())) {
        // If the chunk was deleted meanwhile, what the peer has confirmed may be its tombstone.
        boolean deleted = ledger.eraserOf(waiter.entry()) != null;
        finish(waiter.done(), deleted ? UploadResult.REFUSED : UploadResult.SAVED);
      } else if (nowUs - waiter.sinceUs() >= GIVE_UP_US) {
        finish(waiter.done(), UploadResult.RETRY);
      } else {
        waiters.add(waiter);
      }
    }
    outcomes.forEach(
        (to, ids) -> peers.send(to.site(), TraceCodec.encode(new Outcome(to.result(), ids))));
    outcomes.clear();
  }

  /** Unsynced entries may be gone, and their positions used again, so nobody may wait on one. */
  private void recover() {
    failedWrites++;
    hasRoom = false;
    ledger.reload();
    if (tombstoneCopier != null) {
      tombstoneCopier.startOver();
    }
    List<Waiter> all = waiters;
    waiters = new ArrayList<>();
    all.forEach(waiter -> finish(waiter.done(), UploadResult.RETRY));
  }

  private void finish(Consumer<UploadResult> done, UploadResult result) {
    switch (result) {
      case SAVED -> saved++;
      case REFUSED -> refused++;
      case RETRY -> turnedAway++;
    }
    done.accept(result);
  }

  private void tell(String site, Digest upload, UploadResult result) {
    outcomes.computeIfAbsent(new Recipient(site, result), _ -> new ArrayList<>()).add(upload);
  }
}
