package com.lumendome.traces.store;

import com.lumendome.control.ControlLog;
import com.lumendome.control.Format;
import com.lumendome.control.history.Ancestry.EntryName;
import com.lumendome.machine.PeerMachine;
import com.lumendome.machine.Peers;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.traces.Deletes;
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
import com.lumendome.traces.wire.TraceMessage.Upload;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Collectors;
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
 * which is to acknowledge or to confirm, only once its {@link Enrolment} stands.
 *
 * <p>Deletes come from the control log. One has succeeded once two stores of each group have synced
 * it, so one of the two that an upload needs always knows of it.
 */
public final class TraceStore implements PeerMachine {
  /** Follows the id of a peer that must restart before this store can be ready. */
  public static final String OTHER_GROUP = " was started with a map in which its group is not ";

  private static final long AGES_US = 1_000_000;

  private final Storage storage;
  private final Peers peers;
  private final Ledger ledger;
  private final Replica left;
  private final Replica right;
  private final String name;
  private final MapServer maps;
  private final Enrolment enrolment;
  private final ErasureFollower erasures;
  private final Readiness readiness;
  private final GroupLineage lineage;
  private final PendingWrites pending;
  private final Purge purge;
  private final BanSweep banSweep;
  private final ChunkAges ages;

  /** The heads at the start, until they have their notes. Earlier releases wrote none. */
  private final NavigableMap<Long, Long> unnotedHeads;

  private Set<String> stores = Set.of();
  private boolean sealed;

  /**
   * Before an upgrade ends, the disk may have been with release 0.6.1, whose deletes pass them by.
   */
  private boolean doubtsKeptMaps;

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
      ControlLog log,
      Storage storage,
      ProgressWitness witness,
      Peers peers,
      Executor mapBuilder) {
    List<String> others = config.group().stream().filter(it -> !it.equals(config.name())).toList();
    this.name = config.name();
    this.storage = storage;
    this.peers = peers;
    this.ledger = new Ledger(storage, config.incarnation(), config.mapViewerPrefix());
    this.enrolment = new Enrolment(config, ledger, witness);
    this.erasures = new ErasureFollower(log, ledger, storage);
    this.left = new Replica(others.getFirst(), config, enrolment, erasures, ledger, peers);
    this.right = new Replica(others.getLast(), config, enrolment, erasures, ledger, peers);
    this.maps = new MapServer(ledger, peers, mapBuilder);
    this.readiness = new Readiness(enrolment, erasures, left, right);
    this.lineage = new GroupLineage(config, ledger, left, right);
    this.pending = new PendingWrites(ledger, erasures, peers);
    this.purge = new Purge(ledger, storage);
    this.banSweep = new BanSweep(ledger, storage);
    this.ages = new ChunkAges(config.name(), ledger, storage);
    unnotedHeads = new TreeMap<>(ledger.heads());
    doubtsKeptMaps = !log.has(Format.OF_0_7);
    hasRoom = storage.hasRoom();
    useGroups(List.of(config.group()), List.of(config.group()));
  }

  /**
   * Takes the groups of the map in force.
   *
   * @param open those that are not sealed. If this store is in none, it saves nothing more
   */
  public void useGroups(List<List<String>> all, List<List<String>> open) {
    stores =
        Stream.concat(all.stream().flatMap(List::stream), Stream.of(left.name(), right.name()))
            .collect(Collectors.toSet());
    maps.sampleFrom(new StoreGroups(all).counterpartsOf(name));
    sealed = open.stream().noneMatch(group -> group.contains(name));
    if (sealed) {
      pending.turnAllAway();
    }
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
        take(from, Digest.of(bytes), upload.chunk(), nowUs);
      } else if (message instanceof MapQuery query) {
        if (readiness.knowsRecentDeletes(nowUs) && !doubtsKeptMaps) {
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
      erasures.write();
      if (doubtsKeptMaps && makeRoom()) {
        ledger.dropKeptMaps();
        doubtsKeptMaps = false;
      }
      if (readiness.caughtUp() || (left.caughtUpFrom() && right.caughtUpFrom())) {
        enrolment.claimId(hasRoom, storage::makeRoomToErase);
        lineage.draw(erasures, this::makeRoom);
      }
      ages.compare(peersClocks(nowUs));
      if (nowUs >= agesDueUs) {
        agesDueUs = nowUs + AGES_US;
        ages.tick(hasRoom, readiness.isInService(hasRoom), () -> mayMark(clock.keep()));
      }
      if (readiness.caughtUp()
          && enrolment.hasDeletes()
          && !enrolment.done()
          && !(maps.hasOtherGroups() && erasures.lacksOldDeletes())) {
        enrolment.advance(storage::makeRoomToErase);
      }
      if (hasRoom && enrolment.stands() && !unnotedHeads.isEmpty()) {
        Map.Entry<Long, Long> head = unnotedHeads.firstEntry();
        ledger.noteLeftOut(head.getKey(), head.getValue());
        unnotedHeads.remove(head.getKey());
      }
      if (enrolment.hasDeletes()) {
        banSweep.tick();
      }
      purge.tick(nowUs);
      squeezesIn = lacksLittle() && storage.makeRoomToErase();
      boolean wrote = ledger.sync();
      erasures.synced();
      enrolment.compareWith(erasures);
      news = wrote || voted != enrolment.stands();
    } catch (WriteFailedException e) {
      recover();
    }
    commit++;
    hasRoom = storage.hasRoom();
    takesStreams = hasRoom || squeezesIn;
    enrolment.synced();
    readiness.update();
    pending.settle(left, right, nowUs);
    if (!keepsApart()) {
      left.feed(commit, right, nowUs);
      right.feed(commit, left, nowUs);
    }
    // With two sealed stores the third saves nothing either, whatever its map says.
    boolean confirms = enrolment.stands() && !sealed;
    left.report(commit, news, pending.size() > 0, takesStreams, confirms, clock, right, nowUs);
    right.report(commit, news, pending.size() > 0, takesStreams, confirms, clock, left, nowUs);
    try {
      maps.tick(hasRoom, nowUs);
    } catch (WriteFailedException e) {
      recover();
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
    return readiness.isInService(hasRoom)
        && (hasRoom || (keep.isPresent() && storage.makeRoomToErase()));
  }

  public boolean isSealed() {
    return sealed;
  }

  /** Whether its disk has every delete of the control log up to this entry. */
  public boolean hasErasedThrough(EntryName entry) {
    return erasures.hasFollowedTo(entry);
  }

  /** The one in which it saves the show now. */
  public int generation(Digest show) {
    return erasures.generation(show);
  }

  /** Those that a delete of the show must close and erase. */
  public Set<Integer> generationsOf(Digest show) {
    return Stream.concat(ledger.generationsOf(show).stream(), Stream.of(generation(show)))
        .collect(Collectors.toSet());
  }

  /** Tells it the name behind a ban of the log, which spares it a search of its disk. */
  public void nameBanned(Tombstone viewer) {
    try {
      erasures.name(viewer);
    } catch (WriteFailedException e) {
      recover();
    }
  }

  /** Saves a chunk on two stores, and calls {@code done} exactly once. */
  public void save(Entry.Chunk entry, Consumer<UploadResult> done, long nowUs) {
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
  public void saveLeftOut(List<Entry.Chunk> chunks, Consumer<UploadResult> done, long nowUs) {
    List<Entry.Chunk> wanted = chunks.stream().filter(it -> !ledger.deletes().refuses(it)).toList();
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
    for (Entry.Chunk chunk : chunks) {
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

  /** Those of which it holds chunks. */
  public List<Digest> shows() {
    return ledger.shows();
  }

  public ChunkCount chunksUnder(Tombstone tombstone) {
    return ledger.chunksUnder(tombstone);
  }

  public ChunkCount chunksOf(Digest show) {
    return ledger.chunksOf(show);
  }

  public StoreHealth health(long nowUs) {
    List<String> silent = readiness.silentPeers(nowUs);
    return new StoreHealth(
        readiness.isCurrent(),
        hasRoom,
        enrolment.stands(),
        readiness.obstacle(hasRoom, sealed, nowUs),
        ledger.unpurgedDeletes()
            + erasures.unwritten()
            + (banSweep.isDone() && !mayLackErasure() ? 0 : 1),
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
    if (!isInGeneration(chunk)
        && enrolment.stands()
        && (left.takesCopies(nowUs) || right.takesCopies(nowUs))) {
      Digest show = chunk.show();
      peers.send(site, TraceCodec.encode(new ShowGeneration(show, generation(show))));
    }
    save(chunk, result -> pending.tell(site, id, result), nowUs);
  }

  private void receiveFromStore(String from, TraceMessage message, long nowUs) {
    Replica peer = from.equals(left.name()) ? left : from.equals(right.name()) ? right : null;
    if (peer != null
        && !(message instanceof Status)
        && (!peer.hasSpoken() || peer.isForeign() || keepsApart())) {
      return;
    }
    switch (message) {
      case Status status when peer != null -> {
        peer.receive(status, nowUs);
        lineage.adopt(peer, this::makeRoom);
        pending.settle(left, right, nowUs);
      }
      case Forward forward when peer != null -> {
        if (takesStreams && erasures.knowsCluster()) {
          peer.receive(forward);
        }
      }
      case Declined declined when peer != null -> {
        peer.receive(declined, this::makeRoom);
      }
      case SampleQuery query -> {
        if (readiness.isCurrent()) {
          maps.receive(from, query);
        }
      }
      case SampleReply reply -> maps.receive(from, reply);
      case TombstoneQuery _ -> {}
      case MembershipQuery query ->
          peers.send(from, TraceCodec.encode(new MembershipReply(query.number())));
      default -> badMessages++;
    }
  }

  private boolean mayLackErasure() {
    return erasures.hasStrays()
        || erasures.isBehind(left.logMark())
        || erasures.isBehind(right.logMark());
  }

  private boolean keepsApart() {
    return lineage.isStray() || readiness.isFromLostHistory();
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

  private boolean makeRoom() {
    return hasRoom || storage.makeRoomToErase();
  }

  private boolean mayTake(Entry.Chunk chunk) {
    return hasRoom && !sealed && enrolment.stands() && isInGeneration(chunk);
  }

  private boolean isInGeneration(Entry.Chunk chunk) {
    return chunk.generation() == generation(chunk.show());
  }

  public Deletes deletes() {
    return ledger.deletes();
  }

  /** Whether it is known to hold all that it has confirmed. */
  public boolean isIntact() {
    return readiness.isCurrent() || readiness.isInService(hasRoom);
  }

  /** Unsynced entries may be gone, and their positions used again, so nobody may wait on one. */
  private void recover() {
    failedWrites++;
    hasRoom = false;
    takesStreams = false;
    ledger.reload();
    erasures.startOver();
    purge.startOver();
    banSweep.startOver();
    pending.turnAllAway();
  }
}
