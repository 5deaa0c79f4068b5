package com.lumendome.edge.site.session;

import com.lumendome.edge.site.link.BurstBuilder;
import com.lumendome.media.Grid;
import com.lumendome.media.Payload;
import com.lumendome.media.SegmentIndex;
import com.lumendome.protocol.SiteCodec;
import com.lumendome.protocol.SiteMessage.BasePiece;
import com.lumendome.protocol.SiteMessage.SegmentHead;
import java.util.function.LongSupplier;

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
  private boolean headSent;
  private boolean started;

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
      LongSupplier slackUs) {
    this.slackUs = slackUs;
    this.show = show;
    this.outbox = outbox;
    this.allowance = allowance;
    this.next = first;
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

  void moveTo(int segment) {
    next = segment;
    offset = 0;
    headSent = false;
  }

  /** Sends what fits of the next segment, and returns whether that finished it. */
  boolean send(long queueUs, long mostBytes) {
    if (!show.hasBase(next, slackUs.getAsLong())) {
      return false;
    }
    SegmentIndex index = show.index(next);
    Payload pack = show.base(next);
    if (index == null || pack == null) {
      return false;
    }
    // Small pieces cost a flush each, so wait until a quarter of the viewer's queue is free.
    if (outbox.roomBytes(queueUs * 3 / 4) <= 0) {
      return false;
    }
    if (!headSent) {
      SegmentHead head = head(index);
      if (!outbox.siteHasRoom(SiteCodec.size(head))) {
        return false;
      }
      outbox.addBase(head);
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
      outbox.addBase(new BasePiece(next, offset, pack.slice(offset, length)));
      allowance.spend((double) length / pack.length());
      started = true;
      offset += length;
    }
    moveTo(next + 1);
    return true;
  }

  private SegmentHead head(SegmentIndex index) {
    int[] sizes = new int[Grid.TILES];
    for (int tile = 0; tile < Grid.TILES; tile++) {
      sizes[tile] = index.size(tile, Grid.BASE_LEVEL);
    }
    return new SegmentHead(next, index.seals(), show.catalog().proof(next), sizes);
  }
}
