package com.lumendome.traces.store;

import com.lumendome.machine.PeerMachine;
import com.lumendome.machine.Peers;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.traces.Deletes;
import com.lumendome.traces.KnownGroups;
import com.lumendome.traces.StoreGroups;
import com.lumendome.traces.UploadResult;
import com.lumendome.traces.disk.BanSweep;
import com.lumendome.traces.disk.ChunkAges;
import com.lumendome.traces.disk.ChunkCount;
import com.lumendome.traces.disk.Ledger;
import com.lumendome.traces.disk.ProgressWitness;
import com.lumendome.traces.disk.Purge;
import com.lumendome.traces.disk.Storage;
import com.lumendome.traces.disk.Storage.WriteFailedException;
import com.lumendome.traces.wire.ClockReading;
import com.lumendome.traces.wire.Entry;
import com.lumendome.traces.wire.Entry.Tombstone;
import com.lumendome.traces.wire.TraceCodec;
import com.lumendome.traces.wire.TraceMessage;
import com.lumendome.traces.wire.TraceMessage.Declined;
import com.lumendome.traces.wire.TraceMessage.Forward;
import com.lumendome.traces.wire.TraceMessage.MapQuery;
import com.lumendome.traces.wire.TraceMessage.MembershipQuery;
import com.lumendome.traces.wire.TraceMessage.MembershipReply;
import com.lumendome.traces.wire.TraceMessage.SampleQuery;
import com.lumendome.traces.wire.TraceMessage.SampleReply;
import com.lumendome.traces.wire.TraceMessage.ShowGeneration;
import com.lumendome.traces.wire.TraceMessage.Standing;
import com.lumendome.traces.wire.TraceMessage.Status;
import com.lumendome.traces.wire.TraceMessage.TombstoneQuery;
import com.lumendome.traces.wire.TraceMessage.TombstoneReply;
import com.lumendome.traces.wire.TraceMessage.Upload;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One of a group's three trace stores. Any of them takes a write: it syncs it, forwards it, and
 * acknowledges it once either peer has synced it too. Each tick is one commit, with one sync for
 * everything that arrived since the last.
 *
 * <p>Only the first store acknowledges, and from memory. If it crashes, no acknowledgement is sent;
 * if the second loses its disk instead, the first already has the entry to give back.
 *
 * <p>A store that starts may have an old disk, and so have forgotten a delete. It <em>votes</em>,
 * which is to acknowledge or to confirm, only once its {@link Enrolment} stands. One that began
 * with an empty disk also copies the other groups' deletes first.
 *
 * <p>A delete needs no stream, so full stores can save one: two stores whose tombstones have the
 * same fingerprint both have it.
 */
public final class TraceStore implements PeerMachine {
  /** Follows the id of a peer that must restart before this store can be ready. */
  public static final String OTHER_GROUP = " runs with a cluster file in which its group is not ";

  private static final long AGES_US = 1_000_000;

  private final Storage storage;
  private final Peers peers;
  private final Ledger ledger;
  private final Replica left;
  private final Replica right;
  private final List<String> stores;
  private final List<String> listedGroups;
  private final MapServer maps;
  private final Enrolment enrolment;
  private final DeleteExchange exchange;
  private final MembershipCheck membership;
  private final StoreGroups groups;
  private final Readiness readiness;
  private final GroupLineage lineage;
  private final PendingWrites pending;
  private final Purge purge;
  private final BanSweep banSweep;
  private final ChunkAges ages;

  /** The heads at the start, until they have their notes. Earlier releases wrote none. */
  private final NavigableMap<Long, Long> unnotedHeads;

  private ClockReading clock = ClockReading.NONE;
  private long agesDueUs = Long.MIN_VALUE;
  private long commit;
  private boolean hasRoom;
  private boolean takesStreams;
  private long failedWrites;
  private long badMessages;

  /**
   * Starts a store.
   *
   * @param storage with everything in it synced
   * @param mapBuilder runs the building of crowd maps; a simulation passes {@code Runnable::run}
   */
  public TraceStore(
      StoreConfig config,
      Storage storage,
      ProgressWitness witness,
      Peers peers,
      Executor mapBuilder) {
    this.groups = new StoreGroups(config.groups());
    List<String> group = groups.groupOf(config.name());
    List<String> others = group.stream().filter(name -> !name.equals(config.name())).toList();
    this.storage = storage;
    this.peers = peers;
    this.ledger = new Ledger(storage, config.incarnation(), config.mapViewerPrefix());
    this.enrolment = new Enrolment(config, group, ledger, witness);
    this.left = new Replica(others.getFirst(), config, enrolment, ledger, peers);
    this.right = new Replica(others.getLast(), config, enrolment, ledger, peers);
    this.stores = config.groups().stream().flatMap(List::stream).toList();
    this.listedGroups = config.groups().stream().map(KnownGroups::name).toList();
    List<List<String>> otherGroups =
        config.groups().stream().filter(other -> !other.equals(group)).toList();
    this.maps = new MapServer(groups.counterpartsOf(config.name()), ledger, peers, mapBuilder);
    this.exchange = new DeleteExchange(ledger, storage, peers, group, otherGroups);
    this.membership = new MembershipCheck(otherGroups, peers, config.incarnation());
    this.readiness = new Readiness(config, ledger, enrolment, exchange, left, right);
    this.lineage = new GroupLineage(config, ledger, left, right);
    this.pending = new PendingWrites(ledger, peers);
    this.purge = new Purge(ledger, storage);
    this.banSweep = new BanSweep(ledger, storage);
    this.ages = new ChunkAges(config.name(), ledger, storage);
    unnotedHeads = new TreeMap<>(ledger.heads());
    hasRoom = storage.hasRoom();
    readiness.seekVoucher();
  }

  @Override
  public void receive(String from, byte[] bytes, long nowUs) {
    if (readiness.isReplaced()) {
      return;
    }
    try {
      TraceMessage message = TraceCodec.decode(bytes);
      if (!(message instanceof Status) && readiness.isMisplaced()) {
        return;
      }
      if (message instanceof Upload upload) {
        Digest id = Digest.of(bytes);
        if (!upload.first() || ledger.deletes().refuses(upload.chunk())) {
          take(from, id, upload.chunk(), nowUs);
        } else if (!enrolment.stands()
            || !membership.hold(laterUs -> take(from, id, upload.chunk(), laterUs), nowUs)) {
          pending.finish(result -> pending.tell(from, id, result), UploadResult.RETRY);
        }
      } else if (message instanceof MapQuery query) {
        if (readiness.knowsRecentDeletes(nowUs)) {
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
    if (readiness.isReplaced()) {
      enrolment.synced();
      pending.turnAllAway();
      return;
    }
    if (readiness.isMisplaced()) {
      pending.turnAllAway();
      return;
    }
    boolean news = true;
    boolean squeezesIn = false;
    boolean voted = enrolment.stands();
    try {
      exchange.write();
      readiness.seekVoucher();
      if (readiness.caughtUp() || (left.caughtUpFrom() && right.caughtUpFrom())) {
        enrolment.claimId(hasRoom, storage::makeRoomToErase);
        lineage.draw(hasRoom);
      }
      ages.compare(peersClocks(nowUs));
      if (nowUs >= agesDueUs) {
        agesDueUs = nowUs + AGES_US;
        ages.tick(hasRoom, readiness.remembersDeletes(), () -> mayMark(clock.keep()));
      }
      if (readiness.caughtUp()
          && enrolment.isVouchedFor()
          && !enrolment.done()
          && exchange.unjoinedGroup().isEmpty()) {
        enrolment.advance(storage::makeRoomToErase);
      }
      if (hasRoom && enrolment.stands() && !unnotedHeads.isEmpty()) {
        Map.Entry<Long, Long> head = unnotedHeads.firstEntry();
        ledger.noteLeftOut(head.getKey(), head.getValue());
        unnotedHeads.remove(head.getKey());
      }
      if (readiness.remembersDeletes()) {
        banSweep.tick();
      }
      purge.tick(nowUs);
      squeezesIn = lacksLittle() && storage.makeRoomToErase();
      news = ledger.sync() || voted != enrolment.stands();
    } catch (WriteFailedException e) {
      recover();
    }
    commit++;
    hasRoom = storage.hasRoom();
    takesStreams = hasRoom || squeezesIn;
    enrolment.synced();
    readiness.update();
    pending.settle(left, right, nowUs);
    if (!lineage.isStray()) {
      left.feed(commit, right, nowUs);
      right.feed(commit, left, nowUs);
    }
    left.report(
        commit, news, pending.size() > 0, takesStreams, enrolment.stands(), clock, right, nowUs);
    right.report(
        commit, news, pending.size() > 0, takesStreams, enrolment.stands(), clock, left, nowUs);
    maps.tick(nowUs);
    membership.tick(nowUs);
    exchange.answer();
    if (ledger.joined()) {
      Stream<Replica> unfed = hasRoom ? Stream.empty() : Stream.of(left, right);
      exchange.follow(
          unfed
              .filter(peer -> !peer.hadSameDeletes(0) && !peer.isForeign())
              .map(Replica::name)
              .toList(),
          !enrolment.isVouchedFor(),
          nowUs);
    } else if (readiness.caughtUp()) {
      exchange.join(nowUs);
    }
  }

  /** Call before each tick, if traces are to expire. */
  public void expire(ClockReading reading) {
    clock = reading;
    ages.advance(reading);
  }

  public ChunkAges.Marks marks() {
    return ages.marks();
  }

  /** Takes both peers' {@link #marks}, and returns false if it cannot yet. */
  public boolean learnAges(ChunkAges.Marks one, ChunkAges.Marks other, Optional<Duration> keep) {
    try {
      if (!clock.equals(ClockReading.NONE) && mayMark(keep)) {
        ages.learn(one, other, keep);
        return true;
      }
    } catch (WriteFailedException e) {
      recover();
    }
    return false;
  }

  private boolean mayMark(Optional<Duration> keep) {
    return readiness.remembersDeletes()
        && (hasRoom || (keep.isPresent() && storage.makeRoomToErase()));
  }

  /** Saves a chunk or a tombstone on two stores, and calls {@code done} exactly once. */
  public void save(Entry entry, Consumer<UploadResult> done, long nowUs) {
    try {
      if (ledger.deletes().refuses(entry)) {
        pending.finish(done, UploadResult.REFUSED);
      } else if (pending.size() >= PendingWrites.MAX_WAITING || !mayTake(entry)) {
        pending.finish(done, UploadResult.RETRY);
      } else {
        pending.add(new PendingWrites.Waiter(entry, ledger.add(entry), commit + 1, nowUs, done));
      }
    } catch (BadInputException e) {
      pending.finish(done, UploadResult.REFUSED);
    } catch (WriteFailedException e) {
      recover();
      pending.finish(done, UploadResult.RETRY);
    }
  }

  /** As {@link #save}, for each of a backup's chunks that crowd maps had left out. */
  public void saveLeftOut(List<Entry> chunks, Consumer<UploadResult> done, long nowUs) {
    List<Entry> wanted = chunks.stream().filter(it -> !ledger.deletes().refuses(it)).toList();
    boolean takesAll =
        pending.size() + wanted.size() <= PendingWrites.MAX_WAITING
            && wanted.stream().allMatch(this::mayTake);
    long failedBefore = failedWrites;
    try {
      if (takesAll) {
        ledger.leaveOutNext(wanted);
      }
    } catch (WriteFailedException e) {
      recover();
    }
    for (Entry chunk : chunks) {
      // A failed write may have taken the note with it.
      if (takesAll && failedWrites == failedBefore) {
        save(chunk, done, nowUs);
      } else {
        pending.finish(done, UploadResult.RETRY);
      }
    }
  }

  public boolean isLeftOut(Entry.Chunk chunk) {
    return ledger.isLeftOut(chunk);
  }

  /**
   * As {@link Ledger#page}, but nothing while this store may lack a chunk or hold a deleted one.
   */
  public Optional<List<Entry>> read(byte @Nullable [] afterKey, int maxBytes, boolean withNotes) {
    return readiness.isCurrent()
        ? Optional.of(ledger.page(afterKey, maxBytes, withNotes))
        : Optional.empty();
  }

  /** Changes only when the whole group begins from nothing; 0 until this disk has learned it. */
  public long lineage() {
    return ledger.lineage();
  }

  public Map<Long, Long> heads() {
    return Map.copyOf(ledger.heads());
  }

  /** The node no longer speaks to a store that has left its cluster file. */
  public void heedOnly(Predicate<String> listed) {
    membership.heedOnly(listed);
  }

  /** Those of which it holds chunks. */
  public List<Digest> shows() {
    return ledger.shows();
  }

  public ChunkCount chunksUnder(Tombstone tombstone) {
    return ledger.chunksUnder(tombstone);
  }

  public KnownGroups knownGroups() {
    return ledger.knownGroups();
  }

  /** The removed groups that its cluster file lacks too, each with the change that removed it. */
  public Map<String, Integer> forgottenGroups() {
    Map<String, Integer> forgotten = ledger.knownGroups().removed();
    listedGroups.forEach(forgotten::remove);
    return forgotten;
  }

  /**
   * Takes what another group's {@link #forgottenGroups} has for this one, or 0. The store then
   * votes only if a later change has added its group again, so an old answer does no harm.
   */
  public void hearForgotten(int change) {
    enrolment.hearForgotten(change);
  }

  public StoreHealth health(long nowUs) {
    List<String> silent = readiness.silentPeers(nowUs);
    return new StoreHealth(
        readiness.isCurrent(),
        hasRoom,
        enrolment.stands(),
        readiness.obstacle(hasRoom, nowUs),
        ledger.unpurgedDeletes() + exchange.unwrittenDeletes() + (banSweep.isDone() ? 0 : 1),
        2 - silent.size(),
        ledger.entries(),
        Math.max(left.behind(), right.behind()),
        pending.size(),
        pending.answered(UploadResult.SAVED),
        pending.answered(UploadResult.REFUSED),
        pending.answered(UploadResult.RETRY),
        failedWrites,
        purge.failures(),
        maps.dropped(),
        badMessages,
        purge.failure(),
        silent);
  }

  private void take(String site, Digest id, Entry.Chunk chunk, long nowUs) {
    if (!isInGeneration(chunk) && enrolment.stands()) {
      Digest show = chunk.show();
      peers.send(
          site, TraceCodec.encode(new ShowGeneration(show, ledger.deletes().generation(show))));
    }
    save(chunk, result -> pending.tell(site, id, result), nowUs);
  }

  private void receiveFromStore(String from, TraceMessage message, long nowUs) {
    Replica peer = from.equals(left.name()) ? left : from.equals(right.name()) ? right : null;
    if (peer != null
        && !(message instanceof Status)
        && (!peer.hasSpoken() || peer.isForeign() || lineage.isStray())) {
      return;
    }
    switch (message) {
      case Status status when peer != null -> {
        peer.receive(status, nowUs);
        lineage.adopt(peer, hasRoom);
        pending.settle(left, right, nowUs);
      }
      case Forward forward when peer != null -> {
        if (takesStreams) {
          peer.receive(forward);
        }
      }
      case Declined declined when peer != null -> {
        if (takesStreams) {
          peer.receive(declined);
        }
      }
      case SampleQuery query -> {
        if (readiness.isCurrent()) {
          maps.receive(from, query);
        }
      }
      case SampleReply reply -> maps.receive(from, reply);
      case TombstoneQuery query -> {
        // A peer asks the third store too. A group that joins takes this list for the whole.
        if (readiness.caughtUp()
            || peer != null
            || (query.joining().isEmpty() && enrolment.isOnDisk() && lineage.isShared())) {
          exchange.receive(from, query);
        }
      }
      case MembershipQuery query -> {
        if (!ledger.knownGroups().removed().containsKey(KnownGroups.name(groups.groupOf(from)))) {
          peers.send(from, TraceCodec.encode(new MembershipReply(query.number())));
        }
      }
      case MembershipReply reply -> membership.receive(from, reply, nowUs);
      case TombstoneReply reply -> exchange.receive(from, reply, nowUs);
      default -> badMessages++;
    }
  }

  private List<ClockReading> peersClocks(long nowUs) {
    return Stream.of(left, right)
        .filter(peer -> peer.linked(nowUs))
        .flatMap(peer -> Stream.ofNullable(peer.standing()))
        .map(Standing::clock)
        .filter(reading -> !reading.equals(ClockReading.NONE))
        .toList();
  }

  /** Whether its peers expect another process under its id, which its connections would deafen. */
  public boolean isInTheWay() {
    return readiness.isReplaced() || readiness.isMisplaced();
  }

  /** A full store that restarts a few megabytes behind may copy those, and so serve an export. */
  private boolean lacksLittle() {
    long entries = Math.max(left.toTakeOver(), right.toTakeOver());
    return !hasRoom && !readiness.caughtUp() && entries > 0 && entries <= Replica.MAX_UNCONFIRMED;
  }

  private boolean mayTake(Entry entry) {
    return entry instanceof Entry.Chunk chunk
        ? hasRoom && enrolment.stands() && isInGeneration(chunk)
        : readiness.remembersDeletes() && storage.makeRoomToErase();
  }

  private boolean isInGeneration(Entry.Chunk chunk) {
    return chunk.generation() == ledger.deletes().generation(chunk.show());
  }

  /** Empty while it may have lost some that it has confirmed. */
  public Optional<Deletes> deletes() {
    return readiness.remembersDeletes() ? Optional.of(ledger.deletes()) : Optional.empty();
  }

  /** Whether it is known to hold all that it has confirmed. */
  public boolean isIntact() {
    return readiness.isCurrent() || readiness.remembersDeletes();
  }

  /** Unsynced entries may be gone, and their positions used again, so nobody may wait on one. */
  private void recover() {
    failedWrites++;
    hasRoom = false;
    takesStreams = false;
    ledger.reload();
    exchange.startOver();
    purge.startOver();
    banSweep.startOver();
    pending.turnAllAway();
  }
}
