package com.lumendome.edge.site;

import com.lumendome.auction.Market;
import com.lumendome.edge.site.link.LinkSlice;
import com.lumendome.edge.site.session.BaseSchedule;

/** The part of one tick that a shard sells. */
final class SliceSale implements Market {
  final Shard shard;

  /** So much of what is left starts nothing, since the CPU or the network could not carry it. */
  long withheldBytes;

  /** How much base layer to read ahead first, and afterwards how much that was. */
  long readAheadBytes;

  /** Whether it stopped for want of bytes, and not of buyers. */
  boolean soldOut;

  long droppedTiles;

  private final Market site;
  private final LinkSlice slice;

  SliceSale(Shard shard, Market site) {
    this.shard = shard;
    this.site = site;
    slice = shard.shared.budget();
  }

  /** Spends up to about half of its bytes, and leaves the rest of the shard's lists to the site. */
  void sendDue(BaseSchedule base, boolean shortOfCpu) {
    long keptBytes = bytesLeft() / 2;
    base.sendDueInShard(shard.dueBase, slice, keptBytes, shortOfCpu);
    while (shard.dueBase.isEmpty()
        && !shard.midTile.isEmpty()
        && bytesLeft() - shard.midTile.getLast().session.outbox.bytesIn(tickUs()) > keptBytes) {
      droppedTiles += shard.midTile.removeLast().continueTile() ? 0 : 1;
    }
  }

  void run() {
    readAheadBytes = readAhead(readAheadBytes);
    sell();
  }

  void sell() {
    shard.shared.allocator().clear(this);
    soldOut = bytesLeft() == 0;
  }

  @Override
  public long nowUs() {
    return site.nowUs();
  }

  @Override
  public long tickUs() {
    return site.tickUs();
  }

  @Override
  public double sharpBytesPerSecond() {
    return site.sharpBytesPerSecond();
  }

  @Override
  public double baseBytesPerSecond() {
    return site.baseBytesPerSecond();
  }

  @Override
  public long baseBytes() {
    return slice.baseBytes();
  }

  @Override
  public long bytesLeft() {
    return slice.startsTiles() ? Math.max(0, slice.left() - withheldBytes) : 0;
  }

  @Override
  public long readAhead(long maxBytes) {
    return shard.filler.readAhead(Math.min(maxBytes, bytesLeft()), nowUs());
  }

  @Override
  public double readAheadFill() {
    return site.readAheadFill();
  }
}
