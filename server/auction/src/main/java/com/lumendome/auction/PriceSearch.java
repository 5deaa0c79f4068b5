package com.lumendome.auction;

import static com.lumendome.auction.DemandTable.HORIZON_US;
import static com.lumendome.auction.DemandTable.SLOT_US;

import com.lumendome.auction.DemandTable.Row;
import com.lumendome.media.Grid;
import java.util.ArrayList;
import java.util.List;

/** Finds a site's one price from the sum of its shards' {@link DemandTable}s. */
final class PriceSearch {
  /** Upgrades of the segment on screen are due at once, which means within this. */
  private static final long URGENT_US = 50_000;

  private final List<DemandTable> tables = new ArrayList<>();

  // The search under way: the rows that are due so far, their bytes at the price, and at the step
  // below it.
  private final List<Row> due = new ArrayList<>();
  private int price;
  private long demand;
  private long marginal;
  private double spareShare;
  private long nowUs;

  /** The bytes a second that the link has for sale, if the price is this. */
  interface Supply {
    double bytesPerSecond(int price);
  }

  void include(DemandTable table) {
    tables.add(table);
  }

  /** The lowest price, from {@code floor} up, at which the demand due by each deadline fits. */
  int run(long tickNowUs, int floor, Supply supply) {
    nowUs = tickNowUs;
    price = floor;
    due.clear();
    demand = 0;
    marginal = 0;
    spareShare = 0;
    for (long slot = firstSlot(); slot * SLOT_US <= nowUs + HORIZON_US; slot++) {
      long withinUs = (slot + 1) * SLOT_US - nowUs;
      int earlierRows = due.size();
      for (int i = 0; i < tables.size(); i++) {
        Row row = tables.get(i).row(slot);
        if (row != null) {
          row.decay = DemandTable.decay(SLOT_US / 2 - withinUs);
          due.add(row);
          demand += row.bytesFrom(price);
          marginal += price > floor ? row.bytesAt(price - 1) : 0;
        }
      }
      if (withinUs >= URGENT_US && (due.size() > earlierRows || withinUs < URGENT_US + SLOT_US)) {
        fit(floor, withinUs / 1e6, supply);
      }
    }
    return price;
  }

  int shards() {
    return tables.size();
  }

  int price() {
    return price;
  }

  /** The part of the demand at one step below the last price that would also have fitted. */
  double spareShare() {
    return spareShare;
  }

  /** The least rate that meets all the deadlines of one table's demand at the last price. */
  double neededBytesPerSecond(DemandTable table) {
    double most = 0;
    long bytes = 0;
    for (long slot = firstSlot(); slot * SLOT_US <= nowUs + HORIZON_US; slot++) {
      Row row = table.row(slot);
      if (row != null) {
        bytes += row.bytesFrom(price);
        most = Math.max(most, bytes * 1e6 / Math.max(URGENT_US, (slot + 1) * SLOT_US - nowUs));
      }
    }
    return most;
  }

  private long firstSlot() {
    return Math.floorDiv(nowUs - Grid.SEGMENT_US, SLOT_US);
  }

  private void fit(int floor, double seconds, Supply supply) {
    int from = price;
    while (price < Price.STEPS - 1 && demand > supply.bytesPerSecond(price) * seconds) {
      marginal = 0;
      for (int i = 0; i < due.size(); i++) {
        marginal += due.get(i).bytesAt(price);
      }
      demand -= marginal;
      price++;
    }
    if (price > floor) {
      double spare = supply.bytesPerSecond(price - 1) * seconds - demand;
      double share = Math.clamp(spare / Math.max(1, marginal), 0, 1);
      spareShare = price > from ? share : Math.min(spareShare, share);
    }
  }
}
