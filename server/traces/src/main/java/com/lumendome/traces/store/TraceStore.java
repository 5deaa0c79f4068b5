package com.lumendome.traces.store;

import com.lumendome.machine.PeerMachine;
import com.lumendome.machine.Peers;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.traces.Deletes;
import com.lumendome.traces.KnownGroups;
import com.lumendome.traces.StoreGroups;
import com.lumendome.traces.UploadResult;
import com.lumendome.traces.disk.ChunkAges;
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
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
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

  private static final String CATCHING_UP = "it has not yet caught up from both peers";
  private static final String REPLACED = "another process has taken over its id. Stop this one";
  private static final long AGES_US = 1_000_000;
  private static final String HOLDS_DELETED =
      "its disk is so full that it cannot erase deleted traces";

  /**
   * Which store this is.
   *
   * @param incarnation a random number, new at every start
   * @param mapViewerPrefix only viewers whose names start with this feed crowd maps
   * @param place its address and folder, which change when it is moved
   * @param lostGroup why its group must not begin from nothing, if it must not
   * @param addresses gives a store's address in the cluster file as it is now
   */
  public record Config(
      String name,
      List<List<String>> groups,
      long incarnation,
      String mapViewerPrefix,
      String place,
      Optional<String> lostGroup,
      Function<String, Optional<String>> addresses) {
    /** For a simulation in which no store moves. */
    public Config(
        String name, List<List<String>> groups, long incarnation, String mapViewerPrefix) {
      this(
          name,
          groups,
          incarnation,
          mapViewerPrefix,
          name,
          Optional.empty(),
          _ -> Optional.empty());
    }

    /** As a status carries it. */
    long addressHash(String store) {
      return addresses.apply(store).map(StoreGroups::hash).orElse(0L);
    }
  }

  /**
   * How the store is doing. The counts from {@code saved} on are since it started.
   *
   * @param obstacle why it is not ready; null if it is
   * @param unpurgedDeletes those whose chunks may still have bytes on this disk
   * @param purgeFailure why they do, if the last attempt failed
   * @param entries chunks and tombstones taken or copied, ever
   * @param peersBehind how many of them the peer that lags most lacks
   * @param turnedAway writes that heard RETRY
   */
  public record Health(
      boolean caughtUp,
      boolean hasRoom,
      boolean votes,
      @Nullable String obstacle,
      int unpurgedDeletes,
      int linkedPeers,
      long entries,
      long peersBehind,
      int waiting,
      long saved,
      long refused,
      long turnedAway,
      long failedWrites,
      long failedPurges,
      long droppedMapQueries,
      long badMessages,
      @Nullable String purgeFailure,
      List<String> silentPeers) {}

  private final Config config;
  private final Storage storage;
  private final Peers peers;
  private final Ledger ledger;
  private final Replica left;
  private final Replica right;
  private final List<String> stores;
  private final MapServer maps;
  private final Enrolment enrolment;
  private final DeleteExchange exchange;
  private final PendingWrites pending;
  private final Purge purge;
  private final ChunkAges ages;
  private ClockReading clock = ClockReading.NONE;
  private long agesDueUs = Long.MIN_VALUE;
  private long commit;
  private boolean hasRoom;
  private boolean takesStreams;
  private boolean caughtUp;

  /**
   * Whether it has had all of both peers' tombstones, which a full store can without catching up.
   */
  private boolean matchedDeletes;

  private long failedWrites;
  private long badMessages;

  /**
   * Starts a store.
   *
   * @param storage with everything in it synced
   * @param mapBuilder runs the building of crowd maps; a simulation passes {@code Runnable::run}
   */
  public TraceStore(
      Config config, Storage storage, ProgressWitness witness, Peers peers, Executor mapBuilder) {
    List<String> group = new StoreGroups(config.groups()).groupOf(config.name());
    List<String> others = group.stream().filter(name -> !name.equals(config.name())).toList();
    this.config = config;
    this.storage = storage;
    this.peers = peers;
    this.ledger = new Ledger(storage, config.incarnation(), config.mapViewerPrefix());
    this.enrolment = new Enrolment(config, group, ledger, witness);
    this.left = new Replica(others.getFirst(), config, enrolment, ledger, peers);
    this.right = new Replica(others.getLast(), config, enrolment, ledger, peers);
    this.stores = config.groups().stream().flatMap(List::stream).toList();
    List<List<String>> otherGroups =
        config.groups().stream().filter(other -> !other.equals(group)).toList();
    this.maps = new MapServer(otherGroups, ledger, peers, mapBuilder);
    this.exchange = new DeleteExchange(ledger, storage, peers, group, otherGroups);
    this.pending = new PendingWrites(ledger, peers);
    this.purge = new Purge(ledger, storage);
    this.ages = new ChunkAges(config.name(), ledger, storage);
    hasRoom = storage.hasRoom();
    seekVoucher();
  }

  @Override
  public void receive(String from, byte[] bytes, long nowUs) {
    if (isReplaced()) {
      return;
    }
    try {
      TraceMessage message = TraceCodec.decode(bytes);
      if (!(message instanceof Status) && isMisplaced()) {
        return;
      }
      if (message instanceof Upload upload) {
        Digest id = Digest.of(bytes);
        Digest show = upload.chunk().show();
        if (!isInGeneration(upload.chunk()) && enrolment.stands()) {
          peers.send(
              from, TraceCodec.encode(new ShowGeneration(show, ledger.deletes().generation(show))));
        }
        save(upload.chunk(), result -> pending.tell(from, id, result), nowUs);
      } else if (message instanceof MapQuery query) {
        if (knowsRecentDeletes(nowUs)) {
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
    if (isReplaced()) {
      enrolment.synced();
      pending.turnAllAway();
      return;
    }
    if (isMisplaced()) {
      pending.turnAllAway();
      return;
    }
    boolean news = true;
    boolean squeezesIn = false;
    boolean voted = enrolment.stands();
    try {
      exchange.write();
      seekVoucher();
      if (caughtUp || (left.caughtUpFrom() && right.caughtUpFrom())) {
        enrolment.claimId(hasRoom, storage::makeRoomToErase);
        drawOrigin();
      }
      ages.compare(peersClocks(nowUs));
      if (nowUs >= agesDueUs) {
        agesDueUs = nowUs + AGES_US;
        ages.tick(hasRoom, remembersDeletes(), () -> mayMark(clock.keep()));
      }
      if (caughtUp
          && enrolment.isVouchedFor()
          && !enrolment.done()
          && exchange.unjoinedGroup().isEmpty()) {
        enrolment.advance(storage::makeRoomToErase);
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
    caughtUp =
        caughtUp
            || (left.handedOver()
                && right.handedOver()
                && enrolment.holdsId()
                && lostGroup().isEmpty());
    matchedDeletes = matchedDeletes || (left.hadSameDeletes(0) && right.hadSameDeletes(0));
    pending.settle(left, right, nowUs);
    if (!isStray()) {
      left.feed(commit, right, nowUs);
      right.feed(commit, left, nowUs);
    }
    left.report(
        commit, news, pending.size() > 0, takesStreams, enrolment.stands(), clock, right, nowUs);
    right.report(
        commit, news, pending.size() > 0, takesStreams, enrolment.stands(), clock, left, nowUs);
    maps.tick(nowUs);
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
    } else if (caughtUp) {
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
    return remembersDeletes() && (hasRoom || (keep.isPresent() && storage.makeRoomToErase()));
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

  /**
   * As {@link Ledger#page}, but nothing while this store may lack a chunk or hold a deleted one.
   */
  public Optional<List<Entry>> read(byte @Nullable [] afterKey, int maxBytes, boolean withNotes) {
    return isCurrent() ? Optional.of(ledger.page(afterKey, maxBytes, withNotes)) : Optional.empty();
  }

  /** Changes only when the whole group begins from nothing; 0 until this disk has learned it. */
  public long origin() {
    return ledger.origin();
  }

  /** Those of which it holds chunks. */
  public List<Digest> shows() {
    return ledger.shows();
  }

  public long chunksUnder(Tombstone tombstone) {
    return ledger.chunksUnder(tombstone);
  }

  public KnownGroups knownGroups() {
    return ledger.knownGroups();
  }

  public Health health(long nowUs) {
    List<String> silent = silentPeers(nowUs);
    return new Health(
        isCurrent(),
        hasRoom,
        enrolment.stands(),
        obstacle(nowUs),
        ledger.unpurgedDeletes() + exchange.unwrittenDeletes(),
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

  private void receiveFromStore(String from, TraceMessage message, long nowUs) {
    Replica peer = from.equals(left.name()) ? left : from.equals(right.name()) ? right : null;
    if (peer != null
        && !(message instanceof Status)
        && (!peer.hasSpoken() || peer.isForeign() || isStray())) {
      return;
    }
    switch (message) {
      case Status status when peer != null -> {
        peer.receive(status, nowUs);
        adoptOrigin(peer);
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
        if (isCurrent()) {
          maps.receive(from, query);
        }
      }
      case SampleReply reply -> maps.receive(from, reply);
      case TombstoneQuery query -> {
        // A peer asks the third store too. A group that joins takes this list for the whole.
        if (caughtUp || peer != null || (query.joining().isEmpty() && enrolment.isOnDisk())) {
          exchange.receive(from, query);
        }
      }
      case TombstoneReply reply -> exchange.receive(from, reply, nowUs);
      default -> badMessages++;
    }
  }

  private void seekVoucher() {
    if (!enrolment.isVouchedFor()
        && (left.vouches() || right.vouches() || exchange.heardAnotherGroup())) {
      enrolment.vouchFor();
    }
  }

  /** With no origin to show, its disk would pass for a good one at a peer whose disk is empty. */
  private boolean isStray() {
    return ledger.origin() == 0 && (left.isForeign() || right.isForeign());
  }

  /** Before it takes anything from that peer. */
  private void adoptOrigin(Replica peer) {
    Standing theirs = peer.standing();
    if (ledger.origin() == 0
        && hasRoom
        && theirs != null
        && theirs.origin() != 0
        && peer.agrees()
        && !isStray()) {
      ledger.recordOrigin(theirs.origin());
    }
  }

  /** If no disk of the group has an origin, the store whose id sorts first gives them one. */
  private void drawOrigin() {
    if (ledger.origin() == 0 && hasRoom && leavesOriginToUs(left) && leavesOriginToUs(right)) {
      ledger.recordOrigin(StoreGroups.hash("origin " + config.incarnation()));
    }
  }

  private boolean leavesOriginToUs(Replica peer) {
    Standing theirs = peer.standing();
    return theirs != null && theirs.origin() == 0 && config.name().compareTo(peer.name()) < 0;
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
    return isReplaced() || isMisplaced();
  }

  /** It then falls silent, since its peers would hear two stores under one id. */
  private boolean isReplaced() {
    return caughtUp && !enrolment.holdsId();
  }

  /**
   * Whether it has started where a peer does not expect it, as the former process of a moved store
   * does. It then makes no claim, and is silent until that peer's cluster file changes.
   */
  private boolean isMisplaced() {
    return misplacedBy().isPresent();
  }

  private Optional<Replica> misplacedBy() {
    return caughtUp
        ? Optional.empty()
        : Stream.of(left, right).filter(Replica::expectsUsElsewhere).findFirst();
  }

  private Optional<String> lostGroup() {
    return config.lostGroup().filter(_ -> ledger.knownGroups().names().isEmpty());
  }

  /** A full store that restarts a few megabytes behind may copy those, and so serve an export. */
  private boolean lacksLittle() {
    long entries = Math.max(left.toTakeOver(), right.toTakeOver());
    return !hasRoom && !caughtUp && entries > 0 && entries <= Replica.MAX_UNCONFIRMED;
  }

  private boolean mayTake(Entry entry) {
    return entry instanceof Entry.Chunk chunk
        ? hasRoom && enrolment.stands() && isInGeneration(chunk)
        : remembersDeletes() && storage.makeRoomToErase();
  }

  private boolean isInGeneration(Entry.Chunk chunk) {
    return chunk.generation() == ledger.deletes().generation(chunk.show());
  }

  /** Empty while it may have lost some that it has confirmed. */
  public Optional<Deletes> deletes() {
    return remembersDeletes() ? Optional.of(ledger.deletes()) : Optional.empty();
  }

  /** Whether it is known to hold all that it has confirmed. */
  public boolean isIntact() {
    return isCurrent() || remembersDeletes();
  }

  private boolean remembersDeletes() {
    return enrolment.stands() || (matchedDeletes && enrolment.isOnDisk());
  }

  private boolean isCurrent() {
    return caughtUp && !isReplaced() && exchange.unwrittenDeletes() == 0;
  }

  private @Nullable String obstacle(long nowUs) {
    if (isReplaced()) {
      return REPLACED;
    }
    Optional<Replica> misplacedBy = misplacedBy();
    if (misplacedBy.isPresent()) {
      return "the cluster file of %s gives it another address. Stop it if the store has moved away, or else copy the file there"
          .formatted(misplacedBy.get().name());
    }
    if (!hasRoom) {
      return exchange.unwrittenDeletes() > 0 ? HOLDS_DELETED : "its disk is full";
    }
    if (!caughtUp) {
      return disagreement().or(this::lostGroup).orElseGet(() -> catchingUp(nowUs));
    }
    if (!enrolment.isVouchedFor()) {
      return "its whole group was stopped, so it needs the deletes of another group. Two stores of one must be up, with a cluster file that lists "
          + enrolment.group();
    }
    if (!enrolment.done()) {
      return exchange
          .unjoinedGroup()
          .map(
              group ->
                  "it has not yet copied the deletes of %s. Two of those must be up, with a cluster file that lists %s"
                      .formatted(KnownGroups.name(group), enrolment.group()))
          .orElse(CATCHING_UP);
    }
    return enrolment.stands()
        ? null
        : "its group " + enrolment.group() + " was replaced or forgotten";
  }

  private Optional<String> disagreement() {
    return Stream.of(left, right)
        .filter(peer -> !peer.agrees())
        .findFirst()
        .map(
            peer ->
                peer.isForeign()
                    ? "its disk and that of %s are from before and after the group was rebuilt. Start the store that has the older one with an empty folder"
                        .formatted(peer.name())
                    : peer.name() + OTHER_GROUP + enrolment.group());
  }

  private String catchingUp(long nowUs) {
    List<String> silent = silentPeers(nowUs);
    return silent.isEmpty() || enrolment.stands()
        ? CATCHING_UP
        : "%s. It cannot prove that its disk is current, so it saves nothing until it hears from %s"
            .formatted(CATCHING_UP, String.join(" and ", silent));
  }

  private List<String> silentPeers(long nowUs) {
    return Stream.of(left, right).filter(peer -> !peer.linked(nowUs)).map(Replica::name).toList();
  }

  /** A store that is cut off from both peers could keep a deleted trace in its maps for ever. */
  private boolean knowsRecentDeletes(long nowUs) {
    return isCurrent()
        && Stream.of(left, right).anyMatch(peer -> peer.linked(nowUs) && peer.sharedItsDeletes());
  }

  /** Unsynced entries may be gone, and their positions used again, so nobody may wait on one. */
  private void recover() {
    failedWrites++;
    hasRoom = false;
    takesStreams = false;
    ledger.reload();
    exchange.startOver();
    purge.startOver();
    pending.turnAllAway();
  }
}
