package com.lumendome.edge.cache.machine.show;

import com.lumendome.edge.cache.machine.disk.StoredSegment;
import com.lumendome.edge.cache.machine.fetch.Fetch;
import com.lumendome.edge.cache.machine.fetch.Need;
import com.lumendome.edge.cache.machine.memory.CachedSegment;
import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.edge.cache.machine.port.Waiter;
import com.lumendome.edge.cache.machine.port.Wanted;
import com.lumendome.media.Payload;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Brings one show's pieces into memory, once however many ask, and several in one fetch. */
public final class PieceLoader {
  /** A fetch takes tiles until it has this size, which a working source sends well in time. */
  private static final int BATCH_BYTES = 512 * 1024;

  /** From afar, each doubling costs a round trip of slow start, and fetches go side by side. */
  private static final int FAR_BATCH_BYTES = 128 * 1024;

  /** So that a narrow window opens bit by bit, and the most pressing tiles go next. */
  private static final int BATCHES_A_WINDOW = 4;

  /** Their ranges must fit in a URL. */
  private static final int MAX_BATCH_PIECES = 128;

  private final ShowLoader.Tools tools;
  private final Consumer<Answer.Failed> failures;

  PieceLoader(ShowLoader.Tools tools, Consumer<Answer.Failed> failures) {
    this.tools = tools;
    this.failures = failures;
  }

  /** Starts to fetch the wanted pieces that are neither in memory nor on their way. */
  public void request(CachedSegment segment, Pieces wanted, Need need) {
    if (wanted.numbers().length == 0 || segment.lapsed) {
      segment.lowerFlags(wanted);
      return;
    }
    StoredSegment stored = lookAtDisk(segment);
    List<Integer> onDisk = new ArrayList<>();
    List<Integer> elsewhere = new ArrayList<>();
    for (int piece : wanted.numbers()) {
      if (isComing(segment, piece, need)) {
        continue;
      }
      if (piece == Pieces.BASE) {
        fetch(segment, Pieces.BASE_LAYER, need);
      } else {
        (stored.has(piece) ? onDisk : elsewhere).add(piece);
      }
    }
    if (segment.forCrowd && !elsewhere.isEmpty()) {
      // A crowd that waits in a lobby comes to no segment, and would be forgotten.
      tools.remotes().owners.wantedByCrowd(segment.show.id, segment.number, true);
    }
    int batchBytes = tools.remotes().areFar() ? FAR_BATCH_BYTES : BATCH_BYTES;
    fetchInBatches(segment, onDisk, batchBytes, need);
    long remoteBytes =
        need.hasDeadline()
            ? Math.min(batchBytes, tools.fetcher().windowBytes() / BATCHES_A_WINDOW + 1)
            : batchBytes;
    for (List<Integer> ofOneOwner :
        tools.remotes().owners.split(segment.show.id, segment.number, elsewhere, need.rank())) {
      fetchInBatches(segment, ofOneOwner, remoteBytes, need);
    }
  }

  /** The same, for one who then keeps the pieces. */
  public void load(CachedSegment segment, Pieces which, Need need, Waiter<List<Payload>> waiter) {
    if (segment.lapsed) {
      waiter
          .failed()
          .accept(new Answer.Failed(Answer.Reason.REFUSED, "the cache is short of memory"));
      return;
    }
    segment.awaited = true;
    request(segment, which, need);
    Gathering gathering = new Gathering(which, waiter);
    Set<Fetch<List<Payload>>> awaited = new HashSet<>();
    for (int piece : which.numbers()) {
      Fetch<List<Payload>> fetch = segment.running.get(piece);
      if (fetch == null) {
        gathering.take(new Pieces(piece), List.of(tools.memory().copy(segment, piece)));
      } else if (awaited.add(fetch) && fetch.wanted instanceof Wanted.Tiles batch) {

        fetch.waiters.add(
            new Waiter<>(pieces -> gathering.take(batch.which(), pieces), gathering::fail));
      }
    }
  }

  /** {@code unshared} says that nobody else has the pieces, which are all of one answer. */
  void offerToDisk(
      CachedSegment segment, Wanted.Tiles where, List<Payload> pieces, boolean unshared) {
    Runnable ended = unshared ? () -> tools.ports().sources().recycle(pieces) : () -> {};
    // A write that was given up may still be reading them, so they are then left to the collector.
    Waiter<Long> waiter =
        Waiter.ifDone(
            _ -> {
              lookAtDisk(segment);
              ended.run();
            });
    if (!tools.disk().offer(segment.show.catalog(), where, pieces, waiter)) {
      ended.run();
    }
  }

  /** Returns the segment's pieces that are there, and lets the site's thread know them too. */
  StoredSegment lookAtDisk(CachedSegment segment) {
    StoredSegment stored = tools.disk().stored(segment.show.id, segment.number);
    segment.noteOnDisk(stored);
    return stored;
  }

  /** Pieces that come from memory and from several fetches. */
  private static final class Gathering {
    private final Pieces which;
    private final Waiter<List<Payload>> waiter;
    private final Payload[] pieces;
    private int lacking;

    Gathering(Pieces which, Waiter<List<Payload>> waiter) {
      this.which = which;
      this.waiter = waiter;
      lacking = which.numbers().length;
      pieces = new Payload[lacking];
    }

    void take(Pieces some, List<Payload> theirs) {
      for (int i = 0; i < theirs.size(); i++) {
        int position = Arrays.binarySearch(which.numbers(), some.numbers()[i]);
        if (position >= 0) {
          pieces[position] = theirs.get(i);
          if (--lacking == 0) {
            waiter.done().accept(List.of(pieces));
          }
        }
      }
    }

    void fail(Answer.Failed failure) {
      if (lacking > 0) {
        lacking = 0;
        waiter.failed().accept(failure);
      }
    }
  }

  private boolean isComing(CachedSegment segment, int piece, Need need) {
    if (segment.has(piece)) {
      segment.lowerFlags(new Pieces(piece));
      return true;
    }
    Fetch<?> fetch = segment.running.get(piece);
    if (fetch != null) {
      tools.fetcher().join(fetch, need);
    }
    return fetch != null;
  }

  private void fetchInBatches(
      CachedSegment segment, List<Integer> pieces, long batchBytes, Need need) {
    for (int from = 0, until = 0; from < pieces.size(); from = until) {
      int bytes = 0;
      while (until < pieces.size() && until - from < MAX_BATCH_PIECES && bytes < batchBytes) {
        bytes += Pieces.size(segment.index, pieces.get(until++));
      }
      int[] batch = new int[until - from];
      for (int i = 0; i < batch.length; i++) {
        batch[i] = pieces.get(from + i);
      }
      fetch(segment, new Pieces(batch), need);
    }
  }

  private void fetch(CachedSegment segment, Pieces which, Need need) {
    Wanted.Tiles wanted = segment.wanted(which);
    Fetch<List<Payload>> fetch = new Fetch<>(wanted, which.bytes(segment.index), need);
    for (int piece : which.numbers()) {
      segment.running.put(piece, fetch);
    }
    fetch.forCrowd = segment.forCrowd;
    fetch.storeLevel = segment.show.storeLevel;
    fetch.ended = answer -> ended(segment, wanted, fetch, answer);
    tools.fetcher().submit(fetch);
  }

  private void ended(
      CachedSegment segment, Wanted.Tiles wanted, Fetch<List<Payload>> fetch, Answer answer) {
    Pieces which = wanted.which();
    for (int piece : which.numbers()) {
      segment.running.remove(piece);
    }
    if (segment.show.gone) {
      fetch.fail(ShowLoader.GONE);
    } else if (answer instanceof Answer.Tiles(List<Payload> pieces)) {
      tools.memory().add(segment, which, pieces);
      segment.lowerFlags(which);
      if (!fetch.fromDisk) {
        offerToDisk(segment, wanted, pieces, fetch.waiters.isEmpty());
      }
      fetch.succeed(pieces);
    } else if (answer instanceof Answer.Failed failed) {
      tools.time().after(MissRelay.RETRY_MS, () -> segment.lowerFlags(which));
      fetch.fail(failed);
      failures.accept(failed);
    }
  }
}
