package com.lumendome.edge.site.load;

import com.lumendome.edge.site.link.TickLength;

/**
 * Decides what a site's CPU can carry, from how late its work is: the writers' and the fetches'
 * queues, the time that its own ticks have lost, and the wait of callers whose handshakes the site
 * leaves no core for. Nothing that a viewer says counts.
 *
 * <p>It answers in two stages. Each tick sells the recent share of the link, less while work is
 * late and more while it is not, so the share settles where the threads are just kept busy. Work
 * that is late all the same is made of bids, beats and base layer, and then the site takes no more
 * viewers. See journal/cpu-governor.md.
 */
public final class CpuGovernor {
  /**
   * The queue that a site aims for while CPU is short. A compilation or a collection fits in it.
   */
  private static final long TARGET_LATE_US = 40_000;

  /** A queue that is this much above the target takes the whole link from a tick. */
  private static final double CATCH_UP_US = 150_000;

  /** With an empty queue, the figure then rises from nothing to the whole link in 0.9 s. */
  private static final double SHARE_MEMORY_US = 250_000;

  /**
   * A site that sent less than this part of its figure, as while its cache is cold, has not caused
   * a queue by selling too much. It takes one for a pause, until it has lasted {@link #PAUSE_US}.
   */
  private static final double WELL_USED = 0.25;

  private static final long PAUSE_US = 350_000;

  /** Lost time is remembered for about this long. */
  private static final double AWAKE_MEMORY_US = 1_500_000;

  /** One pause, however long, does not make a site short of CPU. */
  private static final double MOST_PAUSE_WEIGHT = 0.09;

  /** With a longer queue, a newcomer's second segment often comes too late. */
  private static final long FULL_US = 200_000;

  /**
   * The rest is kept for a failover, whose viewers come with a buffer. Beats are then about as far
   * apart as a released player allows before it doubts its site.
   */
  private static final long FULL_IN_FAILOVER_US = 450_000;

  /** So that one collection refuses nobody who has connected. */
  private static final double FULL_MEMORY_US = 500_000;

  /** Nor does one pause, however long. */
  private static final double MOST_FULL_WEIGHT = 0.35;

  /** A few callers who come at once wait this long for each other. */
  private static final long USUAL_CALLER_WAIT_US = 50_000;

  /** With no word of a longer wait for this long, the callers' queue has gone. */
  private static final long CALLER_NEWS_US = 150_000;

  /** Those who waited for a site that was only paused are all served within this time. */
  private static final long LEAST_RUSH_US = 200_000;

  /** In a rush, handshakes are owed this share of the cores, beside one for the JVM's own work. */
  private static final double CALLERS_CORE_SHARE = 0.25;

  /** What short bursts take off an answer's wait. Writes that are later than this undo that. */
  private static final long TIGHT_LATE_US = 6_000;

  /** So that one pause, however long, does not count. */
  private static final double TIGHT_MEMORY_US = 100_000;

  /** Long bursts end the lateness, so they stay for this long after it. */
  private static final long TIGHT_US = 2_000_000;

  private final TickLength tick;
  private final FetchShare fetches = new FetchShare();

  /** The share of the time that ticks have covered. */
  private double awakeShare = 1;

  /** What that was when the site last had viewers. */
  private double servedAwakeShare = 1;

  private boolean hasViewers = true;
  private double writableShare = 1;
  private double tickShare = 1;
  private double usedShare;
  private long lateForUs;
  private long shortTicks;
  private long writesLateUs;
  private double usualLateUs;
  private long fullUs = FULL_US;
  private boolean crowdsOutCallers = true;
  private long callerWaitUs;
  private long firstWaitAtUs;
  private long lastWaitAtUs = Long.MIN_VALUE / 2;
  private boolean rush;
  private double recentLateUs;
  private long tightForUs;

  public CpuGovernor(TickLength tick) {
    this.tick = tick;
  }

  /**
   * The figure can fall only while there are viewers. Time that an empty site loses, as to its own
   * start, costs nobody anything, and steering would hold it against the site for seconds.
   */
  public void hasViewers(boolean any) {
    hasViewers = any;
  }

  /** Takes how long the oldest burst that is due has waited for CPU. */
  public void writesBehind(long waitedUs) {
    writesLateUs = waitedUs;
  }

  /** Takes the same of fetched tiles, and the share of the link that base layers need. */
  public void fetchesBehind(long waitedUs, double baseShare) {
    fetches.fetchesBehind(waitedUs, baseShare);
  }

  /** Takes how many of the machine's cores the site's thread, its shards and its writers use. */
  public void coresInUse(double serving, int cores) {
    crowdsOutCallers = cores - serving < 1 + CALLERS_CORE_SHARE * cores;
  }

  /**
   * Only callers with a valid ticket count, and only their time in the kernel's queue, which no
   * caller can draw out.
   */
  public void callerWaited(long queuedUs, long nowUs) {
    if (queuedUs > USUAL_CALLER_WAIT_US) {
      firstWaitAtUs = nowUs - lastWaitAtUs > CALLER_NEWS_US ? nowUs : firstWaitAtUs;
      lastWaitAtUs = nowUs;
      callerWaitUs = queuedUs;
    }
  }

  /**
   * Call it before each clearing.
   *
   * @param sinceUs the time since the last one
   * @param lostUs the part of that which no tick covers, and whose bytes are lost for good
   * @param sentShare the part of the link that the last tick used
   * @param failover whether a site nearby has just lost its viewers
   */
  public void tick(long sinceUs, long lostUs, double sentShare, boolean failover, long nowUs) {
    awakeShare *= 1 - Math.min(MOST_PAUSE_WEIGHT, lostUs / AWAKE_MEMORY_US);
    awakeShare += (1 - awakeShare) * (sinceUs - lostUs) / AWAKE_MEMORY_US;
    servedAwakeShare = hasViewers ? awakeShare : servedAwakeShare;
    rush = nowUs - lastWaitAtUs <= CALLER_NEWS_US && lastWaitAtUs - firstWaitAtUs >= LEAST_RUSH_US;
    // To sell less helps callers only if sharp tiles take the cores that they wait for.
    long callersLateUs = rush && crowdsOutCallers ? callerWaitUs - USUAL_CALLER_WAIT_US : 0;
    limitSales(Math.max(writesLateUs, callersLateUs), sentShare);
    recentLateUs +=
        (Math.min(lateUs(), 2 * TIGHT_LATE_US) - recentLateUs) * tick.us() / TIGHT_MEMORY_US;
    tightForUs = recentLateUs > TIGHT_LATE_US ? TIGHT_US : tightForUs - sinceUs;

    fetches.tick(tick.us(), sentShare);
    tickShare = Math.min(tickShare, fetches.share());
    shortTicks += tickShare < 1 ? 1 : 0;
    fullUs = failover ? FULL_IN_FAILOVER_US : FULL_US;
    // The site's own thread can be the one that is short, and the writers then have little to do.
    long viewersLateUs = lateUs() + Math.max(0, sinceUs - tick.us());
    double weight = Math.min(MOST_FULL_WEIGHT, sinceUs / FULL_MEMORY_US);
    usualLateUs += (Math.min(viewersLateUs, 2 * fullUs) - usualLateUs) * weight;
  }

  /** The share of the link that the CPU carries at present, from 0 to 1. */
  public double share() {
    return Math.min(Math.min(writableShare, fetches.share()), awakeShare());
  }

  public double awakeShare() {
    return Math.max(awakeShare, servedAwakeShare);
  }

  /** The share of this tick that the CPU can write. Only urgent base layer may pass it. */
  public double tickShare() {
    return tickShare;
  }

  /** Whether writes have lately queued for CPU, even if all that was sold has left. */
  public boolean tight() {
    return tightForUs > 0;
  }

  /** How many ticks have sold less than the link because CPU was short. */
  public long shortTicks() {
    return shortTicks;
  }

  /** How long viewers' bytes wait for CPU, on their way in or out. */
  public long lateUs() {
    return Math.max(writesLateUs, fetches.lateUs());
  }

  /** Whether a base layer that is fetched early would cost viewers sharp tiles. */
  public boolean fetchesAreShort() {
    return fetches.share() < 1;
  }

  /** Whether one more viewer would put at risk those that the site has. */
  public boolean full() {
    return usualLateUs > fullUs;
  }

  /**
   * A few callers who have waited for each other are served. To close one would only send it to the
   * end of another queue.
   *
   * @param mayRedirect the site is short of CPU, and a neighbor would take a newcomer
   */
  public PortRule portRule(boolean mayRedirect) {
    boolean behind = lateUs() >= fullUs || full();
    return new PortRule(behind, mayRedirect && (behind || rush));
  }

  private void limitSales(long lateUs, double sentShare) {
    double share = Math.max(0, writableShare + (TARGET_LATE_US - lateUs) / CATCH_UP_US);
    double memoryTicks = SHARE_MEMORY_US / tick.us();
    lateForUs = lateUs > TARGET_LATE_US ? lateForUs + tick.us() : 0;
    if (lateForUs == 0) {
      usedShare += (sentShare - usedShare) / memoryTicks;
    }
    if (lateForUs == 0 || lateForUs > PAUSE_US || usedShare > WELL_USED * writableShare) {
      writableShare = Math.min(1, writableShare + (share - writableShare) / memoryTicks);
    }
    tickShare = Math.min(1, share);
  }
}
