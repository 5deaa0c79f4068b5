package com.lumendome.traces.store;

import static java.util.Comparator.comparing;

import com.lumendome.machine.Peers;
import com.lumendome.traces.DeleteHistory;
import com.lumendome.traces.DiskClaim;
import com.lumendome.traces.KnownGroups;
import com.lumendome.traces.disk.Ledger;
import com.lumendome.traces.disk.Storage;
import com.lumendome.traces.wire.Entry;
import com.lumendome.traces.wire.Entry.Tombstone;
import com.lumendome.traces.wire.TraceCodec;
import com.lumendome.traces.wire.TraceMessage.TombstoneQuery;
import com.lumendome.traces.wire.TraceMessage.TombstoneReply;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Trades tombstones where no stream carries them: with other groups, and with a store's own peers
 * while its disk is full.
 */
final class DeleteExchange {
  private final Ledger ledger;
  private final Storage storage;
  private final Peers peers;
  private final List<String> group;
  private final List<List<String>> otherGroups;
  private final List<String> outsiders;
  private final TombstoneCopier copier;

  /** The last from each store. They are answered after a sync. */
  private final Map<String, TombstoneQuery> queries = new LinkedHashMap<>();

  /** Those that were copied, until the disk takes them. */
  private final Set<Entry> unwritten = new LinkedHashSet<>();

  /**
   * Other groups' lists that are accepted and not yet taken. A blank disk could not tell which of
   * two histories is the cluster's own, so it takes none until it has compared all groups.
   */
  private final List<HeldList> held = new ArrayList<>();

  DeleteExchange(
      Ledger ledger,
      Storage storage,
      Peers peers,
      List<String> group,
      List<List<String>> otherGroups) {
    this.group = group;
    this.ledger = ledger;
    this.storage = storage;
    this.peers = peers;
    this.otherGroups = otherGroups;
    this.outsiders = otherGroups.stream().flatMap(List::stream).toList();
    this.copier = new TombstoneCopier(ledger, peers, this::sinkFor);
  }

  /**
   * A group that joins is noted before it gets the list. So a delete is either in that list, or its
   * answer tells the operator's command of the group.
   */
  void receive(String from, TombstoneQuery query) {
    if (!ledger.joined() && query.joining().isEmpty() && outsiders.contains(from)) {
      return; // A group that is back would take this unfinished list for all that it has missed.
    }
    if (!isNoted(query) && storage.makeRoomToErase()) {
      ledger.add(ledger.knownGroups().note(query.joining(), true));
    }
    queries.put(from, query);
  }

  void receive(String from, TombstoneReply reply, long nowUs) {
    copier.receive(from, reply, nowUs);
    if (!isBlank() || otherGroups.stream().allMatch(this::isRead)) {
      held.forEach(HeldList::take);
      held.clear();
    }
  }

  /** Call before each sync. */
  void write() {
    if (!unwritten.isEmpty() && storage.makeRoomToErase()) {
      unwritten.forEach(ledger::add);
      unwritten.clear();
    }
  }

  /** Deletes that this store knows of, and has not carried out. */
  int unwrittenDeletes() {
    return (int) unwritten.stream().filter(entry -> !KnownGroups.isNote(entry)).count();
  }

  /** Call after each sync. */
  void answer() {
    queries.forEach(
        (store, query) -> {
          if (isNoted(query)) {
            List<Entry> part =
                ledger.tombstones(query.skip(), Math.min(query.count(), TombstoneCopier.PAGE));
            peers.send(
                store,
                TraceCodec.encode(
                    new TombstoneReply(ledger.deletes().fingerprint(), query.skip(), part)));
          }
        });
    queries.clear();
  }

  /**
   * For a store that has joined.
   *
   * @param ownPeers those whose deletes no stream will bring
   * @param awaited whether the store waits for another group's deletes
   */
  void follow(List<String> ownPeers, boolean awaited, long nowUs) {
    copier.follow(outsiders, nowUs);
    copier.chase(
        awaited ? Stream.concat(ownPeers.stream(), outsiders.stream()).toList() : ownPeers, nowUs);
  }

  /** Whether it has copied another group's deletes since the start, or is the only group. */
  boolean heardAnotherGroup() {
    return otherGroups.isEmpty()
        || otherGroups.stream().anyMatch(this::isCopied)
        || ledger.knownGroups().names().stream()
            .noneMatch(name -> Collections.disjoint(KnownGroups.stores(name), group));
  }

  private boolean isCopied(List<String> stores) {
    return unwritten.isEmpty() && held.isEmpty() && isRead(stores);
  }

  private boolean isRead(List<String> stores) {
    return stores.stream().filter(copier::copiedFrom).count() >= 2;
  }

  void join(long nowUs) {
    copier.join(KnownGroups.name(group), outsiders, nowUs);
  }

  /** A group whose deletes this store has yet to copy from two stores, if its disk began empty. */
  Optional<List<String>> unjoinedGroup() {
    return ledger.joined()
        ? Optional.empty()
        : otherGroups.stream().filter(stores -> !isCopied(stores)).min(comparing(this::isRead));
  }

  /** What was copied may have been lost with a failed write. */
  void startOver() {
    held.clear();
    copier.startOver();
  }

  /** A store of another group whose {@link DeleteHistory} clashes with this one's. */
  Optional<String> clashingStore() {
    return copier.refused();
  }

  private TombstoneCopier.Sink sinkFor(String from) {
    return outsiders.contains(from) ? new HeldList(from) : entry -> found(from, entry);
  }

  /** A blank disk has nothing to lose and no delete to pass on, and may have no history yet. */
  private boolean isBlank() {
    return !ledger.joined() && ledger.shows().isEmpty() && ledger.deletes().wholeShows().isEmpty();
  }

  /** Takes nothing until it has seen all, since one claim would make two histories pass for one. */
  private final class HeldList implements TombstoneCopier.Sink {
    private final String from;
    private final DeleteHistory theirs = new DeleteHistory();
    private final List<Tombstone> missing = new ArrayList<>();

    HeldList(String from) {
      this.from = from;
    }

    @Override
    public void add(Entry entry) {
      if (entry instanceof Tombstone tombstone) {
        theirs.learn(tombstone);
        if (!ledger.deletes().has(tombstone)) {
          missing.add(tombstone);
        }
      }
    }

    @Override
    public boolean accept() {
      if (!isBlank() && theirs.clashesWith(ledger.deletes().history())) {
        return false;
      }
      if (held.stream().anyMatch(this::clashesWith)) {
        // Either side may be the one that the operator empties, so both are read again.
        held.forEach(list -> copier.forget(list.from));
        held.clear();
        return false;
      }
      held.add(this);
      return true;
    }

    private boolean clashesWith(HeldList other) {
      return hasHistory() && other.hasHistory() && theirs.clashesWith(other.theirs);
    }

    /** A group that is itself still joining has none. */
    private boolean hasHistory() {
      return theirs.hasBegunAt(from);
    }

    void take() {
      missing.forEach(tombstone -> found(from, tombstone));
    }
  }

  private void found(String from, Entry entry) {
    // Another group also remembers which disks this one had before it was rebuilt.
    if (outsiders.contains(from)
        && DiskClaim.in(entry).filter(claim -> group.contains(claim.store())).isPresent()) {
      return;
    }
    if (entry instanceof Tombstone tombstone && !ledger.deletes().has(tombstone)) {
      unwritten.add(tombstone);
    }
  }

  private boolean isNoted(TombstoneQuery query) {
    return query.joining().isEmpty() || ledger.knownGroups().has(query.joining());
  }
}
