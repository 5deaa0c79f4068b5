package com.lumendome.auction;

/**
 * Uses the viewers' base buffers as a store of link time: it reads ahead while sharp tiles are
 * cheap, and leaves the base layer's quarter of the link to them while they are dear.
 */
final class BaseReadAhead implements PriceSearch.Supply {
  // The pace rises by so much for an octave below the usual price, and for an empty store.
  private static final double PER_OCTAVE = 3;
  private static final double PER_FILL = 2;
  private static final double TARGET_FILL = 0.55;
  private static final double MAX_PACE = 2;

  /**
   * Filling takes at most this part of what is left for sharp tiles. That is the full pace at a
   * full site, and less at one that is short of CPU or overloaded.
   */
  private static final double MOST_OF_SHARP = 0.37;

  private static final double USUAL_PRICE_S = 6;

  /**
   * A rise counts as it lasts for about this long. If one tick's spike raised the usual price, the
   * dear seconds after it would look cheap, and be spent on filling the store.
   */
  private static final double RECENT_PRICE_S = 1;

  /** The usual price follows a move of more steps than this at once, such as a site filling up. */
  private static final double USUAL_PRICE_BAND = 2;

  /** The pace returns to 1 over this last part of a full or an empty store. */
  private static final double BRIM = 0.125;

  private final SupplyDip dip = new SupplyDip();
  private double usualPrice = Double.NaN;
  private double recentPrice = Double.NaN;
  private double offset;
  private double owedBytes;
  private double sharpRate;
  private double baseRate;
  private double fill;

  /**
   * @param priceOffset the steps that make this tick's prices comparable with earlier ones
   */
  void open(Market market, double priceOffset) {
    offset = priceOffset;
    sharpRate = market.sharpBytesPerSecond();
    baseRate = market.baseBytesPerSecond();
    fill = market.readAheadFill();
  }

  @Override
  public double bytesPerSecond(int price) {
    return sharpRate + baseRate * (1 - pace(price));
  }

  /** How fast the base layer is sent at a price, where 1 is as fast as it is played. */
  private double pace(int price) {
    double cheapOctaves =
        Double.isNaN(usualPrice) ? 0 : (usualPrice - (price + offset)) / Price.STEPS_PER_OCTAVE;
    double pace = 1 + PER_OCTAVE * cheapOctaves + PER_FILL * (TARGET_FILL - fill);
    double slowest = Math.max(0, 1 - fill / BRIM);
    double fastest = Math.min(MAX_PACE, 1 + (1 - fill) / BRIM);
    double affordable = 1 + MOST_OF_SHARP * sharpRate / Math.max(1, baseRate);
    fastest = Math.min(fastest, affordable);
    return Math.clamp(pace, slowest, fastest);
  }

  /** This tick's part of the read-ahead. */
  long wantedBytes(Market market, int price) {
    double seconds = market.tickUs() / 1e6;
    // If a dip's price became usual, the seconds after it would look cheap, and go to the store.
    if (!dip.observe(market) && price > 0) {
      follow(price + offset, seconds);
    }
    owedBytes += pace(price) * baseRate * seconds - market.baseBytes();
    return (long) owedBytes;
  }

  void sent(long bytes) {
    owedBytes -= (double) bytes;
    owedBytes = Math.clamp(owedBytes, -baseRate / 4 - 1, baseRate / 10 + 1);
  }

  private void follow(double price, double seconds) {
    if (Double.isNaN(usualPrice)) {
      usualPrice = price;
      recentPrice = price;
    }
    usualPrice += (price - usualPrice) * seconds / USUAL_PRICE_S;
    recentPrice += (price - recentPrice) * seconds / RECENT_PRICE_S;
    double lasting = Math.min(price, recentPrice);
    usualPrice = Math.clamp(usualPrice, lasting - USUAL_PRICE_BAND, lasting + USUAL_PRICE_BAND);
  }
}
