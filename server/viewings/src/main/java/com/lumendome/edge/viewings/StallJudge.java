package com.lumendome.edge.viewings;

import com.lumendome.edge.cache.machine.port.BaseSupply;
import com.lumendome.edge.viewings.archive.StallCause;
import com.lumendome.media.Digest;
import com.lumendome.media.Grid;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.LinkReport;
import com.lumendome.protocol.Playhead;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.ViewerMessage.Bid;
import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;

/**
 * Finds what holds one connection's base layer up. A stall is reported after its cause has begun,
 * and often after it has ended. So all the time in which the viewer is short of base layer, or is
 * not heard, is charged to a cause, and a stall goes to the one with the most recent time.
 */
final class StallJudge {
  /** With less than a newcomer's wait in hand, a viewer is short. */
  private static final long SHORT_MS = 2_000;

  private static final long BID_MS = SiteMessage.Pace.MAX_CALM_BID_MS;
  private static final long SILENT_US = 3 * BID_MS * 1_000;

  /** A base layer and a third, which is the least for which promise 3 holds. */
  private static final double LEAST_LINK = 4.0 / 3;

  /** What was written this long ago, and a round trip, should have arrived. */
  private static final long OVERDUE_US = 200_000;

  private static final double MEMORY_US = 5e6;

  /** Less than this is the usual beginning of a viewing, and no cause of a later stall. */
  private static final double NOTABLE_US = 1e6;

  private final SiteInsight site;
  private final Digest show;
  private final Map<StallCause, Double> chargedUs = new EnumMap<>(StallCause.class);
  private long chargedAtUs;
  private long heardUs;
  private long playheadAtUs;
  private long siteLostUs;
  private StallCause verdict = StallCause.BEFORE;

  /** A viewer does not bid until the site has the show, and has welcomed it. */
  private boolean bidding;

  // The viewer has yet to confirm so many bytes, which had been written by then.
  private long awaitedBytes;
  private long awaitedSinceUs;

  StallJudge(SiteInsight site, Digest show, Hello hello, long nowUs) {
    this.site = site;
    this.show = show;
    chargedAtUs = nowUs;
    heardUs = nowUs;
    playheadAtUs = nowUs;
    siteLostUs = site.lostUs(nowUs);
    charge(StallCause.BEFORE, 1_000 * shortfallMs(hello.playhead(), nowUs), nowUs);
  }

  void bid(Bid bid, long writtenBytes, long nowUs) {
    playheadAtUs = nowUs;
    LinkReport link = bid.link();
    if (link.receivedBytes() >= awaitedBytes) {
      awaitedBytes = writtenBytes;
      awaitedSinceUs = nowUs;
    }
    boolean overdue = nowUs - awaitedSinceUs > OVERDUE_US + 1_000L * link.roundTripMs();
    look(bid, overdue, nowUs);
    bidding = true;
  }

  /** Between bids. */
  void catchUp(Bid last, long nowUs) {
    look(last, false, nowUs);
  }

  /** What, if anything, has been wrong lately. */
  Optional<StallCause> trouble(long nowUs) {
    charge(StallCause.SITE, 0, nowUs);
    return Optional.of(heaviest())
        .filter(it -> it != StallCause.BEFORE && chargedUs.getOrDefault(it, 0.0) >= NOTABLE_US);
  }

  /** As of when the viewer was last unheard or out of base layer. Its report may come far later. */
  StallCause verdict() {
    return verdict;
  }

  private StallCause heaviest() {
    return Collections.max(chargedUs.entrySet(), Map.Entry.comparingByValue()).getKey();
  }

  private void look(Bid bid, boolean overdue, long nowUs) {
    long shortfallMs = shortfallMs(bid.playhead(), nowUs);
    long sinceUs = nowUs - heardUs;
    long lostUs = site.lostUs(nowUs) - siteLostUs;
    heardUs = nowUs;
    siteLostUs += lostUs;
    if (lostUs > sinceUs / 2) {
      charge(StallCause.SITE, sinceUs, nowUs);
    } else if (bidding && sinceUs > SILENT_US && !bid.playhead().paused()) {
      charge(StallCause.LINK, sinceUs, nowUs);
    } else if (shortfallMs > 0) {
      BaseSupply supply = site.supply(show, bid.playhead().baseFrom());
      int rate = bid.link().bytesPerSecond();
      boolean slow = overdue || (rate > 0 && rate < LEAST_LINK * supply.usualBytes());
      StallCause cause =
          switch (supply.waitsFor()) {
            case DISK -> StallCause.DISK;
            case SOURCES -> StallCause.ORIGIN;
            case NOTHING -> slow ? StallCause.LINK : StallCause.SITE;
          };
      charge(cause, sinceUs, nowUs);
    }
    if (sinceUs > SILENT_US || shortfallMs >= SHORT_MS - BID_MS) {
      verdict = heaviest();
    }
  }

  private void charge(StallCause cause, long timeUs, long nowUs) {
    double kept = Math.exp((chargedAtUs - nowUs) / MEMORY_US);
    chargedAtUs = nowUs;
    chargedUs.replaceAll((_, us) -> us * kept);
    chargedUs.merge(cause, Math.min((double) timeUs, MEMORY_US), Double::sum);
  }

  private long shortfallMs(Playhead at, long nowUs) {
    long leadMs = (long) at.waitMs() + at.baseFrom() * (long) Grid.SEGMENT_MS - at.positionMs();
    long shortMs = Math.clamp(SHORT_MS - leadMs + (nowUs - playheadAtUs) / 1_000, 0, SHORT_MS);
    return shortMs == 0 || at.paused() || site.supply(show, at.baseFrom()).pastTheEnd()
        ? 0
        : shortMs;
  }
}
