package com.lumendome.edge.site;

import com.lumendome.auction.Allocator;
import com.lumendome.auction.Market;
import com.lumendome.edge.site.link.LinkBudget;
import com.lumendome.edge.site.link.PeerShare;
import com.lumendome.edge.site.load.Capacity;
import com.lumendome.edge.site.session.BaseDemand;
import com.lumendome.edge.site.session.BaseSchedule;
import com.lumendome.edge.site.session.MediaSession;
import com.lumendome.media.Grid;
import java.util.List;

/** Spends one tick: base layer that is due, tiles under way, the allocator's, then read-ahead. */
final class Clearing implements Market {
  /**
   * However short the CPU is, base layer that is due may go this much faster than it plays. Buffers
   * that ran down would make players leave, and handshakes cost more than bytes.
   */
  private static final double LEAST_BASE_PACE = 1.25;

  private final LinkBudget budget;
  private final Allocator allocator;
  private final BaseSchedule base;
  private final BaseDemand demand;
  private final Capacity capacity;
  private final PeerShare peers;
  private long withheldBytes;
  private long nowUs;
  private long droppedTiles;
  private int rotation;

  Clearing(
      LinkBudget budget,
      Allocator allocator,
      Capacity capacity,
      BaseDemand demand,
      PeerShare peers) {
    this.peers = peers;
    this.demand = demand;
    this.capacity = capacity;
    this.budget = budget;
    this.allocator = allocator;
    this.base = new BaseSchedule(budget, demand);
  }

  /**
   * Sends the base layer that is urgent, and more only as far as the CPU and the network allow.
   *
   * @param streams those that the tick has visited for their news or their deadlines
   */
  void run(List<MediaSession> streams, boolean failoverUnderWay, long tickNowUs) {
    if (failoverUnderWay) {
      base.failoverUnderWay(tickNowUs);
    }
    // Ticks that were skipped have sent no base layer.
    long sinceUs = Math.clamp(tickNowUs - nowUs, tickUs(), Grid.SEGMENT_US);
    nowUs = tickNowUs;
    long playedBytes = (long) (baseBytesPerSecond() * sinceUs / 1e6);
    capacity.sent(budget.overheadBytes());
    budget.keep((long) (budget.left() * capacity.wireShare()));
    long ampleBytes =
        Math.min((long) (budget.left() * capacity.tickShare()), capacity.networkBytes());
    // What a full network drops is late at random. What is held back here goes by deadline.
    budget.keep(Math.max(capacity.urgentNetworkBytes(), playedBytes));
    withheldBytes = Math.max(0, budget.left() - Math.max(0, ampleBytes));
    // More at once than the CPU can write would only hold up everybody's beats.
    long dueBytes = (long) (LEAST_BASE_PACE * playedBytes);
    long keptBytes = Math.clamp(budget.left() - dueBytes, 0, withheldBytes);
    base.sendDue(streams, keptBytes, capacity.limit() == Capacity.Limit.CPU, nowUs);
    budget.spendOnPeers(peers.takeBeforeSale(budget.left()));
    // If the tick runs out among the tiles under way, the next one starts with other viewers.
    rotation = streams.isEmpty() ? 0 : (rotation + streams.size() / 3 + 1) % streams.size();
    for (int i = 0; i < streams.size(); i++) {
      droppedTiles += streams.get((rotation + i) % streams.size()).continueTile() ? 0 : 1;
    }
    allocator.clear(this);
    base.readAhead(bytesLeft(), nowUs);
    budget.spendOnPeers(peers.takeUnsold(bytesLeft()));
    capacity.sent(budget.baseBytes() + budget.grantedBytes() + budget.peerBytes());
  }

  long droppedTiles() {
    return droppedTiles;
  }

  @Override
  public long nowUs() {
    return nowUs;
  }

  @Override
  public long tickUs() {
    return budget.untilUs() - budget.fromUs();
  }

  @Override
  public double sharpBytesPerSecond() {
    return Math.max(0, capacity.bytesPerSecond() - baseBytesPerSecond());
  }

  @Override
  public double baseBytesPerSecond() {
    return demand.bytesPerSecond();
  }

  @Override
  public long baseBytes() {
    return budget.baseBytes();
  }

  @Override
  public long bytesLeft() {
    return budget.startsTiles() ? Math.max(0, budget.left() - withheldBytes) : 0;
  }

  @Override
  public long readAhead(long maxBytes) {
    return base.readAhead(Math.min(maxBytes, bytesLeft()), nowUs);
  }

  @Override
  public double readAheadFill() {
    return demand.fill();
  }
}
