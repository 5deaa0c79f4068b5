package com.lumendome.edge.site.link;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/**
 * What the network really carries from a site to its viewers, whatever its link is said to be.
 *
 * <p>A viewer's own link holds up only that viewer, and a bottleneck that they share holds up all.
 * So the network is full when TCP finds a long queue or heavy loss on most paths, and what it then
 * delivers is the network's rate. The site goes a little below that rate, returns to it, and then
 * tries for more ever faster, as CUBIC does. See journal/network-rate.md.
 */
public final class NetworkRate {
  /** Nearly every viewer is written to in this time, so TCP has news of its path. */
  private static final long ROUND_US = 200_000;

  /** A delayed acknowledgement adds up to 40 ms to a round trip that has no queue. */
  private static final long LONG_QUEUE_US = 50_000;

  /** Links that lose packets at random, such as Wi-Fi, lose less than this. */
  private static final double HEAVY_LOSS = 0.05;

  /** A shared queue is on every path. Of mobile links, three in four may have one of their own. */
  private static final double QUEUED_PATHS = 0.9;

  /** Loss falls unevenly, on the bursts that come last. */
  private static final double LOSSY_PATHS = 0.6;

  /**
   * Sending less relieves a full network well within this time. What outlasts it is usual for the
   * viewers' own links, and only what is worse counts from then on.
   */
  private static final long RELIEF_US = 2_500_000;

  private static final double MOST_USUAL_LOSS = 0.1;
  private static final int MEAN_ROUNDS = 10;

  /** Fewer paths than this may all be poor by chance. */
  private static final int LEAST_PATHS = 8;

  /** A round over so many takes the site's thread 2 ms, so a larger site looks at a sample. */
  private static final int MOST_PATHS = 2_500;

  /** An audience that grows by this factor in a round is a rush. */
  private static final double RUSH = 1.05;

  /** The rate, and a path's loss, are averages over so many rounds. */
  private static final int MEMORY_ROUNDS = 4;

  /** The site goes this far below the rate, which drains the queue. */
  private static final double BACK_OFF = 0.1;

  /** It goes this much lower still while the network stays full, since the queue may be deep. */
  private static final double MORE_BACK_OFF = 0.4;

  /** It is back at the rate after this time, and at twice the rate after three times as long. */
  private static final double RETURN_US = 2.5e6;

  /** Stands for a path of which TCP says nothing. */
  private static final TcpState CLEAR =
      new TcpState(0, 0, 0, 1, 1, false, Double.POSITIVE_INFINITY, 0, 0);

  private final double[] recentBytesPerSecond = new double[MEMORY_ROUNDS];
  private final PathQueues pathQueues = new PathQueues();
  private int round;
  private int viewers;
  private boolean full;
  private long firstFullAtUs;
  private double meanQueuedShare;
  private double meanLoss;
  private double usualQueuedShare;
  private double usualLoss;
  private long roundAtUs;
  private long fullAtUs;
  private int fullPaths = LEAST_PATHS;

  /** Since the network was last full. It runs faster by as much as the audience has grown. */
  private long clearUs;

  private double carriedBytesPerSecond = Double.POSITIVE_INFINITY;

  /** One connection's counts at the last round. */
  static final class Flow {
    private final PathQueues.Baseline baseline = new PathQueues.Baseline();
    private long deliveredBytes;
    private long resentBytes;
    private double recentDeliveredBytes;
    private double recentResentBytes;
  }

  /** What one round found on all paths. */
  private static final class Tally {
    final List<PathQueues.Reading> readings = new ArrayList<>();
    long deliveredBytes;
    long resentBytes;
    int paths;
    int queued;
    int lossy;

    void add(Flow flow, TcpState tcp, long sentBytes) {
      long delivered = Math.max(0, sentBytes - tcp.undeliveredBytes() - flow.deliveredBytes);
      long resent = Math.max(0, tcp.resentBytes() - flow.resentBytes);
      flow.deliveredBytes += delivered;
      flow.resentBytes += resent;
      flow.recentDeliveredBytes += delivered - flow.recentDeliveredBytes / MEMORY_ROUNDS;
      flow.recentResentBytes += resent - flow.recentResentBytes / MEMORY_ROUNDS;
      // A path that has dropped out says nothing of the rate.
      if (delivered > 0) {
        deliveredBytes += delivered;
        resentBytes += resent;
        paths++;
        if (!tcp.equals(CLEAR)) {
          readings.add(new PathQueues.Reading(flow.baseline, tcp));
        }
        lossy += flow.recentResentBytes > HEAVY_LOSS / 2 * flow.recentDeliveredBytes ? 1 : 0;
      }
    }

    double queuedShare() {
      return (double) queued / paths;
    }

    /** A path sends too few packets in a round to show when loss has ended. The sum shows it. */
    double loss() {
      return (double) resentBytes / deliveredBytes;
    }
  }

  public NetworkRate(long nowUs) {
    roundAtUs = nowUs;
    fullAtUs = nowUs;
    firstFullAtUs = nowUs;
  }

  /** A site of this capacity looks at one path in so many. */
  public static int sampleStride(int capacity) {
    return Math.max(1, Math.ceilDiv(capacity, MOST_PATHS));
  }

  public void tick(
      Supplier<List<ViewerPath>> sample, int audience, double baseBytesPerSecond, long nowUs) {
    if (nowUs - roundAtUs < ROUND_US - LinkBudget.TICK_US / 2) {
      return;
    }
    Tally tally = new Tally();
    List<ViewerPath> paths = sample.get();
    for (ViewerPath path : paths) {
      tally.add(
          path.flow, requireNonNullElse(path.lastReading(), CLEAR), path.sentBytesAtReading());
    }
    tally.queued = pathQueues.countOver(LONG_QUEUE_US, tally.readings);
    round = (round + 1) % MEMORY_ROUNDS;
    long sinceUs = nowUs - roundAtUs;
    recentBytesPerSecond[round] =
        tally.deliveredBytes * 1e6 / sinceUs * ((double) audience / Math.max(1, paths.size()));
    roundAtUs = nowUs;
    double recent = Arrays.stream(recentBytesPerSecond).average().orElseThrow();
    boolean wasFull = full;
    full = tally.paths >= LEAST_PATHS && isWorseThanUsual(tally);
    // The few viewers who were here before a crowd came may all have had poor links.
    clearUs += (long) (sinceUs * Math.max(1, (double) tally.paths / fullPaths));
    // Newcomers have nothing in hand, and a queue slows their TCP's start, so a rush cannot wait.
    boolean rush = audience > RUSH * viewers && queues(tally);
    viewers = audience;
    if (!full || !(wasFull || rush)) {
      return;
    }
    // Where the base layer alone is too much, the site cannot send less.
    if (nowUs - fullAtUs > RETURN_US / 2 || recent < (1 - BACK_OFF) * baseBytesPerSecond) {
      firstFullAtUs = nowUs;
    }
    fullAtUs = nowUs;
    fullPaths = tally.paths;
    clearUs = 0;
    carriedBytesPerSecond = Math.max(recent, recentBytesPerSecond[round] * (1 - BACK_OFF));
    // Nothing but the base layer is sent, all of it arrives, and no queue is draining.
    if (nowUs - firstFullAtUs > RELIEF_US && recent < (1 + BACK_OFF) * baseBytesPerSecond) {
      tally.queued = PathQueues.recountAlone(LONG_QUEUE_US, tally.readings);
      usualQueuedShare = tally.queuedShare();
      usualLoss = Math.min(MOST_USUAL_LOSS, tally.loss());
      carriedBytesPerSecond = Double.POSITIVE_INFINITY;
      firstFullAtUs = nowUs;
    }
  }

  /** In message bytes. It is infinite until the network has been full. */
  public double bytesPerSecond() {
    double cubic = Math.pow(clearUs / RETURN_US - 1, 3);
    double backOff =
        BACK_OFF + MORE_BACK_OFF * Math.min(1, (double) (fullAtUs - firstFullAtUs) / RELIEF_US);
    return carriedBytesPerSecond * (1 + cubic * (cubic < 0 ? backOff : BACK_OFF));
  }

  /** The same without the margin by which the site goes below it to drain the queue. */
  public double carriedBytesPerSecond() {
    return Math.max(carriedBytesPerSecond, bytesPerSecond());
  }

  /** What is usual follows the paths down once they have been better for a while. */
  private boolean isWorseThanUsual(Tally tally) {
    meanQueuedShare += (tally.queuedShare() - meanQueuedShare) / MEAN_ROUNDS;
    meanLoss += (tally.loss() - meanLoss) / MEAN_ROUNDS;
    usualQueuedShare = Math.min(usualQueuedShare, 2 * meanQueuedShare);
    usualLoss = Math.min(usualLoss, 2 * meanLoss);
    boolean loses =
        tally.lossy > LOSSY_PATHS * tally.paths && tally.loss() > usualLoss + HEAVY_LOSS;
    return loses || queues(tally);
  }

  private boolean queues(Tally tally) {
    return tally.queuedShare() > usualQueuedShare + QUEUED_PATHS;
  }
}
