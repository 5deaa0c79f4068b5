package com.lumendome.edge.site;

import com.lumendome.auction.Allocator;
import com.lumendome.auction.Market;
import com.lumendome.edge.site.link.LinkBudget;
import com.lumendome.edge.site.link.PeerShare;
import com.lumendome.edge.site.link.Portions;
import com.lumendome.edge.site.load.Capacity;
import com.lumendome.edge.site.session.BaseSchedule;
import com.lumendome.edge.site.session.MediaSession;
import com.lumendome.edge.site.session.Session;
import com.lumendome.media.Grid;
import com.lumendome.protocol.SiteCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/** Spends one tick: base layer that is due, tiles under way, the allocator's, then read-ahead. */
final class Clearing implements Market {
  /**
   * However short the CPU is, base layer that is due may go this much faster than it plays. Buffers
   * that ran down would make players leave, and handshakes cost more than bytes.
   */
  private static final double LEAST_BASE_PACE = 1.25;

  /** Each shard is taken to need this much of its base layer's rate besides what has been bid. */
  private static final double UNBID_SHARE = 0.05;

  /** Of a network. Below this, an equal share refills a buffer in good time. */
  private static final double TIGHT_BASE_SHARE = 0.6;

  /**
   * A shard whose writes wait this much longer than another's gets 37% of its part. A shorter time
   * would swing, since a tick's writes show only in the next.
   */
  private static final double EASING_US = 25_000;

  /** A shard that is eased by less may have what the others have left. */
  private static final double KEEPS_UP = 0.5;

  private final LinkBudget budget;
  private final Allocator allocator;
  private final BaseSchedule base;
  private final Shards shards;
  private final Map<Shard, SliceSale> sales = new LinkedHashMap<>();
  private final Capacity capacity;
  private final PeerShare peers;

  /** By how much each shard's claim on what can wait is lowered, since its thread is behind. */
  private final double[] ease;

  private long withheldBytes;
  private long nowUs;
  private long droppedTiles;
  private int rotation;

  Clearing(
      LinkBudget budget,
      Allocator allocator,
      Capacity capacity,
      BaseSchedule base,
      Shards shards,
      PeerShare peers) {
    this.peers = peers;
    this.shards = shards;
    this.capacity = capacity;
    this.budget = budget;
    this.allocator = allocator;
    this.base = base;
    ease = new double[shards.all().size()];
    shards.all().forEach(shard -> sales.put(shard, new SliceSale(shard, this)));
  }

  /** Sends the base layer that is urgent, and more only as far as the CPU and the network allow. */
  void run(long tickNowUs) {
    // Ticks that were skipped have sent no base layer.
    long sinceUs = Math.clamp(tickNowUs - nowUs, tickUs(), Grid.SEGMENT_US);
    nowUs = tickNowUs;
    easeLateShards();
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
    if (networkStarvesSomebody()) {
      withheldBytes = budget.left();
      keptBytes = withheldBytes;
    }
    boolean shortOfCpu = capacity.limit() == Capacity.Limit.CPU;
    if (sales.size() > 1) {
      sendDueInShards(shortOfCpu);
    }
    base.sendDue(
        gather(shard -> shard.dueBase), baseBytesPerSecond(), keptBytes, shortOfCpu, nowUs);
    budget.spendOnPeers(peers.takeBeforeSale(budget.left()));
    continueTiles(gather(shard -> shard.midTile));
    sell();
    // What waits for its tiles leaves room in a tick, but no CPU to fetch more.
    if (bytesLeft() > 0 && !capacity.fetchesAreShort()) {
      inSlices(Portions.of(sellableBytes(), emptiness()), sale -> sale.readAhead(Long.MAX_VALUE));
    }
    budget.spendOnPeers(peers.takeUnsold(bytesLeft()));
    capacity.sent(budget.baseBytes() + budget.grantedBytes() + budget.peerBytes());
  }

  private void easeLateShards() {
    Arrays.setAll(ease, shard -> (double) shards.runner.behindUs(shard));
    double leastUs = Arrays.stream(ease).min().orElseThrow();
    Arrays.setAll(ease, shard -> Math.exp((leastUs - ease[shard]) / EASING_US));
  }

  /**
   * TCP shares a full network equally, whatever the deadlines. So where base layers nearly fill it,
   * a viewer that runs dry catches up only if the others live on their buffers meanwhile.
   */
  private boolean networkStarvesSomebody() {
    return capacity.limit() == Capacity.Limit.NETWORK
        && baseBytesPerSecond() > TIGHT_BASE_SHARE * capacity.bytesPerSecond()
        && gather(shard -> shard.dueBase).stream().anyMatch(BaseSchedule::runsDryInAQueue);
  }

  /**
   * Base layer takes about a quarter of a link, so as a rule all that is due, and the tiles under
   * way, fit in half of each shard's part. The other half is kept for the most urgent of the whole
   * site.
   */
  private void sendDueInShards(boolean shortOfCpu) {
    inSlices(
        Portions.of(sellableBytes(), weigh(shard -> shard.baseDemand().bytesPerSecond())),
        sale -> sale.sendDue(base, shortOfCpu));
  }

  /** If the tick runs out among the tiles under way, the next one starts with other viewers. */
  private void continueTiles(List<MediaSession> streams) {
    rotation = streams.isEmpty() ? 0 : (rotation + streams.size() / 3 + 1) % streams.size();
    for (int i = 0; i < streams.size(); i++) {
      droppedTiles += streams.get((rotation + i) % streams.size()).continueTile() ? 0 : 1;
    }
  }

  /** A shard that has fallen behind its deadlines needs a higher rate, and so catches up. */
  private void sell() {
    long wantedBytes = Math.clamp(allocator.open(this), 0, sellableBytes());
    long[] readAhead = Portions.of(wantedBytes, emptiness());
    long[] parts = Portions.of(sellableBytes() - wantedBytes, eased(weigh(Clearing::need)));
    int index = 0;
    for (SliceSale sale : sales.values()) {
      sale.readAheadBytes = readAhead[index];
      parts[index++] += sale.readAheadBytes;
    }
    // With nothing to sell, the auction would still order tiles for the next ticks.
    boolean orders = sellableBytes() > 0 || !capacity.fetchesAreShort();
    inSlices(parts, orders ? SliceSale::run : _ -> {});
    long readAheadBytes = 0;
    index = 0;
    for (SliceSale sale : sales.values()) {
      readAheadBytes += sale.readAheadBytes;
      if (ease[index++] > KEEPS_UP && sale.soldOut && bytesLeft() > 0) {
        sale.withheldBytes = withheldBytes;
        sale.sell();
      }
    }
    allocator.close(readAheadBytes);
  }

  /** Has all shards spend at once, each so many of the {@link #sellableBytes}. */
  private void inSlices(long[] parts, Consumer<SliceSale> spend) {
    long[] withheld =
        Portions.of(
            budget.left() - sellableBytes(), Arrays.stream(parts).asDoubleStream().toArray());
    int index = 0;
    for (SliceSale sale : sales.values()) {
      sale.withheldBytes = withheld[index];
      parts[index++] += sale.withheldBytes;
    }
    budget.divide(parts);
    shards.step(shard -> spend.accept(Objects.requireNonNull(sales.get(shard))));
    budget.reunite();
  }

  private static double need(Session.Shared shard) {
    return shard.allocator().neededBytesPerSecond()
        + UNBID_SHARE * shard.baseDemand().bytesPerSecond();
  }

  /** A paused viewer's buffer is not counted, so every shard has some. */
  private double[] emptiness() {
    return eased(weigh(shard -> 1.0 + shard.baseDemand().space() - shard.baseDemand().filled()));
  }

  /** What late shards forgo goes to the others, whatever they need, so the sum stays the same. */
  private double[] eased(double[] weights) {
    double forgone =
        IntStream.range(0, ease.length).mapToDouble(it -> weights[it] * (1 - ease[it])).sum();
    double bonus = forgone / Arrays.stream(ease).sum();
    Arrays.setAll(weights, shard -> (weights[shard] + bonus) * ease[shard]);
    return weights;
  }

  private double[] weigh(ToDoubleFunction<Session.Shared> weight) {
    return sales.size() == 1
        ? new double[] {1}
        : shards.all().stream().map(shard -> shard.shared).mapToDouble(weight).toArray();
  }

  private List<MediaSession> gather(Function<Shard, List<MediaSession>> found) {
    List<MediaSession> all = new ArrayList<>();
    shards.all().forEach(shard -> all.addAll(found.apply(shard)));
    return all;
  }

  private long sellableBytes() {
    return Math.max(0, budget.left() - withheldBytes);
  }

  long droppedTiles() {
    return droppedTiles + sales.values().stream().mapToLong(sale -> sale.droppedTiles).sum();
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
    return (double) shards.sum(shard -> shard.baseDemand().bytesPerSecond());
  }

  @Override
  public long baseBytes() {
    return budget.baseBytes();
  }

  @Override
  public long bytesLeft() {
    return budget.left() > SiteCodec.tileHeadBytes(0) ? sellableBytes() : 0;
  }

  @Override
  public long readAhead(long maxBytes) {
    long sentBytes = 0;
    for (Shard shard : shards.all()) {
      sentBytes += shard.filler.readAhead(Math.min(maxBytes - sentBytes, bytesLeft()), nowUs);
    }
    return sentBytes;
  }

  @Override
  public void inShards(int count, IntConsumer work) {
    shards.runner.run(count, work);
  }

  @Override
  public double readAheadFill() {
    long space = shards.sum(shard -> shard.baseDemand().space());
    return space == 0 ? 1 : (double) shards.sum(shard -> shard.baseDemand().filled()) / space;
  }
}
