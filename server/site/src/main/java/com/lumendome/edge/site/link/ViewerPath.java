package com.lumendome.edge.site.link;

import com.lumendome.media.Bitrates;
import com.lumendome.protocol.LinkReport;
import org.jspecify.annotations.Nullable;

/**
 * What is known of the path to one viewer: its rate, its queue, and how late it has been. The
 * player's reports see all the way, past any proxy, but are rare and are fooled by loss. TCP sees
 * every acknowledgement. The more cautious of the two counts. See journal/real-paths.md.
 */
public final class ViewerPath {
  /** The slowest link that allows the base layer, in base layers: 1.6 Mbps at full size. */
  private static final double SLOWEST_IN_BASE_LAYERS = 4.0 / 3;

  /** Heads, beats and the smallest tiles weigh as much in a light show. */
  private static final double LEAST_BYTES_PER_SECOND = 4_000;

  /** 1 Gbps. Whatever a viewer claims, one tick of this bounds what may wait above its socket. */
  private static final double MOST_BYTES_PER_SECOND = 125e6;

  /** A burst may wait a tick for the wire, and take another to cross. Past that it is overdue. */
  private static final long USUAL_WAIT_US = 2 * LinkBudget.TICK_US;

  /** With bytes overdue and none delivered for this long, the path has dropped out. */
  private static final long STALL_US = 50_000;

  /** More than a few lost packets. */
  private static final int BACKLOG_BYTES = 6_000;

  /**
   * What TCP does not pace waits in the viewer's router, which may hold 750 kB. This long at the
   * slowest rate is 400 kB.
   */
  private static final double MOST_UNPACED_S = 2;

  // How fast the estimates follow what is seen.
  private static final double CARRIED_FALL_US = 200_000;
  private static final double CARRIED_RISE_US = 300_000;
  private static final double ALLOWED_US = 200_000;
  private static final double DELAY_MEMORY_US = 100e6;

  /** A window grows as it is used, so a lot can count on more than it carries at present. */
  private static final double WINDOW_GROWTH = 3;

  /**
   * An unpaced window says nothing of the link, and a player that gets a short burst all at once
   * reports gigabits. A burst's rate includes a round trip, so the link may be this much faster.
   */
  private static final double SHOWN_GROWTH = 2.5;

  /**
   * A window in flight, and one more for it to grow by. With more in their sockets, a few
   * newcomers' slow starts would overflow a shallow queue, and the site could not hold them.
   */
  private static final int SLOW_START_WINDOWS = 2;

  /** At full size, that is slow start's first two rounds. */
  private static final double PADDING_BASE_LAYERS = 0.28;

  /** Padding leaves one free, for the welcome. */
  private static final int PACKET_BYTES = 1_500;

  /** While BBR searches for the rate, its pace never falls. */
  private static final double SETTLED_PACE = 0.7;

  /** A repaired loss is less late than this, and to buy early for it costs more than it saves. */
  private static final long HARMLESS_DELAY_US = 200_000;

  /** The next dropout may well be longer than the last. */
  private static final double MARGIN_FACTOR = 3;

  private static final long MAX_MARGIN_US = 600_000;
  private static final double RESERVE_FACTOR = 4;
  static final long MAX_RESERVE_US = 5_000_000;

  /** A link that has queued at under this many times the slowest may next fade below it. */
  private static final double SLOW_FACTOR = 5;

  /** Its reserve grows slowly from then on, so as not to take the place of all sharp tiles. */
  private static final double SLOW_GROWTH = 0.5;

  /** A site leaves part of a viewer's link free, and cannot fill it between segments. */
  private static final double FULL_SHARE = 0.5;

  /** Longer than a segment, whose tiles come in a rush. */
  private static final double USE_MEMORY_US = 2e6;

  final NetworkRate.Flow flow = new NetworkRate.Flow();

  private final TickLength tick;
  private final double slowestBytesPerSecond;
  private final SendTimes sendTimes = new SendTimes();
  private final ReportWindow reports;
  private double reportedBytesPerSecond;
  private double bytesPerSecond;
  private double queuedBytes;
  private long sentBytes;
  private double recentBytes;
  private long resentBytes;
  private long atUs;
  private @Nullable TcpState lastReading;
  private long sentBytesAtReading;

  // From TCP, unless it is near.
  private @Nullable TcpState tcp;
  private double allowedBytesPerSecond = Double.POSITIVE_INFINITY;
  private double carriedBytesPerSecond = Double.POSITIVE_INFINITY;
  private double shownBytesPerSecond;
  private long deliveredBytes;
  private long tickedUs;
  private long progressUs;
  private boolean overdue;
  private boolean backlogged;
  private boolean stalled;
  private long slowForUs;
  private double worstDelayUs;
  private double bestPace;
  private long probeFromUs = Long.MIN_VALUE;

  public ViewerPath(Bitrates usualShow, TickLength tick, long nowUs) {
    this.tick = tick;
    slowestBytesPerSecond =
        Math.max(LEAST_BYTES_PER_SECOND, SLOWEST_IN_BASE_LAYERS * usualShow.baseBytes());
    bytesPerSecond = slowestBytesPerSecond;
    reports = new ReportWindow(slowestBytesPerSecond, nowUs);
    atUs = nowUs;
    tickedUs = nowUs;
    progressUs = nowUs;
  }

  public void report(LinkReport report, long nowUs) {
    drain(nowUs);
    if (report.bytesPerSecond() > 0) {
      reportedBytesPerSecond = Math.min(report.bytesPerSecond(), MOST_BYTES_PER_SECOND);
      settleRate();
    }
    reports.report(Math.min(report.receivedBytes(), sentBytes), nowUs);
    long roundTripUs = report.roundTripMs() * 1_000L;
    // Where TCP sees most of the way, it knows the queue better: a report may have been held up.
    if (tcp == null || tcp.leastRoundTripUs() < roundTripUs / 2) {
      queueAtLeast(sentBytes - report.receivedBytes(), roundTripUs);
    }
  }

  /** Call it at the start of each tick. Returns the bytes that TCP has resent since the last. */
  long tick(@Nullable TcpState latest, long nowUs) {
    drain(nowUs);
    lastReading = latest;
    sentBytesAtReading = sentBytes;
    long before = resentBytes;
    resentBytes = latest == null ? before : latest.resentBytes();
    if (latest != null && !latest.near()) {
      tcp = latest;
      observe(latest, nowUs);
    } else if (tcp != null) {
      forgetTcp();
    }
    tickedUs = nowUs;
    return resentBytes - before;
  }

  /**
   * Whether the congestion control should search for the rate anew, which the caller then sees to.
   * BBR takes a round with little in flight, as after a loss, for the path's rate, and then needs
   * seconds of full load to find out better. Only a queue shows that the path really is full.
   */
  boolean takeProbe(long nowUs) {
    if (tcp == null || nowUs < probeFromUs) {
      return false;
    }
    bestPace = Math.max(bestPace, tcp.pacingBytesPerSecond());
    if (tcp.pacingBytesPerSecond() >= SETTLED_PACE * bestPace || tcp.recovering() || tcp.queues()) {
      return false;
    }
    bestPace = 0;
    probeFromUs = nowUs + USUAL_WAIT_US;
    return true;
  }

  /**
   * Whether {@link #tick} must come at every tick: while more than a beat is on its way on a paced
   * path, and on one that has never lost anything only once that has been found overdue.
   */
  public boolean busy() {
    return tcp != null
        && (stalled || (paced() ? sentBytes - deliveredBytes > BACKLOG_BYTES : overdue));
  }

  /** Whether TCP's round trips show a queue on the way. */
  public boolean queues() {
    return tcp != null && tcp.queues();
  }

  boolean paced() {
    return tcp != null && Double.isFinite(tcp.pacingBytesPerSecond());
  }

  /** What TCP said at the last tick, even of a near path. */
  @Nullable TcpState lastReading() {
    return lastReading;
  }

  public long sentBytes() {
    return sentBytes;
  }

  long sentBytesAtReading() {
    return sentBytesAtReading;
  }

  void sent(int bytes) {
    sentBytes += bytes;
    queuedBytes += bytes;
    recentBytes += bytes;
  }

  /** For bytes that were counted as sent, and never left. */
  void takeBack(int bytes) {
    sentBytes -= bytes;
    queuedBytes = Math.max(0, queuedBytes - bytes);
    deliveredBytes = Math.min(deliveredBytes, sentBytes);
    sendTimes.cutAt(sentBytes);
  }

  /** What may be added without making the queue longer than this. */
  long roomBytes(long queueUs) {
    double bytes = bytesPerSecond * queueUs / 1e6 - queuedBytes;
    if (tcp != null && !paced()) {
      // Unpaced, all of this tick's burst queues at the viewer's link, behind what is left there.
      // An answer waits behind it, so only slow links, whose pieces would be too small, get longer.
      double queue =
          Math.max(shownBytesPerSecond * tick.queueUs(), slowestBytesPerSecond * queueUs);
      double onTheWay = shownBytesPerSecond * tcp.leastRoundTripUs() / 1e6;
      double queued =
          Math.max(
              sentBytes - deliveredBytes - onTheWay, (double) (sentBytes - sentBytesAtReading));
      bytes = Math.min(bytes, queue / 1e6 - queued);
      bytes = Math.min(bytes, MOST_UNPACED_S * slowestBytesPerSecond - queuedBytes);
    }
    return stalled ? 0 : (long) bytes;
  }

  /**
   * A queue of as many bytes as this one has on the slowest link, or a short one if that is more.
   */
  public long shortened(long queueUs) {
    return tick.hasShortBursts()
        ? Math.max(tick.queueUs(), (long) (queueUs * slowestBytesPerSecond / bytesPerSecond))
        : queueUs;
  }

  /** A further limit on sharp tiles, where TCP does not see the way. */
  long sharpRoomBytes() {
    return lastReading != null && lastReading.near()
        ? reports.roomBytes(sentBytes)
        : Long.MAX_VALUE;
  }

  /** What TCP's window would let out within this tick. More would leave at a time unknown. */
  long windowRoomBytes() {
    return roomInWindows(1);
  }

  /** The same for what may wait for a paced window to grow, and must keep it growing. */
  long growingWindowRoomBytes() {
    return paced() ? roomInWindows(SLOW_START_WINDOWS) : Long.MAX_VALUE;
  }

  /**
   * What would fill a new connection's window, and so double it. It is 0 once that has cost enough,
   * or has shown a link so slow that it would hold up the base layer.
   */
  long paddingBytes(@Nullable TcpState now) {
    if (now == null || now.near() || now.queues()) {
      return 0;
    }
    long mostBytes = (long) (PADDING_BASE_LAYERS * slowestBytesPerSecond / SLOWEST_IN_BASE_LAYERS);
    long roomBytes = now.windowBytes() - now.undeliveredBytes() - PACKET_BYTES;
    long bytes = Math.min(mostBytes - sentBytes, roomBytes);
    return now.windowBytes() < mostBytes && bytes >= PACKET_BYTES ? bytes : 0;
  }

  private long roomInWindows(int windows) {
    if (tcp == null) {
      return Long.MAX_VALUE;
    }
    double rounds = Math.max(1, (double) tick.burstUs() / tcp.roundTripUs());
    return (long) (windows * rounds * tcp.windowBytes()) - (sentBytes - deliveredBytes);
  }

  public long queuedUs() {
    return (long) (queuedBytes * 1e6 / bytesPerSecond);
  }

  public double bytesPerSecond() {
    return bytesPerSecond;
  }

  /** Whether it has lately been sent most of what it has ever shown that it carries. */
  public boolean isFull() {
    double rate = tcp == null ? bytesPerSecond : Math.min(bytesPerSecond, shownBytesPerSecond);
    return recentBytes * 1e6 / USE_MEMORY_US >= FULL_SHARE * rate;
  }

  /** How much sooner to send sharp tiles, since the path may drop out again. */
  public long marginUs() {
    return Math.clamp(
        (long) (MARGIN_FACTOR * (worstDelayUs - HARMLESS_DELAY_US)), 0, MAX_MARGIN_US);
  }

  /** How much more base layer the viewer should hold, for the same reason. */
  public long reserveUs() {
    double forDropoutsUs = RESERVE_FACTOR * (worstDelayUs - HARMLESS_DELAY_US / 2.0);
    return Math.clamp((long) Math.max(forDropoutsUs, slowForUs * SLOW_GROWTH), 0, MAX_RESERVE_US);
  }

  private void observe(TcpState latest, long nowUs) {
    long sinceUs = Math.max(1, nowUs - tickedUs);
    long arrivedBytes = Math.max(0, sentBytes - latest.undeliveredBytes() - deliveredBytes);
    deliveredBytes += arrivedBytes;
    shownBytesPerSecond = Math.max(shownBytesPerSecond, latest.deliveryBytesPerSecond());
    sendTimes.add(sentBytes, tickedUs);
    sendTimes.forgetUpTo(sentBytes - latest.unreadableBytes());
    long dueIfSentByUs = nowUs - latest.leastRoundTripUs() - USUAL_WAIT_US;
    long overdueBytes = sendTimes.sentBy(dueIfSentByUs) - deliveredBytes;
    progressUs = arrivedBytes > 0 || overdueBytes <= 0 ? nowUs : progressUs;
    stalled = nowUs - progressUs >= STALL_US;
    boolean wasBacklogged = backlogged;
    overdue = overdueBytes > BACKLOG_BYTES;
    backlogged = overdue && latest.queues();
    // A dropout says nothing of the rate that will follow it.
    if (!stalled) {
      // Only a link that had a queue throughout has shown all that it can carry.
      carriedBytesPerSecond =
          wasBacklogged && overdue
              ? follow(bytesPerSecond, arrivedBytes * 1e6 / sinceUs, sinceUs / CARRIED_FALL_US)
              : carriedBytesPerSecond * (1 + sinceUs / CARRIED_RISE_US);
      shownBytesPerSecond = Math.min(shownBytesPerSecond, carriedBytesPerSecond);
      allowedBytesPerSecond =
          follow(allowedBytesPerSecond, latest.allowedBytesPerSecond(), sinceUs / ALLOWED_US);
      settleRate();
    }
    if (slowForUs > 0 || carriedBytesPerSecond < SLOW_FACTOR * slowestBytesPerSecond) {
      slowForUs += sinceUs;
    }
    queuedBytes = Math.max(queuedBytes, (double) overdueBytes);
    queueAtLeast(sentBytes - deliveredBytes, latest.leastRoundTripUs());
    worstDelayUs = follow(worstDelayUs, 0, sinceUs / DELAY_MEMORY_US);
    // Slow start is late too, but only once.
    if (latest.resentBytes() > 0 || backlogged || stalled) {
      worstDelayUs = Math.max(worstDelayUs, (double) (dueIfSentByUs - sendTimes.oldestUs(nowUs)));
    }
  }

  /** The first round trips of a near connection may have met a queue. */
  private void forgetTcp() {
    tcp = null;
    stalled = false;
    slowForUs = 0;
    worstDelayUs = 0;
    allowedBytesPerSecond = Double.POSITIVE_INFINITY;
    carriedBytesPerSecond = Double.POSITIVE_INFINITY;
    settleRate();
  }

  private void drain(long nowUs) {
    queuedBytes = Math.max(0, queuedBytes - bytesPerSecond * (nowUs - atUs) / 1e6);
    recentBytes = follow(recentBytes, 0, (nowUs - atUs) / USE_MEMORY_US);
    atUs = nowUs;
  }

  private void queueAtLeast(long unreceivedBytes, long roundTripUs) {
    double inFlight = bytesPerSecond * (roundTripUs + LinkBudget.TICK_US) / 1e6;
    queuedBytes = Math.max(queuedBytes, unreceivedBytes - inFlight);
  }

  /** A poor measurement must not hold back a base layer that the link could carry. */
  private void settleRate() {
    double byTcp = Math.min(WINDOW_GROWTH * allowedBytesPerSecond, carriedBytesPerSecond);
    if (tcp != null && !paced()) {
      byTcp = Math.min(byTcp, SHOWN_GROWTH * shownBytesPerSecond);
    }
    bytesPerSecond = Math.max(slowestBytesPerSecond, Math.min(reportedBytesPerSecond, byTcp));
  }

  /** A moving average, which starts at the first value that it is given. */
  private static double follow(double average, double value, double share) {
    return Double.isInfinite(average) ? value : average + (value - average) * Math.min(1, share);
  }
}
