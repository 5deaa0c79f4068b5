package com.lumendome.auction;

import java.util.ArrayList;
import java.util.IdentityHashMap;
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

  private final IdentityHashMap<Bidder, Book> bookOf = new IdentityHashMap<>();
  private final List<Book> books = new ArrayList<>();

  /** The books of bidders that do not tell of their bids, such as a policy's own wrappers. */
  private final List<Book> polled = new ArrayList<>();

  private final Credit credit = new Credit();
  private final WorstViewWeight hardship;
  private final DemandTable table = new DemandTable();
  private final Appraiser appraiser;
  private final Book.Desk desk;
  private final Seller seller;
  private final BaseReadAhead reservoir = new BaseReadAhead();
  private final Lineup lineup = new Lineup();
  private long sinceRoundUs;
  private double floor;
  private int price;
  private double spare;

  public Auction() {
    this(WorstViewWeight.USUAL_STRENGTH);
  }

  /** With a strength of 0, the auction minimises plain distortion; see {@link WorstViewWeight}. */
  public Auction(double hardshipStrength) {
    this(hardshipStrength, new Ladders());
  }

  private Auction(double hardshipStrength, Ladders ladders) {
    hardship = new WorstViewWeight(hardshipStrength);
    appraiser = new Appraiser(table, lineup, hardship);
    desk = new Book.Desk(ladders, appraiser);
    seller = new Seller(appraiser);
  }

  /** Makes auctions for one thread, which share what they work out about each segment. */
  public static Supplier<Allocator> family() {
    Ladders ladders = new Ladders();
    return () -> new Auction(WorstViewWeight.USUAL_STRENGTH, ladders);
  }

  @Override
  public void join(Bidder bidder) {
    Book book = new Book(bidder, credit.open(bidder.viewer()));
    bookOf.put(bidder, book);
    books.add(book);
    if (!bidder.listen(nowUs -> book.review(desk, nowUs))) {
      polled.add(book);
    }
  }

  @Override
  public void leave(Bidder bidder) {
    Book book = bookOf.remove(bidder);
    if (book != null) {
      book.left = true;
      polled.remove(book);
      book.withdraw(appraiser);
    }
  }

  @Override
  public void clear(Market market) {
    sinceRoundUs += market.tickUs();
    if (sinceRoundUs >= ROUND_US) {
      sinceRoundUs -= ROUND_US;
      books.removeIf(book -> book.left);
      credit.settle(books, price);
    }
    long nowUs = market.nowUs();
    for (int i = 0; i < polled.size(); i++) {
      polled.get(i).review(desk, nowUs);
    }
    reservoir.open(market, hardship.habitSteps());
    price = table.clear(nowUs, (int) floor, reservoir);
    floor =
        Math.max(
            0,
            Math.max(price - CURVE_DEPTH, floor - FLOOR_STEPS_PER_SECOND * market.tickUs() / 1e6));
    reservoir.draw(market, price);
    lineup.sort(nowUs, price);
    for (int i = 0; i < lineup.size() && market.bytesLeft() > 0; i++) {
      Lot lot = lineup.get(i);
      lot.book.offered(seller.sell(lot, priceFor(), nowUs), table, nowUs);
    }
    hardship.endTick(market.tickUs());
    appraiser.quote(price, Math.max(0, (int) floor - Price.STEPS_PER_OCTAVE));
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
    return price == 0 ? 0 : Price.perByte(price) * 1e6;
  }

  /** The true price lies between two steps, so a share of the lots buys at the lower one. */
  private int priceFor() {
    spare += table.spareShare();
    int discount = (int) spare;
    spare -= discount;
    return price - discount;
  }
}
