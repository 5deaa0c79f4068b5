package com.lumendome.auction;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * A uniform-price auction over every viewer, tile and level, cleared at every tick. The price is
 * the lowest at which the demand due by each deadline fits before it. What is bought at that price
 * is sent by earliest deadline, so each tile is chosen as late as the link allows.
 */
public final class Auction implements Allocator {
  private static final long ROUND_US = 1_000_000;

  /** Curves stop this far below the price, which falls no further while they are in use. */
  private static final int CURVE_DEPTH = 2 * Price.STEPS_PER_OCTAVE;

  /** A curve may be half a second old, and this keeps the price within about its depth. */
  private static final double FLOOR_STEPS_PER_SECOND = 6.0 * Price.STEPS_PER_OCTAVE;

  private final List<AuctionShard> shards = new ArrayList<>();
  private final List<WorstViewWeight> hardships = new ArrayList<>();
  private final List<List<Book>> books = new ArrayList<>();
  private final Credit credit = new Credit();
  private final PriceSearch search = new PriceSearch();
  private final BaseReadAhead reservoir = new BaseReadAhead();
  private final double hardshipStrength;
  private long sinceRoundUs;
  private long tickUs;
  private double floor;

  public Auction() {
    this(WorstViewWeight.USUAL_STRENGTH);
  }

  /** With a strength of 0, the auction minimises plain distortion; see {@link WorstViewWeight}. */
  public Auction(double hardshipStrength) {
    this(hardshipStrength, new Ladders());
  }

  private Auction(double hardshipStrength, Ladders ladders) {
    this.hardshipStrength = hardshipStrength;
    addShard(ladders);
  }

  /** Makes auctions for one thread, which share what they work out about each segment. */
  public static Supplier<Allocator> family() {
    Ladders ladders = new Ladders();
    return () -> new Auction(WorstViewWeight.USUAL_STRENGTH, ladders);
  }

  @Override
  public List<Allocator> shards(int most) {
    while (shards.size() < most) {
      addShard(new Ladders());
    }
    return List.copyOf(shards);
  }

  @Override
  public void join(Bidder bidder) {
    shards.getFirst().join(bidder);
  }

  @Override
  public void leave(Bidder bidder) {
    shards.getFirst().leave(bidder);
  }

  @Override
  public void clear(Market market) {
    long readAheadBytes = market.readAhead(open(market));
    shards.getFirst().clear(market);
    close(readAheadBytes);
  }

  @Override
  public long open(Market market) {
    tickUs = market.tickUs();
    sinceRoundUs += tickUs;
    if (sinceRoundUs >= ROUND_US) {
      sinceRoundUs -= ROUND_US;
      credit.settle(books, search.price(), market::inShards);
    }
    shards.forEach(shard -> shard.poll(market.nowUs()));
    reservoir.open(market, hardships.getFirst().habitSteps());
    int price = search.run(market.nowUs(), (int) floor, reservoir);
    floor =
        Math.max(0, Math.max(price - CURVE_DEPTH, floor - FLOOR_STEPS_PER_SECOND * tickUs / 1e6));
    return reservoir.wantedBytes(market, price);
  }

  @Override
  public void close(long readAheadBytes) {
    reservoir.sent(readAheadBytes);
    WorstViewWeight.endTick(hardships, tickUs);
    shards.forEach(shard -> shard.quote(Math.max(0, (int) floor - Price.STEPS_PER_OCTAVE)));
  }

  @Override
  public double balance(String viewer) {
    return credit.balance(viewer);
  }

  @Override
  public void carryBalance(String viewer, double balance) {
    credit.carry(viewer, balance);
  }

  @Override
  public double price() {
    return search.price() == 0 ? 0 : Price.perByte(search.price()) * 1e6;
  }

  private void addShard(Ladders ladders) {
    shards.add(new AuctionShard(credit, search, hardshipStrength, ladders));
    books.add(shards.getLast().books);
    hardships.add(shards.getLast().hardship);
  }
}
