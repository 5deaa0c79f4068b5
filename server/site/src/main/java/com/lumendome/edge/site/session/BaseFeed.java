package com.lumendome.edge.site.session;

import com.lumendome.edge.site.link.BurstBuilder;
import com.lumendome.edge.site.link.PendingPayload;
import com.lumendome.media.Grid;
import com.lumendome.media.Manifest;
import com.lumendome.media.Payload;
import com.lumendome.media.SegmentIndex;
import com.lumendome.protocol.SiteCodec;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.SiteMessage.BasePiece;
import com.lumendome.protocol.SiteMessage.SegmentHead;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Sends one viewer's base layer, segment after segment. It needs neither a grant nor a seat. */
public final class BaseFeed {
  /** A browser hears only whole messages, so a longer piece would sound like silence. */
  private static final long PIECE_US = 100_000;

  private final TileSource.Show show;
  private final BurstBuilder outbox;
  private final BaseAllowance allowance;
  private final LongSupplier slackUs;
  private int next;
  private int offset;

  /** The first that the viewer will show. Any before it are the lead-in: the rest of its GOP. */
  private int shownFrom;

  private long sentBytes;
  private boolean headSent;
  private boolean started;

  /** Of the next segment if it comes from disk, where it is read once for all its pieces. */
  private @Nullable PendingPayload read;

  /** Since the viewer last said where to go on. Earlier ones are not sent again. */
  private long messages;

  /**
   * Begins at byte {@code held} of segment {@code first}. {@code slackUs} says how long a fetch of
   * the next segment may take.
   */
  BaseFeed(
      TileSource.Show show,
      BurstBuilder outbox,
      BaseAllowance allowance,
      int first,
      long held,
      int shownFrom,
      LongSupplier slackUs) {
    this.slackUs = slackUs;
    this.show = show;
    this.outbox = outbox;
    this.allowance = allowance;
    this.next = first;
    this.shownFrom = shownFrom;
    this.offset = (int) Math.min(held, Integer.MAX_VALUE);
  }

  /** The first segment that has not been sent whole. */
  public int next() {
    return next;
  }

  public boolean started() {
    return started;
  }

  BaseAllowance allowance() {
    return allowance;
  }

  void moveTo(int firstWanted, int shownSegment) {
    shownFrom = shownSegment;
    begin(firstWanted);
    messages = 0;
  }

  /**
   * After a start or a seek, call it before the cache hears of the playhead. That would read the
   * same segment ahead in the background, and a request cannot be hurried once it has left.
   */
  void fetchNext(long nowUs) {
    if (allowance.allowsDue(nowUs)) {
      boolean _ = show.hasBase(next, slackUs.getAsLong());
      fetchRestOfLeadIn();
    }
  }

  /** All of it is due at once, so no fetch may wait for the one before. */
  private void fetchRestOfLeadIn() {
    for (int segment = next + 1; segment <= shownFrom; segment++) {
      boolean _ = show.hasBase(segment, slackUs.getAsLong());
    }
  }

  /** Goes back to the first of its messages that never left. None has left since that one. */
  void takeBack(List<SiteMessage> unsent) {
    for (SiteMessage message : unsent.reversed()) {
      if (messages > 0 && message instanceof BasePiece piece) {
        begin(piece.segment());
        offset = piece.offset();
        headSent = true;
        allowance.spend(
            -piece.payload().length() / show.catalog().manifest().bitrates().baseBytes());
        messages--;
      } else if (messages > 0 && message instanceof SegmentHead head) {
        int held = head.segment() == next ? offset : 0;
        begin(head.segment());
        offset = held;
        messages--;
      }
    }
  }

  private void begin(int segment) {
    next = segment;
    offset = 0;
    headSent = false;
    read = null;
  }

  /** Sends what fits of any lead-in and of the next segment, and returns whether that is all. */
  boolean send(long queueUs, long mostBytes) {
    long beforeBytes = sentBytes;
    while (next < shownFrom) {
      if (!sendSegment(queueUs, mostBytes - (sentBytes - beforeBytes))) {
        fetchRestOfLeadIn();
        return false;
      }
    }
    return sendSegment(queueUs, mostBytes - (sentBytes - beforeBytes));
  }

  private boolean sendSegment(long queueUs, long mostBytes) {
    if (!show.hasBase(next, slackUs.getAsLong())) {
      return false;
    }
    // Small pieces cost a flush each, so wait until a quarter of the viewer's queue is free.
    if (outbox.roomBytes(queueUs * 3 / 4) <= 0) {
      return false;
    }
    SegmentIndex index = show.index(next);
    Payload pack = read != null ? read : show.base(next);
    if (index == null || pack == null) {
      return false;
    }
    read = pack instanceof PendingPayload pending ? pending : null;
    if (!headSent) {
      SegmentHead head = head(index);
      if (!outbox.siteHasRoom(SiteCodec.size(head))) {
        return false;
      }
      add(head);
      headSent = true;
    }
    long pieceBytes = Math.min(outbox.bytesIn(PIECE_US), SiteCodec.MAX_PIECE_BYTES);
    long untilBytes = offset + Math.min(mostBytes, pack.length() - offset);
    while (offset < pack.length()) {
      long room = outbox.roomBytes(queueUs) - SiteCodec.BASE_HEAD_BYTES;
      int length = (int) Math.min(Math.min(room, pieceBytes), untilBytes - offset);
      if (length <= 0) {
        return false;
      }
      add(new BasePiece(next, offset, pack.slice(offset, length)));
      allowance.spend(length / rationBytes(pack));
      sentBytes += length;
      started = true;
      offset += length;
    }
    begin(next + 1);
    return true;
  }

  /**
   * What counts as one segment of the allowance. A film's small ones cost less than its largest.
   */
  private double rationBytes(Payload pack) {
    Manifest manifest = show.catalog().manifest();
    return manifest.video() == null ? pack.length() : manifest.bitrates().baseBytes();
  }

  private void add(SiteMessage message) {
    outbox.addBase(message);
    messages++;
  }

  private SegmentHead head(SegmentIndex index) {
    int[] sizes = new int[Grid.TILES];
    for (int tile = 0; tile < Grid.TILES; tile++) {
      sizes[tile] = index.size(tile, Grid.BASE_LEVEL);
    }
    return new SegmentHead(next, index.seals(), show.catalog().proof(next), sizes);
  }
}
