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

  private Heatmaps() {}

  static int[] gaze(List<MediaSession> streams) {
    int[] gaze = new int[Grid.TILES];
    for (MediaSession stream : streams) {
      Pose pose = stream.session.pose();
      int row = Math.min(Grid.ROWS - 1, (int) ((90 - pose.pitchDeg()) / TILE_DEG));
      int column = Math.min(Grid.COLUMNS - 1, (int) ((pose.yawDeg() + 180) / TILE_DEG));
      gaze[row * Grid.COLUMNS + column]++;
    }
    return gaze;
  }

  static float[] levels(List<MediaSession> streams) {
    float[] levels = new float[Grid.TILES];
    int[] viewers = new int[Grid.TILES];
    for (MediaSession stream : streams) {
      Bid bid = stream.session.bid();
      for (int tile = 0; bid != null && !bid.windows().isEmpty() && tile < Grid.TILES; tile++) {
        if (bid.windows().getFirst().share(tile) >= IN_VIEW) {
          levels[tile] += stream.level(bid.playhead().positionMs() / Grid.SEGMENT_MS, tile);
          viewers[tile]++;
        }
      }
    }
    for (int tile = 0; tile < Grid.TILES; tile++) {
      levels[tile] /= Math.max(1, viewers[tile]);
    }
    return levels;
  }
}
