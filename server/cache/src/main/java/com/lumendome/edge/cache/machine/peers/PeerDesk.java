package com.lumendome.edge.cache.machine.peers;

import com.lumendome.edge.cache.machine.disk.DiskTier;
import com.lumendome.edge.cache.machine.fetch.Need;
import com.lumendome.edge.cache.machine.memory.CachedSegment;
import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.edge.cache.machine.port.CacheTime;
import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.edge.cache.machine.port.Waiter;
import com.lumendome.edge.cache.machine.show.PieceLoader;
import com.lumendome.edge.cache.machine.show.ShowLoader;
import com.lumendome.edge.cache.machine.show.ShowTable;
import com.lumendome.edge.cache.machine.source.OwnerRank;
import com.lumendome.edge.cache.machine.source.Remotes;
import com.lumendome.media.Digest;
import com.lumendome.media.Payload;
import com.lumendome.media.SegmentIndex;
import com.lumendome.transport.pacing.FetchClass;
import com.lumendome.transport.pacing.Urgency;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;

/** Answers other sites from the cache, which fetches what it lacks with their deadline. */
public final class PeerDesk {
  /** Answers are on the heap until they have left. */
  static final long MOST_OPEN_BYTES = 64 << 20;

  private static final long LONGEST_LOAD_MS = 8_000;

  /** Enough for the disk. An owner that reaches no origin must not keep the others from them. */
  private static final long CUT_OFF_LOAD_MS = 100;

  private final ShowTable shows;
  private final Remotes remotes;
  private final DiskTier disk;
  private final PeerOutbox outbox;
  private final CacheTime time;
  private final Counter refused;
  private final Counter linkBytes;
  private final AtomicLong sentBytes = new AtomicLong();
  private final Set<Call> loading = new LinkedHashSet<>();
  private long openBytes;

  public PeerDesk(ShowTable shows, ShowLoader.Tools tools, PeerOutbox outbox) {
    this.shows = shows;
    remotes = tools.remotes();
    disk = tools.disk();
    this.outbox = outbox;
    time = tools.time();
    MeterRegistry meters = tools.ports().meters();
    refused = meters.counter("lumen.cache.peer.refusals");
    linkBytes = meters.counter("lumen.cache.link.out.bytes");
    FunctionCounter.builder("lumen.cache.peer.sent.bytes", sentBytes, AtomicLong::doubleValue)
        .register(meters);
  }

  /** To other sites, since the start. Any thread may ask. */
  public long sentBytes() {
    return sentBytes.get();
  }

  public void serve(PeerRequest request, Urgency urgency, PeerReply reply) {
    if (urgency.forCrowd()) {
      remotes.owners.wantedByCrowd(request.show(), request.segment(), request.isForSharpTiles());
    }
    new Call(request, urgency, reply).admit();
  }

  public void tick() {
    outbox.tick();
    loading.forEach(Call::stillWaits);
    boolean cutOff = !loading.isEmpty() && remotes.isCutOff();
    loading.stream()
        .filter(call -> call.isOverdue(cutOff))
        .toList()
        .forEach(
            call ->
                call.loaded(
                    new Answer.Failed(Answer.Reason.REFUSED, "this site's sources are silent")));
  }

  private Need need(Urgency urgency) {
    return Need.relayed(
        urgency.kind() == FetchClass.BACKGROUND
            ? Need.SOME_TIME.dueAtMs()
            : time.nowMs() + urgency.slackMs(),
        OwnerRank.stated(urgency.rank()),
        urgency.price());
  }

  /** The show's files and the segment's head are fetched side by side. */
  private void segment(Digest show, int number, Need need, Waiter<CachedSegment> waiter) {
    if (shows.isUnknown(show)) {
      waiter.failed().accept(new Answer.Failed(Answer.Reason.MISSING, "no origin has the show"));
      return;
    }
    ShowLoader loader = shows.loader(show);
    loader.open(need.forShowFiles(), Waiter.nobody());
    loader.segment(number, need, waiter);
  }

  private final class Call implements PeerReply {
    private final PeerRequest request;
    private final FetchClass kind;
    private final Need need;
    private final PeerReply reply;
    private final long beganAtMs = time.nowMs();
    private final long bytes;

    Call(PeerRequest request, Urgency urgency, PeerReply reply) {
      this.request = request;
      this.reply = reply;
      kind = urgency.kind();
      need = need(urgency);
      bytes =
          request instanceof PeerRequest.ForPieces pieces
              ? pieces.bytes()
              : shows.loader(request.show()).headBytes();
    }

    void admit() {
      openBytes += bytes;
      long mostBytes = kind.isBulk() ? MOST_OPEN_BYTES / 2 : MOST_OPEN_BYTES;

      if (openBytes - bytes > mostBytes || !(isWithinSite() || fitsLink())) {
        begin(PeerOutbox.refusal(kind));
        return;
      }
      loading.add(this);
      switch (request) {
        case PeerRequest.ForShowFiles(Digest show) ->
            shows.loader(show).open(need, then(it -> loaded(new Answer.ShowFiles(it.catalog()))));
        case PeerRequest.ForHead(Digest show, int number, boolean withBase) ->
            segment(show, number, need, then(it -> loadHead(it, withBase)));
        case PeerRequest.ForPieces(Digest show, int number, Pieces which, _) ->
            segment(show, number, need, then(it -> load(it, which, Answer.Tiles::new)));
      }
    }

    /** The machines of a site stand behind its link, so their bytes do not cross it. */
    private boolean isWithinSite() {
      return need.rank() == OwnerRank.SITE;
    }

    /** To fetch for a lone viewer seldom saves a copy, and a busy link would make it late. */
    private boolean fitsLink() {
      boolean worthIt =
          !need.hasDeadline()
              || need.rank() == OwnerRank.LAST_RESORT
              || outbox.isMostlyIdle()
              || sparesNarrowOrigins()
              || isForCrowd()
              || disk.stored(request.show(), request.segment()).isWhole();
      // About half of what is open will be ahead of this answer.
      return worthIt && outbox.hasRoom(kind, isNeeded(), openBytes / 2);
    }

    private void loadHead(CachedSegment segment, boolean withBase) {
      SegmentIndex index = segment.indexToKeep();
      if (withBase) {
        if (need.hasDeadline()) {
          disk.played(request.show(), segment.number);
        }
        load(segment, Pieces.BASE_LAYER, it -> new Answer.Head(index, it.getFirst(), null));
      } else {
        loaded(new Answer.Head(index, null, null));
      }
    }

    private void load(CachedSegment segment, Pieces which, Function<List<Payload>, Answer> answer) {
      PieceLoader pieces = shows.loader(request.show()).pieces;
      if (need.rank() == OwnerRank.FLEET
          && remotes.hasWideStores()
          && which.sharp()
          && isForCrowd()) {
        // The other tiles' owners are about to ask, and a store takes a request for each range.
        pieces.request(segment, which.wholeLevels(), need);
      }
      pieces.load(segment, which, need, then(it -> loaded(answer.apply(it))));
    }

    private <T> Waiter<T> then(Consumer<T> next) {
      return new Waiter<>(next, this::loaded);
    }

    boolean isOverdue(boolean cutOff) {
      boolean brief = cutOff && need.rank() != OwnerRank.LAST_RESORT;
      return time.nowMs() - beganAtMs > (brief ? CUT_OFF_LOAD_MS : LONGEST_LOAD_MS);
    }

    void loaded(Answer answer) {
      if (!loading.remove(this)) {
        return;
      }
      if (answer instanceof Answer.Failed || isWithinSite()) {
        end(answer);
        allow(answer.bytes());
      } else {
        outbox.add(kind, isNeeded(), need.dueAtMs(), answer, this);
      }
    }

    /** Whether it may take more than the usual share of the link. */
    private boolean isNeeded() {
      boolean awaited = kind != FetchClass.BACKGROUND;
      return (awaited && need.rank() == OwnerRank.LAST_RESORT)
          || sparesNarrowOrigins()
          || isKeptForAViewer()
          || (isForCrowd()
              && (outbox.hasSaved(openBytes)
                  || (awaited && (remotes.isCutOff() || remotes.areNarrow()))));
    }

    /** Tiles are kept only behind origins that could not send them. */
    private boolean isKeptForAViewer() {
      return kind == FetchClass.SHARP
          && remotes.owners.keepsTiles(request.show(), request.segment())
          && disk.stored(request.show(), request.segment()).isWhole();
    }

    /** Any two viewers of a segment share its base layer. One that is due must be at hand. */
    private boolean sparesNarrowOrigins() {
      return (kind == FetchClass.BASE_AHEAD
              || (kind == FetchClass.BASE_DUE
                  && disk.securesBase(request.show(), request.segment())))
          && remotes.areNarrow();
    }

    /** Behind narrow origins, one viewer here is enough: the copy that is saved is then certain. */
    private boolean isForCrowd() {
      boolean tiles = request.isForSharpTiles();
      return remotes.owners.hasCrowd(request.show(), request.segment(), tiles)
          || (tiles
              && remotes.areNarrow()
              && remotes.owners.viewers(request.show(), request.segment(), true) > 0);
    }

    @Override
    public void begin(Answer answer) {
      if (answer instanceof Answer.Failed) {
        refused.increment();
      }
      end(answer);
    }

    @Override
    public void stillWaits() {
      reply.stillWaits();
    }

    @Override
    public void allow(long allowedBytes) {
      sentBytes.addAndGet(allowedBytes);
      linkBytes.increment(isWithinSite() ? 0 : (double) allowedBytes);
      reply.allow(allowedBytes);
    }

    private void end(Answer answer) {
      openBytes -= bytes;
      reply.begin(answer);
    }
  }
}
