package com.lumendome.traces.store;

import com.lumendome.machine.Peers;
import com.lumendome.traces.DiskClaim;
import com.lumendome.traces.StoreGroups;
import com.lumendome.traces.disk.Ledger;
import com.lumendome.traces.disk.Position;
import com.lumendome.traces.wire.ClockReading;
import com.lumendome.traces.wire.Entry;
import com.lumendome.traces.wire.TraceCodec;
import com.lumendome.traces.wire.TraceMessage.Declined;
import com.lumendome.traces.wire.TraceMessage.Forward;
import com.lumendome.traces.wire.TraceMessage.LogMark;
import com.lumendome.traces.wire.TraceMessage.Stamp;
import com.lumendome.traces.wire.TraceMessage.Standing;
import com.lumendome.traces.wire.TraceMessage.Status;
import com.lumendome.traces.wire.TraceMessage.Vote;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What a store knows of one peer, and the feeding of that peer. Forwarding, repair and catch-up are
 * all the same act: sending a stream from the peer's head on, out of the ledger. So a peer that
 * stops reading costs no memory.
 */
final class Replica {
  private static final long STATUS_US = 200_000;
  private static final long SILENT_US = 1_500_000;
  private static final long RESEND_US = 600_000;
  private static final long NOTES_US = 1_000_000;

  /** About 5 MB: at a round trip of 80 ms, several times the fleet's load. */
  static final int MAX_UNCONFIRMED = 4_096;

  private static final int MESSAGE_BYTES = 256 * 1024;
  private static final int MESSAGES_A_TICK = 8;

  private static final class Cursor {
    long confirmed;
    long sent;
    long movedUs;
    long movedCommit;
  }

  private final String name;
  private final StoreConfig config;
  private final long ownStream;
  private final long groupHash;
  private final long ownDisk;
  private final long ownAddress;
  private final ErasureFollower erasures;
  private final Ledger ledger;
  private final Peers peers;
  private final Map<Long, Cursor> cursors = new HashMap<>();
  private Status last;
  private long echoedCommit;
  private long echoedUs;
  private long statusDueUs = Long.MIN_VALUE;
  private long notesDueUs = Long.MIN_VALUE;

  /** What the peer had at some moment after this store started. */
  private @Nullable Map<Long, Long> catchUpTarget;

  /** What it had at some moment when it let no other disk vote under this store's id. */
  private @Nullable Map<Long, Long> takeOverTarget;

  Replica(
      String name,
      StoreConfig config,
      Enrolment enrolment,
      ErasureFollower erasures,
      Ledger ledger,
      Peers peers) {
    this.erasures = erasures;
    this.name = name;
    this.config = config;
    this.ownStream = config.incarnation();
    this.groupHash = StoreGroups.hash(enrolment.group());
    this.ownDisk = enrolment.disk();
    this.ownAddress = config.addressHash(config.name());
    this.ledger = ledger;
    this.peers = peers;
    Vote none =
        new Vote(
            groupHash, false, 0, 0, new Standing(0, 0, 0, ClockReading.NONE, 0, LogMark.START));
    last = new Status(Stamp.NONE, Stamp.NONE, false, false, false, Map.of(), none);
  }

  String name() {
    return name;
  }

  void receive(Status status, long nowUs) {
    if (status.sent().incarnation() != last.sent().incarnation()) {
      cursors.clear();
      echoedCommit = 0;
      catchUpTarget = null;
      takeOverTarget = null;
    } else if (status.sent().commit() <= last.sent().commit()) {
      return;
    }
    last = status;
    if (status.wantsReply()) {
      statusDueUs = nowUs;
    }
    if (status.echo().incarnation() == ownStream) {
      if (status.echo().commit() > echoedCommit) {
        echoedCommit = status.echo().commit();
        echoedUs = nowUs;
      }
      if (catchUpTarget == null && agrees()) {
        catchUpTarget = status.heads();
      }
      if (takeOverTarget == null && agrees() && admitsOwnDisk()) {
        takeOverTarget = status.heads();
      }
    }
  }

  /** Copies what comes next, and tells the peer of any deletes that it has missed. */
  void receive(Forward forward) {
    Set<Entry> missed = new LinkedHashSet<>();
    long number = forward.firstNumber();
    ledger.letOnlyLogErase(erasures.onlyLogErases());
    for (Entry entry : forward.entries()) {
      ledger.copy(new Position(forward.stream(), number++), entry);
      Entry tombstone = ledger.objectionTo(entry);
      if (tombstone != null) {
        missed.add(tombstone);
      }
    }
    if (!missed.isEmpty()) {
      peers.send(name, TraceCodec.encode(new Declined(List.copyOf(missed))));
    }
  }

  /** The streams are sent again from the peer's heads, now with tombstones for those chunks. */
  void receive(Declined declined, BooleanSupplier makeRoom) {
    ledger.letOnlyLogErase(erasures.onlyLogErases());
    List<Entry> news =
        declined.tombstones().stream()
            .map(ledger::fromPeer)
            .filter(it -> !ledger.holds(it))
            .toList();
    if (news.isEmpty() || makeRoom.getAsBoolean()) {
      news.forEach(ledger::add);
      cursors.clear();
    }
  }

  /** Until then, nothing is known of its disk. */
  boolean hasSpoken() {
    return !last.sent().equals(Stamp.NONE);
  }

  /** Whether messages have lately passed both ways. */
  boolean linked(long nowUs) {
    return echoedCommit > 0 && nowUs - echoedUs < SILENT_US && !isForeign();
  }

  /** False if the peer was started in another group, in which it may save without us. */
  boolean agrees() {
    return last.vote().group() == groupHash && !isForeign();
  }

  /**
   * Whether the group was rebuilt from nothing between the making of this disk and the peer's. The
   * two then count the generations of shows apart, so each one's deletes could erase what the other
   * saved later.
   */
  boolean isForeign() {
    Standing theirs = standing();
    if (theirs == null || theirs.lineage() == 0) {
      return false;
    }
    if (ledger.lineage() != 0) {
      return ledger.lineage() != theirs.lineage();
    }
    // This disk is from an earlier version. Those of one lineage have streams in common.
    return !ledger.deletes().wholeShows().isEmpty()
        && Collections.disjoint(ledger.heads().keySet(), last.heads().keySet());
  }

  /** Null if the peer has not spoken. */
  @Nullable Standing standing() {
    return hasSpoken() ? last.vote().standing() : null;
  }

  /** Whether the peer knows another disk under this store's id, and another address for it. */
  boolean expectsUsElsewhere() {
    Standing theirs = standing();
    return theirs != null
        && theirs.yourAddress() != 0
        && theirs.yourAddress() != ownAddress
        && !admitsOwnDisk();
  }

  boolean admitsOwnDisk() {
    Standing theirs = standing();
    return theirs == null || theirs.yourDisk() == DiskClaim.NOBODY || theirs.yourDisk() == ownDisk;
  }

  /** Whether each of the two disks is the one that the other knows under its id. */
  private boolean knowEachOther() {
    Standing theirs = standing();
    return admitsOwnDisk()
        && !isForeign()
        && (theirs == null || ledger.deletes().claimOn(name).admits(theirs.disk()));
  }

  /** Whether every tombstone is here that the peer had at its last status. */
  boolean sharedItsDeletes() {
    return ledger.head(last.sent().incarnation()) >= last.vote().lastTombstone() && caughtUpFrom();
  }

  /**
   * Whether the last status may confirm writes. A delete that has succeeded is on two stores, so
   * this store then has it, or had it from that peer.
   */
  boolean votes() {
    return counts() && sharedItsDeletes();
  }

  /** A store that has missed a rebuild saves in a generation that a lost delete may name. */
  private boolean counts() {
    return last.vote().counts() && knowEachOther() && erasures.knowsRunOf(logMark());
  }

  LogMark logMark() {
    return last.vote().standing().log();
  }

  /** Whether it would store and confirm a new upload. */
  boolean takesCopies(long nowUs) {
    return linked(nowUs) && last.hasRoom() && counts();
  }

  /** Whether the peer has said, since this store's start, that this disk belongs to its group. */
  boolean acceptsUs() {
    return echoedCommit > 0 && agrees() && knowEachOther();
  }

  /** Whether the peer had the entry synced at a moment after this store's given commit. */
  boolean confirms(Position position, long commit) {
    return last.echo().incarnation() == ownStream
        && last.echo().commit() >= commit
        && head(position.stream()) >= position.number();
  }

  boolean caughtUpFrom() {
    return catchUpTarget != null && toCatchUp() == 0;
  }

  /** Whether this store has all that the peer saved with any other disk under this store's id. */
  boolean handedOver() {
    return takeOverTarget != null && lacking(takeOverTarget) == 0;
  }

  /** How many entries this store must still copy to catch up from the peer, as far as it knows. */
  long toCatchUp() {
    return lacking(catchUpTarget);
  }

  /** As {@link #toCatchUp}, until {@link #handedOver}. */
  long toTakeOver() {
    return Math.max(toCatchUp(), lacking(takeOverTarget));
  }

  private long lacking(@Nullable Map<Long, Long> target) {
    return target == null
        ? 0
        : target.entrySet().stream()
            .mapToLong(h -> Math.max(0, h.getValue() - ledger.head(h.getKey())))
            .sum();
  }

  /** How many of this store's entries the peer lacked when it last spoke. */
  long behind() {
    return ledger.heads().entrySet().stream()
        .mapToLong(h -> Math.max(0, h.getValue() - head(h.getKey())))
        .sum();
  }

  /** Call only when everything in the ledger is synced. */
  void feed(long commit, Replica third, long nowUs) {
    if (!linked(nowUs)) {
      return;
    }
    if (!last.hasRoom()) {
      sendNotes(nowUs);
      return;
    }
    // New uploads have their own allowance, so that a long repair does not delay them.
    feed(ownStream, commit, nowUs);
    for (long stream : ledger.heads().keySet()) {
      if (stream != ownStream
          && ledger.head(stream) > head(stream)
          && !leftTo(third, stream, nowUs)
          && feed(stream, commit, nowUs) >= MAX_UNCONFIRMED / 2) {
        break;
      }
    }
  }

  /** Call only when everything in the ledger is synced. */
  void report(
      long commit,
      boolean news,
      boolean waiting,
      boolean hasRoom,
      boolean votes,
      ClockReading clock,
      Replica third,
      long nowUs) {
    if (news || waiting || nowUs >= statusDueUs) {
      statusDueUs = nowUs + STATUS_US;
      Status status =
          new Status(
              new Stamp(ownStream, commit),
              last.sent(),
              waiting || (takeOverTarget == null && !isForeign()),
              third.linked(nowUs),
              hasRoom,
              ledger.heads(),
              new Vote(
                  groupHash,
                  votes,
                  ledger.lastOwnTombstone(),
                  ledger.deletes().fingerprint(),
                  new Standing(
                      ledger.lineage(),
                      ownDisk,
                      ledger.deletes().claimOn(name).disk(),
                      clock,
                      config.addressHash(name),
                      erasures.mark())));
      peers.send(name, TraceCodec.encode(status));
    }
  }

  private void sendNotes(long nowUs) {
    if (nowUs >= notesDueUs && last.vote().deletes() != ledger.deletes().fingerprint()) {
      notesDueUs = nowUs + NOTES_US;
      peers.send(name, TraceCodec.encode(new Declined(ledger.deletes().standingNotes())));
    }
  }

  /** When both could feed a stream, its writer does, or else the one with the lower incarnation. */
  private boolean leftTo(Replica third, long stream, long nowUs) {
    if (!last.linkedToThird() || !third.linked(nowUs)) {
      return false;
    }
    long thirdStream = third.last.sent().incarnation();
    return stream == thirdStream || (thirdStream < ownStream && third.head(stream) > head(stream));
  }

  /** Returns how many entries of the stream are on their way. */
  private long feed(long stream, long commit, long nowUs) {
    Cursor cursor = cursors.computeIfAbsent(stream, _ -> new Cursor());
    long confirmed = head(stream);
    if (confirmed > cursor.confirmed || cursor.sent <= confirmed) {
      cursor.sent = Math.max(cursor.sent, confirmed);
      cursor.confirmed = confirmed;
      cursor.movedUs = nowUs;
      cursor.movedCommit = commit;
    } else if (nowUs - cursor.movedUs >= RESEND_US && echoedCommit >= cursor.movedCommit) {
      // The peer has read a status that followed the entries, so they are lost and not just slow.
      cursor.sent = confirmed;
      cursor.movedUs = nowUs;
      cursor.movedCommit = commit;
    }
    long until = Math.min(ledger.head(stream), confirmed + MAX_UNCONFIRMED);
    for (int i = 0; i < MESSAGES_A_TICK && cursor.sent < until; i++) {
      List<Entry> entries = ledger.read(stream, cursor.sent, until - cursor.sent, MESSAGE_BYTES);
      peers.send(name, TraceCodec.encode(new Forward(stream, cursor.sent + 1, entries)));
      cursor.sent += entries.size();
    }
    return cursor.sent - confirmed;
  }

  private long head(long stream) {
    return last.heads().getOrDefault(stream, 0L);
  }
}
