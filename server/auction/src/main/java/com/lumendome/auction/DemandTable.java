package com.lumendome.auction;

import com.lumendome.media.Grid;
import java.util.ArrayDeque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A shard's standing demand, by deadline and by price. A lot is added when it changes, so a
 * clearing costs the same whatever the number of viewers. Rows are slots of the site's clock, in a
 * ring.
 */
final class DemandTable {
  /** No lot is listed earlier than this before its segment starts. */
  static final long HORIZON_US = 3_200_000;

  static final long SLOT_US = 25_000;
  private static final int ROWS = 256;

  /** Null where nothing is due: rows take 2 kB each, and an auction for one viewer needs three. */
  private final @Nullable Row[] rows = new Row[ROWS];

  private final ArrayDeque<Row> emptyRows = new ArrayDeque<>();

  /** How many steps of value a lot has lost when its segment has played for so long. */
  static int decay(long playedUs) {
    if (playedUs <= 0) {
      return 0;
    }
    float leftUs = Math.max(1, Grid.SEGMENT_US - playedUs);
    return Price.log(Grid.SEGMENT_US / leftUs) / Price.LOG_PER_STEP;
  }

  void add(Lot lot) {
    lot.row = Math.floorMod(Math.floorDiv(lot.dueAtUs, SLOT_US), ROWS);
    change(lot, 1);
  }

  void remove(Lot lot) {
    change(lot, -1);
    lot.curveLength = 0;
  }

  @Nullable Row row(long slot) {
    return rows[Math.floorMod(slot, ROWS)];
  }

  private void change(Lot lot, int sign) {
    if (lot.curveLength == 0) {
      return;
    }
    Row row = rows[lot.row];
    if (row == null) {
      row = Objects.requireNonNullElseGet(emptyRows.poll(), Row::new);
    }
    row.change(lot.curve, lot.curveLength, sign);
    rows[lot.row] = row.total > 0 ? row : null;
    if (row.total == 0) {
      emptyRows.push(row);
    }
  }

  /** The demand that falls due in one slot. */
  static final class Row {
    private final long[] bytes = new long[Price.STEPS];
    long total;

    /** The steps that its lots have lost by this clearing. */
    int decay;

    /** There are no bytes below this step. */
    private int lowest = Price.STEPS;

    long bytesAt(int price) {
      return price + decay < Price.STEPS ? bytes[price + decay] : 0;
    }

    /** Curves end a little below the price, so what is not bought is the shorter sum. */
    long bytesFrom(int price) {
      long bought = total;
      for (int step = lowest; step < Math.min(price + decay, Price.STEPS); step++) {
        bought -= bytes[step];
      }
      return bought;
    }

    void change(int[] curve, int length, int sign) {
      long sum = 0;
      for (int i = 0; i < length; i++) {
        int change = sign * Curve.bytes(curve[i]);
        bytes[Curve.step(curve[i])] += change;
        sum += change;
      }
      total += sum;
      lowest = total == 0 ? Price.STEPS : Math.min(lowest, Curve.step(curve[length - 1]));
    }
  }
}
