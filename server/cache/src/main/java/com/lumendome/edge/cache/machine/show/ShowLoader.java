package com.lumendome.edge.cache.machine.show;

import com.lumendome.edge.cache.machine.disk.DiskTier;
import com.lumendome.edge.cache.machine.fetch.Fetch;
import com.lumendome.edge.cache.machine.fetch.Fetcher;
import com.lumendome.edge.cache.machine.fetch.Need;
import com.lumendome.edge.cache.machine.memory.CachedSegment;
import com.lumendome.edge.cache.machine.memory.Memory;
import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.edge.cache.machine.port.Answer.Failed;
import com.lumendome.edge.cache.machine.port.Answer.Reason;
import com.lumendome.edge.cache.machine.port.CachePorts;
import com.lumendome.edge.cache.machine.port.CacheTime;
import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.edge.cache.machine.port.Waiter;
import com.lumendome.edge.cache.machine.port.Wanted;
import com.lumendome.edge.cache.machine.read.DiskReads;
import com.lumendome.edge.cache.machine.source.Remotes;
import com.lumendome.media.Bitrates;
import com.lumendome.media.Catalog;
import com.lumendome.media.Digest;
import com.lumendome.media.Payload;
import com.lumendome.media.SegmentIndex;
import com.lumendome.transport.pacing.FetchClass;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/** Brings one show's catalog and its segments' heads into memory, once however many ask. */
public final class ShowLoader {
  static final Failed GONE = new Failed(Reason.MISSING, "the show has been taken down");

  /** One file that every origin lacks must not set off a question for each miss of it. */
  private static final long RECHECK_EVERY_MS = 1_000;

  /** That of a show of an hour, which is lighter than a base layer. */
  private static final int USUAL_CATALOG_BYTES = 3_600 * Digest.BYTES;

  /** What every show is loaded with. */
  public record Tools(
      MissRelay.Misses misses,
      CachePorts ports,
      CacheTime time,
      Remotes remotes,
      Fetcher fetcher,
      Memory memory,
      DiskTier disk,
      DiskReads reads,
      DoubleSupplier shareBytesPerSecond) {}

  final Digest id;
  public final PieceLoader pieces;
  final Playheads playheads;

  private final Tools tools;
  private final ShowTable table;
  private final Map<Integer, Fetch<CachedSegment>> heads = new HashMap<>();
  private @Nullable Fetch<CachedShow> opening;
  private @Nullable CachedShow show;
  private long recheckAtMs;
  private boolean closed;

  ShowLoader(Digest id, Tools tools, ShowTable table) {
    this.id = id;
    this.tools = tools;
    this.table = table;
    playheads = new Playheads(tools.time());
    pieces = new PieceLoader(tools, this::recheckAfter);
  }

  /** Whether nothing is loaded, loading or used since the last call. */
  boolean isIdle() {
    boolean idle =
        opening == null && heads.isEmpty() && (show == null || (!show.held && show.resident == 0));
    if (show != null) {
      show.held = false;
    }
    return idle;
  }

  /** Drops what is in memory, and whatever is still on its way. */
  void close() {
    closed = true;
    if (show != null) {
      show.gone = true;
      tools.memory().drop(show);
    }
  }

  public void open(Need need, Waiter<CachedShow> waiter) {
    if (closed) {
      waiter.failed().accept(GONE);
    } else if (show != null) {
      waiter.done().accept(show);
    } else if (opening != null) {
      opening.waiters.add(waiter);
      tools.fetcher().join(opening, need);
    } else {
      Fetch<CachedShow> fetch = new Fetch<>(new Wanted.ShowFiles(id), USUAL_CATALOG_BYTES, need);
      fetch.skipsCopies = table.wasDenied(id);
      fetch.waiters.add(waiter);
      fetch.ended = answer -> opened(fetch, answer);
      opening = fetch;
      tools.fetcher().submit(fetch);
    }
  }

  /** It may be called before the show is open, to save a round trip. */
  public void segment(int number, Need need, Waiter<CachedSegment> waiter) {
    if (closed || (show != null && !show.has(number))) {
      waiter.failed().accept(closed ? GONE : noSuchSegment(number));
      return;
    }
    CachedSegment cached = show == null ? null : show.segments.get(number);
    Fetch<CachedSegment> running = heads.get(number);
    if (cached != null) {
      waiter.done().accept(cached);
    } else if (running != null) {
      running.waiters.add(waiter);
      tools.fetcher().join(running, need);
    } else {
      Fetch<CachedSegment> fetch = new Fetch<>(new Wanted.Head(id, number), headBytes(), need);
      fetch.waiters.add(waiter);
      fetch.storeLevel = show == null ? null : show.storeLevel;
      fetch.right = answer -> show == null || fits(show, number, answer);
      fetch.ended = answer -> headEnded(fetch, number, answer);
      heads.put(number, fetch);
      tools.fetcher().submit(fetch);
    }
  }

  /** 0 unless the show is open. */
  int segments() {
    return show == null || closed ? 0 : show.segments.length();
  }

  boolean isFetching(int segment) {
    return heads.containsKey(segment);
  }

  /** Offers a segment's index and base layer to the disk, and takes no memory for them. */
  public void storeBase(int number, Runnable ended) {
    CachedSegment cached = show == null || closed ? null : show.segments.get(number);
    if (cached != null && cached.has(Pieces.BASE)) {
      Payload base = tools.memory().copy(cached, Pieces.BASE);
      pieces.offerToDisk(cached, cached.wanted(Pieces.BASE_LAYER), List.of(base), false);
      ended.run();
    } else if (cached != null) {
      pieces.load(cached, Pieces.BASE_LAYER, Need.FOR_DISK, Waiter.ifEnded(ended));
    } else {
      segment(number, Need.FOR_DISK, Waiter.ifEnded(ended));
    }
  }

  /** What its viewers need, those who are in one segment counting as one. */
  public long baseBytesPerSecond() {
    return (long) playheads.counts().size() * (SegmentIndex.BYTES + (int) rates().meanBaseBytes());
  }

  /** About the most that a segment's index and base layer weigh. */
  public int headBytes() {
    return SegmentIndex.BYTES + (int) rates().baseBytes();
  }

  private Bitrates rates() {
    return show == null ? Bitrates.FULL_SIZE : show.catalog().manifest().bitrates();
  }

  private void opened(Fetch<CachedShow> fetch, Answer answer) {
    opening = null;
    if (closed) {
      fetch.fail(GONE);
    } else if (answer instanceof Answer.ShowFiles(Catalog catalog)) {
      CachedShow opened = new CachedShow(id, catalog, this, tools);
      show = opened;
      table.opened(opened);
      if (!fetch.fromDisk) {
        tools.disk().store(catalog);
      }
      fetch.succeed(opened);
    } else if (answer instanceof Failed failed) {
      if (failed.reason() == Reason.MISSING) {
        table.deny(id);
      }
      fetch.fail(failed);
    }
  }

  private void headEnded(Fetch<CachedSegment> fetch, int number, Answer answer) {
    Consumer<Failed> fail =
        failed -> {
          heads.remove(number);
          fetch.fail(failed);
        };
    if (answer instanceof Answer.Head lent) {
      Answer.Head head =
          show != null
              ? lent
              : new Answer.Head(
                  tools.ports().slabs().copy(lent.index()), lent.base(), lent.stored());
      open(
          fetch.need.forShowFiles(),
          new Waiter<>(opened -> keep(opened, fetch, number, head, fail), fail));
    } else if (answer instanceof Failed failed) {
      fail.accept(failed);
      recheckAfter(failed);
    }
  }

  private void keep(
      CachedShow opened,
      Fetch<CachedSegment> fetch,
      int number,
      Answer.Head head,
      Consumer<Failed> fail) {
    if (!fits(opened, number, head)) {
      fail.accept(new Failed(Reason.REFUSED, "the index does not match its catalog"));
      return;
    }
    CachedSegment segment = new CachedSegment(opened, number, head.index());
    pieces.lookAtDisk(segment);
    // A file that lacks the base layer gets it by way of memory.
    if (!fetch.need.equals(Need.FOR_DISK) || head.base() == null) {
      tools.memory().add(segment, fetch.classAt(tools.time().nowMs()) == FetchClass.BACKGROUND);
    }
    if (head.base() != null) {
      tools.memory().add(segment, Pieces.BASE_LAYER, List.of(head.base()));
      if (!fetch.fromDisk) {
        Wanted.Tiles where = new Wanted.Tiles(id, number, head.index(), Pieces.BASE_LAYER);
        pieces.offerToDisk(segment, where, List.of(head.base()), true);
      }
    }
    heads.remove(number);
    fetch.succeed(segment);
  }

  private static boolean fits(CachedShow show, int number, Answer answer) {
    return !(answer instanceof Answer.Head head)
        || (show.has(number) && head.index().digest().equals(show.catalog().indexDigest(number)));
  }

  /** Every origin lacks a part of the show. Only if they lack its manifest too has it gone. */
  private void recheckAfter(Failed failed) {
    if (failed.reason() != Reason.MISSING
        || show == null
        || closed
        || tools.time().nowMs() < recheckAtMs) {
      return;
    }
    recheckAtMs = Long.MAX_VALUE;
    Fetch<CachedShow> fetch = new Fetch<>(new Wanted.ShowFiles(id), 0, Need.NOW);
    fetch.skipsCopies = true;
    fetch.ended =
        answer -> {
          recheckAtMs = tools.time().nowMs() + RECHECK_EVERY_MS;
          if (!closed && answer instanceof Failed denial && denial.reason() == Reason.MISSING) {
            table.deny(id);
          }
        };
    tools.fetcher().submit(fetch);
  }

  private static Failed noSuchSegment(int number) {
    return new Failed(Reason.MISSING, "the show has no segment " + number);
  }
}
