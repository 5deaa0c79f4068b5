package com.lumendome.lab.viewer;

import static com.lumendome.media.Grid.BASE_LEVEL;
import static com.lumendome.media.Grid.TILES;
import static com.lumendome.media.Grid.UNSHOWN_DB;

import com.lumendome.lab.report.QualityTally;
import com.lumendome.lab.report.Timeline;
import com.lumendome.lab.report.ViewTally;
import com.lumendome.media.Grid;
import com.lumendome.media.SegmentIndex;
import com.lumendome.media.Viewport;
import com.lumendome.player.Frame;
import com.lumendome.player.Tile;
import com.lumendome.protocol.SiteMessage;
import java.util.List;
import java.util.function.DoubleConsumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Scores the frames that one player displays, as docs/reference/measures.md defines it. */
final class Scorer implements PlayerObserver {
  static final int FRAMES_PER_SECOND = 30;

  private static final Viewport WIDE = new Viewport(110, 96);
  private static final ThreadLocal<float[]> SHARES =
      ThreadLocal.withInitial(() -> new float[TILES]);

  private final IntFunction<SegmentIndex> indexes;
  private final QualityTally tally;
  private final @Nullable Timeline timeline;
  private final View wide;
  private final View standard;

  // What is on screen, by tile.
  private final byte[] levels = new byte[TILES];
  private final float[] mses = new float[TILES];
  private final int[] unseenBytes = new int[TILES];

  /** A tile whose decoder falls behind may come and go, and counts as seen only once. */
  private final byte[] seenLevels = new byte[TILES];

  private List<Tile> onScreen = List.of();
  private int segment = -1;
  private int framesOfSecond;
  private DoubleConsumer secondListener = _ -> {};

  /**
   * Starts with nothing on screen.
   *
   * @param indexes the origin's index of each segment
   * @param timeline null for a viewer that is left out of it
   */
  Scorer(IntFunction<SegmentIndex> indexes, QualityTally tally, @Nullable Timeline timeline) {
    this.indexes = indexes;
    this.tally = tally;
    this.timeline = timeline;
    standard = new View(tally.view());
    wide = new View(tally.wideView());
  }

  /** Also tells the listener each viewer-second's score. */
  Scorer alsoTo(DoubleConsumer listener) {
    secondListener = secondListener.andThen(listener);
    return this;
  }

  @Override
  public void arrived(int connection, SiteMessage message, long nowUs) {
    if (message instanceof SiteMessage.TilePiece piece) {
      tally.sharpReceived(piece.payload().length());
    }
  }

  @Override
  public void displayed(@Nullable Frame frame, Gaze gaze, long nowUs) {
    if (frame == null) {
      tally.stalled(Grid.SEGMENT_US / FRAMES_PER_SECOND);
      wide.count(UNSHOWN_DB, 0, gaze);
      standard.count(UNSHOWN_DB, 0, gaze);
    } else {
      putOnScreen(frame);
      float[] shares = SHARES.get();
      wide.score(WIDE, gaze, shares);
      standard.score(gaze.viewport(), gaze, shares);
      markSeen(shares);
    }
    if (timeline != null) {
      timeline.frame(nowUs, standard.lastDb, standard.lastBaseShare, gaze.turning());
    }
    if (++framesOfSecond == FRAMES_PER_SECOND) {
      endSecond();
    }
  }

  @Override
  public void left(long nowUs) {
    if (framesOfSecond > 0) {
      endSecond();
    }
  }

  @SuppressWarnings("ReferenceEquality") // The player keeps one list until a tile changes.
  private void putOnScreen(Frame frame) {
    if (frame.tiles() == onScreen) {
      return;
    }
    List<Tile> before = frame.segment() == segment ? onScreen : null;
    onScreen = frame.tiles();
    segment = frame.segment();
    SegmentIndex index = indexes.apply(segment);
    for (int tile = 0; tile < TILES; tile++) {
      Tile shown = onScreen.get(tile);
      if (before == null || (shown != before.get(tile) && shown.level() != levels[tile])) {
        int level = shown.level();
        levels[tile] = (byte) level;
        mses[tile] = index.mse(tile, level);
        seenLevels[tile] = before == null ? BASE_LEVEL : seenLevels[tile];
        unseenBytes[tile] = level <= seenLevels[tile] ? 0 : index.size(tile, level);
      }
    }
  }

  private void markSeen(float[] shares) {
    for (int tile = 0; tile < TILES; tile++) {
      if (unseenBytes[tile] > 0 && shares[tile] > 0) {
        tally.sharpSeen(unseenBytes[tile]);
        unseenBytes[tile] = 0;
        seenLevels[tile] = levels[tile];
      }
    }
  }

  private void endSecond() {
    secondListener.accept(standard.secondDbSum / framesOfSecond);
    wide.endSecond();
    standard.endSecond();
    framesOfSecond = 0;
  }

  /** The picture as seen through one viewport. */
  private final class View {
    private final ViewTally frames;
    private double secondDbSum;
    private double lastDb;
    private double lastBaseShare;

    View(ViewTally frames) {
      this.frames = frames;
    }

    void score(Viewport viewport, Gaze gaze, float[] shares) {
      viewport.shares(gaze.pose(), shares);
      float mse = 0;
      float baseShare = 0;
      for (int tile = 0; tile < TILES; tile++) {
        mse += shares[tile] * mses[tile];
        baseShare += levels[tile] == BASE_LEVEL ? shares[tile] : 0;
      }
      count(Grid.psnrDb(mse), baseShare, gaze);
    }

    void count(double db, double baseShare, Gaze gaze) {
      frames.frame(db, baseShare, gaze.turning());
      secondDbSum += db;
      lastDb = db;
      lastBaseShare = baseShare;
    }

    void endSecond() {
      frames.second(secondDbSum / framesOfSecond);
      secondDbSum = 0;
    }
  }
}
