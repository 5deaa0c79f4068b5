package com.lumendome.edge.site;

import com.lumendome.edge.site.session.MediaSession;
import com.lumendome.media.Grid;
import com.lumendome.media.Pose;
import com.lumendome.protocol.ViewerMessage.Bid;
import java.util.List;

/** Where a site's viewers look, and how sharp it is there; see {@link SiteStatus}. */
final class Heatmaps {
  private static final double TILE_DEG = 360.0 / Grid.COLUMNS;

  /** A tile counts as in view from this share up. */
  private static final float IN_VIEW = 0.01f;

  private final int[] gaze = new int[Grid.TILES];
  private final int[] levelSums = new int[Grid.TILES];
  private final int[] inView = new int[Grid.TILES];

  private Heatmaps() {}

  static Heatmaps of(List<MediaSession> streams) {
    Heatmaps maps = new Heatmaps();
    streams.forEach(maps::add);
    return maps;
  }

  static Heatmaps sum(List<Heatmaps> parts) {
    Heatmaps all = new Heatmaps();
    for (Heatmaps part : parts) {
      for (int tile = 0; tile < Grid.TILES; tile++) {
        all.gaze[tile] += part.gaze[tile];
        all.levelSums[tile] += part.levelSums[tile];
        all.inView[tile] += part.inView[tile];
      }
    }
    return all;
  }

  int[] gaze() {
    return gaze;
  }

  float[] levels() {
    float[] levels = new float[Grid.TILES];
    for (int tile = 0; tile < Grid.TILES; tile++) {
      levels[tile] = (float) levelSums[tile] / Math.max(1, inView[tile]);
    }
    return levels;
  }

  private void add(MediaSession stream) {
    Pose pose = stream.session.pose();
    int row = Math.min(Grid.ROWS - 1, (int) ((90 - pose.pitchDeg()) / TILE_DEG));
    int column = Math.min(Grid.COLUMNS - 1, (int) ((pose.yawDeg() + 180) / TILE_DEG));
    gaze[row * Grid.COLUMNS + column]++;
    Bid bid = stream.session.bid();
    for (int tile = 0; bid != null && !bid.windows().isEmpty() && tile < Grid.TILES; tile++) {
      if (bid.windows().getFirst().share(tile) >= IN_VIEW) {
        levelSums[tile] += stream.level(bid.playhead().positionMs() / Grid.SEGMENT_MS, tile);
        inView[tile]++;
      }
    }
  }
}
