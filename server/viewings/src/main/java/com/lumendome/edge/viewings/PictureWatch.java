package com.lumendome.edge.viewings;

import com.lumendome.edge.site.link.PictureLimit;
import com.lumendome.media.Grid;
import com.lumendome.protocol.PlayedParts;
import com.lumendome.protocol.Playhead;
import com.lumendome.protocol.ViewerMessage.Bid;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Reads from one stay's bids which parts of the show were played, and what limited the picture. */
final class PictureWatch {
  /** A forecast leaves out a little of the view. Only decoders make it leave out more. */
  private static final double WHOLE_VIEW = 0.8;

  /** Bids may bunch on their way, but a playhead that gains more than this has skipped. */
  private static final int SLACK_MS = 2_000;

  private final Map<PictureLimit, Long> limitedMs = new EnumMap<>(PictureLimit.class);
  private final PlayedParts parts = new PlayedParts();
  private Playhead last;
  private long lastUs;
  private int fromMs;

  PictureWatch(Playhead first, long nowUs) {
    last = first;
    lastUs = nowUs;
    fromMs = first.positionMs();
  }

  void follow(Bid bid, PictureLimit ofSite, long nowUs) {
    Playhead next = bid.playhead();
    long sinceUs = nowUs - lastUs;
    int movedMs = next.positionMs() - last.positionMs();
    if (next.epoch() != last.epoch() || movedMs < 0 || movedMs > sinceUs / 1_000 + SLACK_MS) {
      parts.add(fromMs, last.positionMs());
      fromMs = next.positionMs();
    } else if (!next.paused()) {
      limitedMs.merge(limit(bid, ofSite), Math.min(movedMs, sinceUs / 1_000), Long::sum);
    }
    last = next;
    lastUs = nowUs;
  }

  /** All of the stay's. */
  List<PlayedParts.Span> parts() {
    parts.add(fromMs, last.positionMs());
    return parts.withNewest();
  }

  /** The time played since the last {@link #forgetBlur}, by what limited the picture. */
  Map<String, Long> blurredMs() {
    Map<String, Long> blurred = new TreeMap<>();
    limitedMs.remove(PictureLimit.NONE);
    limitedMs.forEach((limit, ms) -> blurred.put(limit.word(), ms));
    blurred.values().removeIf(ms -> ms == 0);
    return blurred;
  }

  void forgetBlur() {
    limitedMs.clear();
  }

  /** Of several limits, the one without whose end the others would not matter. */
  private PictureLimit limit(Bid bid, PictureLimit ofSite) {
    if (ofSite == PictureLimit.SEAT || ofSite == PictureLimit.CPU) {
      return ofSite;
    }
    if (!bid.windows().isEmpty() && bid.windows().getFirst().totalShare() < WHOLE_VIEW) {
      return PictureLimit.DECODERS;
    }
    return ofSite == PictureLimit.NONE && bid.maxLevel() < Grid.TOP_LEVEL
        ? PictureLimit.DECODERS
        : ofSite;
  }
}
