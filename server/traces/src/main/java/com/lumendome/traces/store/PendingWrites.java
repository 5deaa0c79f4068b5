package com.lumendome.traces.store;

import com.lumendome.machine.Peers;
import com.lumendome.media.Digest;
import com.lumendome.traces.UploadResult;
import com.lumendome.traces.disk.Ledger;
import com.lumendome.traces.disk.Position;
import com.lumendome.traces.wire.Entry;
import com.lumendome.traces.wire.TraceCodec;
import com.lumendome.traces.wire.TraceMessage.Outcome;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The writes that a store has taken and no peer has confirmed yet, and the answers to them. */
final class PendingWrites {
  /** Past this, writes hear RETRY. It is a second of the fleet's whole load. */
  static final int MAX_WAITING = 8_192;

  /** By then the site has tried the other two stores. */
  private static final long GIVE_UP_US = 3_000_000;

  record Waiter(
      Entry.Chunk entry,
      Position position,
      long commit,
      long sinceUs,
      Consumer<UploadResult> done) {}

  private record Recipient(String site, UploadResult result) {}

  private final Ledger ledger;
  private final ErasureFollower erasures;
  private final Peers peers;
  private final Map<Recipient, List<Digest>> outcomes = new LinkedHashMap<>();
  private final Map<UploadResult, Long> answered = new EnumMap<>(UploadResult.class);
  private List<Waiter> waiters = new ArrayList<>();

  PendingWrites(Ledger ledger, ErasureFollower erasures, Peers peers) {
    this.erasures = erasures;
    this.ledger = ledger;
    this.peers = peers;
  }

  int size() {
    return waiters.size();
  }

  long answered(UploadResult result) {
    return answered.getOrDefault(result, 0L);
  }

  void add(Waiter waiter) {
    waiters.add(waiter);
  }

  /** Answers the writes that a peer has confirmed, and those that have waited too long. */
  void settle(Replica left, Replica right, long nowUs) {
    boolean leftVotes = left.votes();
    boolean rightVotes = right.votes();
    for (Waiter waiter : takeAll()) {
      if (confirms(left, leftVotes, waiter) || confirms(right, rightVotes, waiter)) {
        finish(waiter.done(), resultOfConfirmed(waiter));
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

  void turnAllAway() {
    takeAll().forEach(waiter -> finish(waiter.done(), UploadResult.RETRY));
  }

  void finish(Consumer<UploadResult> done, UploadResult result) {
    answered.merge(result, 1L, Long::sum);
    done.accept(result);
  }

  /** A site's answers leave together, at the next {@link #settle}. */
  void tell(String site, Digest upload, UploadResult result) {
    outcomes.computeIfAbsent(new Recipient(site, result), _ -> new ArrayList<>()).add(upload);
  }

  private static boolean confirms(Replica peer, boolean votes, Waiter waiter) {
    return votes && peer.confirms(waiter.position(), waiter.commit());
  }

  /**
   * If a chunk was deleted or has expired meanwhile, what the peer has confirmed may be its
   * tombstone. If its generation was closed, an erasure may be on its way.
   */
  private UploadResult resultOfConfirmed(Waiter waiter) {
    Entry.Chunk entry = waiter.entry();
    if (ledger.deletes().refuses(entry)) {
      return UploadResult.REFUSED;
    }
    return entry.generation() != erasures.generation(entry.show())
            || ledger.deletes().eraserOf(entry) != null
            || ledger.isDoomed(entry, waiter.position())
        ? UploadResult.RETRY
        : UploadResult.SAVED;
  }

  private List<Waiter> takeAll() {
    List<Waiter> all = waiters;
    waiters = new ArrayList<>();
    return all;
  }
}
