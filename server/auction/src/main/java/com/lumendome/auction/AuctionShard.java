package com.lumendome.auction;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;

/** The books of some of an {@link Auction}'s bidders. It sells to them at the auction's price. */
final class AuctionShard implements Allocator {
  final List<Book> books = new ArrayList<>();
  final DemandTable table = new DemandTable();
  final WorstViewWeight hardship;

  private final IdentityHashMap<Bidder, Book> bookOf = new IdentityHashMap<>();

  /** The books of bidders that do not tell of their bids, such as a policy's own wrappers. */
  private final List<Book> polled = new ArrayList<>();

  private final Lineup lineup = new Lineup();
  private final OrderWindow orders = new OrderWindow();
  private final Credit credit;
  private final PriceSearch search;
  private final Appraiser appraiser;
  private final Book.Desk desk;
  private final Seller seller;
  private double spare;

  AuctionShard(Credit credit, PriceSearch search, double hardshipStrength, Ladders ladders) {
    this.credit = credit;
    this.search = search;
    hardship = new WorstViewWeight(hardshipStrength);
    appraiser = new Appraiser(table, lineup, hardship);
    desk = new Book.Desk(ladders, appraiser);
    seller = new Seller(appraiser);
    search.include(table);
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

  void poll(long nowUs) {
    for (int i = 0; i < polled.size(); i++) {
      polled.get(i).review(desk, nowUs);
    }
  }

  @Override
  public double neededBytesPerSecond() {
    return search.neededBytesPerSecond(table);
  }

  @Override
  public void clear(Market slice) {
    long nowUs = slice.nowUs();
    lineup.sort(nowUs, search.price());
    orders.open(slice.sharpBytesPerSecond() / search.shards(), slice.tickUs());
    int turn = 0;
    for (; turn < lineup.size() && slice.bytesLeft() > 0 && orders.hasRoom(); turn++) {
      Lot lot = lineup.get(turn);
      if (!lot.isAsleep(nowUs) || !lot.isOnOrder(nowUs)) {
        lot.book.offered(seller.sell(lot, priceFor(lot, nowUs), nowUs), table, nowUs);
      }
      orders.add(lot.awaitedBytes(nowUs));
    }
    orders.close(slice.bytesLeft() > 0, slice.tickUs());
    for (; turn < lineup.size() && orders.looksAhead(); turn++) {
      Lot lot = lineup.get(turn);
      seller.order(lot, priceFor(lot, nowUs), nowUs);
      orders.add(lot.awaitedBytes(nowUs));
    }
  }

  void quote(int lowestPrice) {
    appraiser.quote(search.price(), lowestPrice);
  }

  /** The true price lies between two steps, so a share of the lots buys at the lower one. */
  private int priceFor(Lot lot, long nowUs) {
    if (lot.isOnOrder(nowUs)) {
      return lot.orderPrice;
    }
    spare += search.spareShare();
    int discount = (int) spare;
    spare -= discount;
    return search.price() - discount;
  }
}
