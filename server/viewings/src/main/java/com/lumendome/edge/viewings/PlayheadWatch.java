package com.lumendome.edge.viewings;

import com.lumendome.edge.viewings.archive.Stretch;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.Playhead;
import org.jspecify.annotations.Nullable;

/**
 * Estimates play and stalls from the playheads that a player sends. Play has a steady
 * <em>origin</em>, the time at which position 0 would have been shown. When the player says that it
 * lacks its segment, it has stalled for as long as the origin has moved.
 */
final class PlayheadWatch {
  /** Where play stands, which a later connection to this site goes on from. */
  record Anchor(int epoch, long originMs, boolean stalling) {}

  /** Null in a pause, and until play moves after a seek or a start that had no set time. */
  private @Nullable Anchor anchor;

  private Playhead last;
  private long playedMs;
  private long stalls;
  private long stalledMs;

  /**
   * @param earlier of the viewer's last connection here. Without it, the part of a stall that went
   *     before the hello is missed
   */
  PlayheadWatch(Hello hello, long helloUs, @Nullable Anchor earlier) {
    last = hello.playhead();
    boolean newcomer = hello.need() == Hello.Need.NEWCOMER;
    if (!newcomer && isStarved(last) && earlier != null && earlier.epoch() == last.epoch()) {
      anchor = earlier;
    } else if (!newcomer || last.waitMs() > 0) {
      anchor = new Anchor(last.epoch(), originMs(last, helloUs), false);
    }
    follow(last, helloUs);
  }

  void follow(Playhead next, long nowUs) {
    boolean sameRun = next.epoch() == last.epoch();
    int movedMs = sameRun ? Math.max(0, next.positionMs() - last.positionMs()) : 0;
    playedMs += movedMs;
    last = next;
    long originMs = originMs(next, nowUs);
    Anchor held = anchor;
    if (!sameRun || next.paused()) {
      anchor = null;
    } else if (held == null) {
      anchor = movedMs > 0 ? new Anchor(next.epoch(), originMs, false) : null;
    } else if (held.stalling() || isStarved(next)) {
      stalls += held.stalling() ? 0 : 1;
      stalledMs += Math.max(0, originMs - held.originMs());
      anchor = new Anchor(next.epoch(), Math.max(originMs, held.originMs()), isStarved(next));
    } else if (originMs < held.originMs()) {
      // A bid that was held up on its way makes the origin seem later than it is.
      anchor = new Anchor(next.epoch(), originMs, false);
    }
  }

  @Nullable Anchor anchor() {
    return anchor;
  }

  /** What has happened since the last {@link #take}. */
  Stretch peek() {
    return Stretch.estimated(playedMs, stalls, stalledMs);
  }

  Stretch take() {
    Stretch since = peek();
    playedMs = 0;
    stalls = 0;
    stalledMs = 0;
    return since;
  }

  private static long originMs(Playhead playhead, long nowUs) {
    return nowUs / 1_000 + playhead.waitMs() - playhead.positionMs();
  }

  /** It should be moving, and lacks the segment that it is in. */
  private static boolean isStarved(Playhead playhead) {
    return playhead.waitMs() == 0 && playhead.baseFrom() <= playhead.segment();
  }
}
