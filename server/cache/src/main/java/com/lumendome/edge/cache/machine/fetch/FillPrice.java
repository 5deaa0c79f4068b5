package com.lumendome.edge.cache.machine.fetch;

import com.lumendome.edge.cache.machine.port.CacheLimits;
import com.lumendome.edge.cache.machine.port.CacheTime;
import com.lumendome.transport.pacing.SourceLoad;

/**
 * What a byte from a source costs, in the auction's unit: a fall in MSE times seconds in view. It
 * is the price at which the site buys as many sharp tiles as its sources bring. It is kept as a
 * guess at the demand, so that it follows a change of supply at once.
 */
public final class FillPrice {
  /** At this price a viewer of a show at real size buys about {@link #USUAL_BYTES_PER_SECOND}. */
  private static final double USUAL_PRICE = 3e-5;

  static final double USUAL_BYTES_PER_SECOND = 625_000;

  /** Of the supply. The rest lets the queue drain. */
  private static final double SOLD_SHARE = 0.85;

  /** Of one viewer's share, so that the price stays finite when nothing comes. */
  private static final double LEAST_SHARE = 0.02;

  /** The guess at the demand follows what was bought over about so long. */
  private static final double SMOOTHING_MS = 1_000;

  /** At a high price a viewer buys nothing, and not the little that the elasticity says. */
  private static final double LEAST_DEMAND = 0.25;

  /** With more than this in the queue, tiles would come late, so the price rises steeply. */
  private static final double USUAL_BACKLOG_S = 0.5;

  /** With a supply for so many viewers, a crowd may have every level of every tile. */
  private static final double FREE_VIEWERS = 32;

  /**
   * The price for one tick.
   *
   * @param price 0 while the sources have plenty
   * @param priceForOne what a lone viewer would pay. A crowd pays at least so much for each of its
   *     viewers, or its first segment would buy more than the sources bring in many seconds
   */
  public record Quote(double price, double priceForOne) {
    static final Quote FREE = new Quote(0, 0);
  }

  private final double viewerBytesPerSecond;

  /** Without a bound, a second with next to no supply would keep the price up for ten. */
  private final double mostDemand;

  private final CacheTime time;

  /** As so many viewers who share no tile. */
  private double demand = 1;

  private float relative;

  private long sharpBytes;
  private long tickedAtMs;
  private volatile Quote quote = Quote.FREE;
  private volatile long deterredAtMs;

  FillPrice(CacheLimits limits, CacheTime time) {
    this.time = time;
    mostDemand = FREE_VIEWERS + 2.0 * limits.viewers();
    viewerBytesPerSecond = limits.viewerBytesPerSecond();
    tickedAtMs = time.nowMs();
  }

  /** Any thread may ask. */
  public Quote quote() {
    return quote;
  }

  /** A viewer has gone without a level for the sake of its price. Any thread may say so. */
  public void deterred() {
    if (deterredAtMs < time.tickedAtMs()) {
      deterredAtMs = time.tickedAtMs();
    }
  }

  /** What the viewers would buy at one price that is the same for all sites. */
  double demandBytesPerSecond() {
    return demand * viewerBytesPerSecond;
  }

  boolean hasDeterred(long withinMs) {
    return time.nowMs() - deterredAtMs < withinMs;
  }

  void bought(long bytes) {
    sharpBytes += bytes;
  }

  void tick(double supplyBytesPerSecond, long queuedBytes, double sourcesPrice) {
    double weight = Math.min(1, (time.nowMs() - tickedAtMs) / SMOOTHING_MS);
    double forSharp =
        Math.max(LEAST_SHARE * viewerBytesPerSecond, SOLD_SHARE * supplyBytesPerSecond);
    double spent = Math.min(1, sharpBytes * 1e3 / (forSharp * SMOOTHING_MS));
    demand =
        Math.clamp(
            demand * Math.exp(spent - weight),
            hasDeterred((long) SMOOTHING_MS) ? LEAST_DEMAND : 1,
            mostDemand);

    sharpBytes = 0;
    tickedAtMs = time.nowMs();
    double backlog = Math.max(1, queuedBytes / (forSharp * USUAL_BACKLOG_S));
    double supplied = forSharp / viewerBytesPerSecond / (backlog * backlog);
    boolean plenty =
        supplied > FREE_VIEWERS && priceFor(supplied / demand) < SourceLoad.LEAST_PRICE;
    relative = (float) Math.max(sourcesPrice, plenty ? 0 : priceFor(supplied / demand));

    // Smaller tiles cost more for a byte.
    double unit = USUAL_PRICE * USUAL_BYTES_PER_SECOND / viewerBytesPerSecond;
    quote =
        new Quote(unit * relative, plenty ? 0 : unit * priceFor(supplied / Math.min(1, demand)));
  }

  /** The price in the unit of {@link SourceLoad#price}. */
  float relative() {
    return relative;
  }

  /** At which a viewer buys so many times its usual share. */
  private static double priceFor(double shares) {
    return Math.pow(shares, -1 / SourceLoad.ELASTICITY);
  }
}
