package com.lumendome.check;

import static com.lumendome.check.Findings.seconds;
import static com.lumendome.check.Promise.BASE_DEADLINE;
import static com.lumendome.check.Promise.ORDER;
import static com.lumendome.check.Promise.TILE_BYTES;
import static com.lumendome.check.record.Spans.FOREVER;

import com.lumendome.check.record.OriginShow;
import com.lumendome.check.record.Spans;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/** Follows one player's playhead: what it displayed, in what order, and when each part was due. */
final class Playback {
  private static final long SEGMENT_US = 1_000_000;

  /** A seek is given as long as a start. */
  private static final long SEEK_US = 2_000_000;

  /** The playhead is seen only at frames, which are up to 33 ms apart. */
  private static final long FRAME_SLACK_US = 50_000;

  /** A viewer of a showing may catch up until it is this far ahead of the showing's clock. */
  private static final long IN_STEP_US = 100_000;

  /** TCP, TLS 1.3 and the WebSocket request. */
  private static final int HANDSHAKE_ROUND_TRIPS = 3;

  private final String player;
  private final OriginShow show;
  private final Findings findings;
  private final Map<Integer, Long> baseArrivalsUs = new HashMap<>();
  private final List<Deadline> deadlines = new ArrayList<>();
  private final List<Entered> entered = new ArrayList<>();

  /** The media position that must play next, and when it is due if there is no further pause. */
  private long nextPositionUs;

  private long dueUs;

  /** The soonest that the playhead can reach that position without skipping. */
  private long earliestUs;

  /** A pause before a scheduled start does not put that start off. */
  private long startsUs;

  /** When position 0 is due, for a viewer of a showing. */
  private OptionalLong showingUs = OptionalLong.empty();

  /** Where the player has gone back to for its showing, until its first frame. */
  private long placedUs = FOREVER;

  private Entry entry = new Entry(0, 0);
  private int onScreen = -1;
  private boolean paused;
  private long lastEventUs;
  private Spans still = Spans.NEVER;

  /** A segment was due, and the wait for it ended, because it played or the viewer moved on. */
  private record Deadline(int segment, long dueUs, long endedUs, long slackUs, Entry entry) {}

  /** A start or a seek: when the viewer asked to play from this segment. */
  private record Entry(long atUs, int segment) {}

  /** A segment that the playhead was in by then, even if no frame of it was drawn. */
  private record Entered(int segment, long beganUs) {}

  Playback(String player, OriginShow show, Findings findings) {
    this.player = player;
    this.show = show;
    this.findings = findings;
  }

  void base(long nowUs, int segment) {
    baseArrivalsUs.merge(segment, nowUs, Math::min);
  }

  void start(long nowUs, long dueUs, long positionUs) {
    this.dueUs = dueUs;
    earliestUs = dueUs;
    startsUs = dueUs;
    entry = new Entry(nowUs, (int) (positionUs / SEGMENT_US));
    nextPositionUs = positionUs;
    lastEventUs = nowUs;
    still = Spans.of(nowUs, dueUs);
  }

  /** The showing's start binds the viewer, whatever its own {@code start} line says. */
  void showing(long startUs) {
    showingUs = OptionalLong.of(startUs);
    earliestUs = Math.max(earliestUs, startUs + nextPositionUs);
    dueUs = Math.min(dueUs, Math.max(startUs + nextPositionUs, entry.atUs + SEEK_US));
  }

  /** A place that the showing has already passed counts for nothing. */
  void place(long nowUs, long positionUs) {
    if (nowUs <= showingUs.orElseThrow() + positionUs + IN_STEP_US) {
      placedUs = positionUs;
    }
  }

  /** A first frame short of the opened position is owed as much sooner, so its wait is a stall. */
  private void beginAtPlace(long startUs, long positionUs) {
    if (positionUs >= placedUs && positionUs < nextPositionUs) {
      nextPositionUs = Math.max(placedUs, positionUs - positionUs % SEGMENT_US);
      dueUs = Math.min(dueUs, startUs + nextPositionUs);
    }
    placedUs = FOREVER;
  }

  /**
   * How long a frame may be awaited. A showing's first is drawn only once every viewer should have
   * begun, and its position then tells when the playhead did.
   */
  private long slackUs() {
    return showingUs.isPresent() && deadlines.isEmpty() ? IN_STEP_US : FRAME_SLACK_US;
  }

  void play(long nowUs, int segment, long positionUs, long digest) {
    advance(nowUs);
    showingUs.ifPresent(startUs -> beginAtPlace(startUs, positionUs));
    showingUs.ifPresent(startUs -> allowCatchingUp(startUs, nowUs, positionUs));
    if (show.hasBase(segment, digest)) {
      findings.kept(TILE_BYTES);
    } else {
      wrongBytes("the base layer", segment);
    }
    long beganUs = nowUs - (positionUs - nextPositionUs);
    // The slack is for one reading of the playhead, and must not add up over the segments.
    long aheadUs = 0;
    // A late frame finds the playhead further on, but never by a whole segment.
    boolean isNext = positionUs >= nextPositionUs && positionUs < nextPositionUs + SEGMENT_US;
    if (!isNext || positionUs / SEGMENT_US != segment) {
      findings.broken(
          ORDER,
          "%s played segment %d at position %s when %s was next"
              .formatted(player, segment, seconds(positionUs), seconds(nextPositionUs)));
    } else if (beganUs < earliestUs - FRAME_SLACK_US) {
      findings.broken(
          ORDER,
          "%s skipped %s to reach segment %d"
              .formatted(player, seconds(earliestUs - beganUs), segment));
    } else {
      findings.kept(ORDER);
      aheadUs = Math.max(0, earliestUs - beganUs);
      long leadUs = Math.max(0, segment * SEGMENT_US - nextPositionUs);
      if (leadUs > 0) {
        entered.add(new Entered(segment - 1, beganUs));
      }
      entered.add(new Entered(segment, nowUs));
      deadlines.add(new Deadline(segment, dueUs + leadUs, beganUs + leadUs, FRAME_SLACK_US, entry));
    }
    onScreen = segment;
    nextPositionUs = (segment + 1L) * SEGMENT_US;
    dueUs = nowUs + nextPositionUs - positionUs;
    earliestUs = dueUs + aheadUs;
  }

  /** The time that it has lost was a stall, and stays one. */
  private void allowCatchingUp(long startUs, long nowUs, long positionUs) {
    if (positionUs / SEGMENT_US > nextPositionUs / SEGMENT_US
        && nowUs - dueUs > slackUs() + FRAME_SLACK_US
        && startUs + positionUs <= nowUs + IN_STEP_US) {
      stopWaiting(nowUs);
      nextPositionUs = positionUs;
    }
    earliestUs = Math.min(earliestUs, startUs + nextPositionUs - IN_STEP_US + FRAME_SLACK_US);
  }

  void show(int segment, int tile, int level, long digest) {
    if (segment != onScreen) {
      findings.broken(
          TILE_BYTES,
          "%s showed a tile of segment %d during segment %d".formatted(player, segment, onScreen));
    } else if (show.hasTile(segment, tile, level, digest)) {
      findings.kept(TILE_BYTES);
    } else {
      wrongBytes("tile " + tile + " at level " + level, segment);
    }
  }

  void pause(long nowUs) {
    stopWaiting(nowUs);
    paused = true;
  }

  void unpause(long nowUs) {
    advance(nowUs);
    paused = false;
  }

  void seek(long nowUs, long positionUs) {
    stopWaiting(nowUs);
    nextPositionUs = positionUs;
    dueUs = nowUs + SEEK_US;
    earliestUs = nowUs;
    startsUs = nowUs;
    entry = new Entry(nowUs, (int) (positionUs / SEGMENT_US));
  }

  void leave(long nowUs) {
    stopWaiting(nowUs);
  }

  /** Whether a full buffer could have stayed full, so that no base bytes were called for. */
  boolean couldStayFull(long fromUs, long untilUs) {
    return still.touches(fromUs, untilUs) || baseArrivalUs(show.segments() - 1) <= untilUs;
  }

  /** Call once every line has been read. */
  void judgeDeadlines(Whereabouts whereabouts, OriginOutages origins, long roundTripUs) {
    for (Entered part : entered) {
      if (baseArrivalUs(part.segment) > part.beganUs + FRAME_SLACK_US) {
        findings.broken(
            ORDER,
            "%s passed over segment %d, which it did not have".formatted(player, part.segment));
      }
    }
    for (Deadline deadline : deadlines) {
      long arrivedUs = baseArrivalUs(deadline.segment);
      long stallUs = deadline.endedUs - deadline.dueUs;
      if (arrivedUs <= deadline.dueUs && stallUs <= deadline.slackUs) {
        findings.kept(BASE_DEADLINE);
        continue;
      }
      long fromUs = whereabouts.runUs(deadline.dueUs);
      long untilUs = fromUs + Math.max(0, stallUs);
      String stall =
          "%s waited %s for segment %d, due at %d, whose base layer %s"
              .formatted(
                  player,
                  seconds(stallUs),
                  deadline.segment,
                  deadline.dueUs,
                  lateness(arrivedUs, deadline.dueUs));
      if (whereabouts.unreachable().covers(fromUs, untilUs)) {
        findings.excusedStall(whereabouts.whyUnreachable(fromUs, untilUs), untilUs - fromUs);
      } else if (!whereabouts.linkRates.allow(
          deadline.entry.atUs + HANDSHAKE_ROUND_TRIPS * roundTripUs,
          deadline.segment - deadline.entry.segment + 1,
          deadline.dueUs)) {
        findings.excusedStall(Excuse.SLOW_LINK, untilUs - fromUs);
      } else if (whereabouts.excuses().covers(fromUs, untilUs)) {
        origins.noteStall(
            new OriginOutages.Stall(
                stall,
                show,
                deadline.segment,
                fromUs,
                untilUs,
                whereabouts.servedThroughout(deadline.entry.atUs, fromUs, untilUs)));
      } else {
        findings.broken(BASE_DEADLINE, stall);
      }
    }
  }

  private static String lateness(long arrivedUs, long dueUs) {
    if (arrivedUs == FOREVER) {
      return "never came";
    }
    return arrivedUs <= dueUs ? "was there" : "came " + seconds(arrivedUs - dueUs) + " late";
  }

  /** When it could be decoded, for which the earlier segments of its GOP must have come too. */
  private long baseArrivalUs(int segment) {
    return IntStream.rangeClosed(show.keyOf(segment), segment)
        .mapToLong(needed -> baseArrivalsUs.getOrDefault(needed, FOREVER))
        .max()
        .orElse(FOREVER);
  }

  /** Notes a stall that the viewer ended, by pausing, seeking or leaving. */
  private void stopWaiting(long nowUs) {
    advance(nowUs);
    long segment = nextPositionUs / SEGMENT_US;
    if (nowUs > dueUs + slackUs() && segment < show.segments()) {
      deadlines.add(new Deadline((int) segment, dueUs, nowUs, slackUs(), entry));
      dueUs = nowUs;
    }
  }

  private void advance(long nowUs) {
    if (paused) {
      dueUs += nowUs - lastEventUs;
      earliestUs += Math.max(0, nowUs - Math.max(lastEventUs, startsUs));
      still = still.or(Spans.of(lastEventUs, nowUs));
    }
    lastEventUs = nowUs;
  }

  private void wrongBytes(String what, int segment) {
    findings.broken(
        TILE_BYTES,
        "%s displayed %s of segment %d, but not the origin's".formatted(player, what, segment));
  }
}
