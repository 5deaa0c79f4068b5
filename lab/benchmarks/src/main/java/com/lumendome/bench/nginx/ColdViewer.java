package com.lumendome.bench.nginx;

import com.lumendome.edge.site.session.TileSource;
import com.lumendome.media.Grid;
import java.util.Random;

/** Asks a cache for what a site would send one viewer, and notes what was there in time. */
final class ColdViewer {
  /** A player joins this long before its first frame. */
  private static final long LEAD_MS = 2_000;

  private static final int BUFFER_SEGMENTS = 10;

  /** The auction sells a segment's tiles from about this long before it starts. */
  private static final long SALE_LEAD_MS = 300;

  /** About what one viewer is sent of a segment. */
  private static final int TILES_IN_VIEW = 14;

  /** What viewers were shown. A tile is judged in the middle of its segment. */
  static final class Shown {
    int bases;
    int lateBases;
    int tiles;
    int baseTiles;
    long levels;
    long wantedBytes;
    long sharpBytes;
  }

  /** The tiles that the viewer looks at in one segment. */
  private record View(int segment, int firstTile, int wantedLevel, int[] levels) {
    int tile(int i) {
      return (firstTile + i % 5 + i / 5 * 12) % Grid.TILES;
    }
  }

  private final Random random;
  private final Shown shown;
  private final long joinsAtMs;
  private final int standsFor;
  private View view;
  private int playing = -1;
  private int started = -1;
  private int wished = -1;

  /** To the cache's count of playheads, it is {@code standsFor} viewers. */
  ColdViewer(Random random, long joinsAtMs, int standsFor, Shown shown) {
    this.random = random;
    this.joinsAtMs = joinsAtMs;
    this.standsFor = standsFor;
    this.shown = shown;
    view = view(0);
  }

  static long lastsMs(int segments) {
    return LEAD_MS + (long) segments * Grid.SEGMENT_MS;
  }

  void tick(TileSource.Show show, long ms, int segments) {
    long mediaMs = ms - joinsAtMs - LEAD_MS;
    if (ms < joinsAtMs || view.segment() >= segments) {
      return;
    }
    int segment = Math.clamp(mediaMs / Grid.SEGMENT_MS, 0, segments - 1);
    for (int next = segment; next < Math.min(segments, segment + BUFFER_SEGMENTS); next++) {
      if (!show.hasBase(next, ((long) next * Grid.SEGMENT_MS - mediaMs) * 1_000)) {
        break;
      }
    }
    for (int viewer = 0; segment > playing && viewer < standsFor; viewer++) {
      show.playing(segment);
    }
    playing = segment;
    while (mediaMs >= 0 && started < segment) {
      shown.bases++;
      shown.lateBases += show.base(++started) == null ? 1 : 0;
    }
    long leadMs = (long) view.segment() * Grid.SEGMENT_MS - mediaMs;
    buy(show, leadMs);
    if (-leadMs >= Grid.SEGMENT_MS / 2) {
      judge();
      view = view(view.segment() + 1);
    }
  }

  private void buy(TileSource.Show show, long leadMs) {
    int wanted = Math.min(view.wantedLevel(), show.maxLevel(view.segment(), leadMs * 1_000));
    if (wished < view.segment() && show.hasBase(view.segment(), leadMs * 1_000)) {
      wished = view.segment();
      for (int i = 0; i < TILES_IN_VIEW; i++) {
        show.wish(wished, view.tile(i), view.wantedLevel(), (float) standsFor / TILES_IN_VIEW);
      }
    }
    for (int i = 0; i < TILES_IN_VIEW; i++) {
      int tile = view.tile(i);
      int level = show.obtain(view.segment(), tile, wanted, leadMs * 1_000);
      if (view.levels()[i] >= level) {
        continue;
      }
      if (leadMs < SALE_LEAD_MS && show.tile(view.segment(), tile, level) != null) {
        view.levels()[i] = level;
      } else if (leadMs * 1_000 < show.expectLeadUs()) {
        show.expect(view.segment(), tile, level);
      }
    }
  }

  private void judge() {
    for (int level : view.levels()) {
      shown.tiles++;
      shown.levels += level;
      shown.baseTiles += level == Grid.BASE_LEVEL ? 1 : 0;
      shown.sharpBytes += level == Grid.BASE_LEVEL ? 0 : Grid.sphereBytes(level) / Grid.TILES;
      shown.wantedBytes += Grid.sphereBytes(view.wantedLevel()) / Grid.TILES;
    }
  }

  private View view(int segment) {
    return new View(
        segment,
        random.nextInt(Grid.TILES),
        random.nextInt(2, Grid.LEVELS),
        new int[TILES_IN_VIEW]);
  }
}
