package com.lumendome.edge.cache.machine;

import com.lumendome.edge.cache.machine.port.FeedingFleet;
import com.lumendome.edge.cache.machine.port.FleetEdge;
import com.lumendome.edge.cache.machine.show.ReadAhead;
import com.lumendome.edge.site.session.TileSource.Show;
import com.lumendome.media.Grid;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** Cold sites play one show together, through sixteen caches and from one bucket. */
final class ColdFleet {
  /** The sites split into so many groups, each of which takes a copy from the bucket. */
  static final int GROUPS = 4;

  static final List<String> CACHES = IntStream.range(10, 26).mapToObj(n -> "store:" + n).toList();

  private static final long JOIN_LEAD_MS = 2_000;
  private static final long SALE_LEAD_MS = 300;
  private static final int TILES_IN_VIEW = 6;

  /** The rig's show has a hundredth of the real size. */
  private static final double SCALED_LINK_BYTES_PER_SECOND = 1.25e7;

  final SharedBucket bucket = new SharedBucket();
  final List<CacheRig> rigs = new ArrayList<>();
  int lateBases;

  private final int sites;
  private final int[][] levels;
  private final int crowds;
  private final int[] wishedUpTo;
  private long nowMs;

  /** So many of twelve sites have a crowd. The others have one viewer. */
  ColdFleet(int crowds, double bucketRate) {
    this(12, crowds, bucketRate);
  }

  ColdFleet(int sites, int crowds, double bucketRate) {
    this.sites = sites;
    levels = new int[sites][CacheRig.SHOW.indexes.size()];
    this.crowds = crowds;
    wishedUpTo = new int[sites];
    bucket.rate = bucketRate;
    for (int site = 0; site < sites; site++) {
      CacheRig rig = new CacheRig(false, 0, SCALED_LINK_BYTES_PER_SECOND);
      for (String name : CACHES) {
        CacheRig.Far cache = new CacheRig.Far();
        cache.behind = (wanted, came) -> bucket.askCache(name, wanted, came);
        rig.sources.put(name, cache);
      }
      rig.bothOrigins(origin -> origin.behind = bucket::askOrigin);
      rig.cache.useSites(new FeedingFleet(new FleetEdge("s1", "s1", "r", 1), false, List.of()));
      rig.cache.useStores(CACHES, site);
      rig.pass(1_000);
      rigs.add(rig);
    }
  }

  List<CacheRig.Far> cache(String name) {
    return rigs.stream().map(rig -> Objects.requireNonNull(rig.sources.get(name))).toList();
  }

  long sitesThatPassOver(String name) {
    return rigs.stream()
        .filter(
            it -> it.meters.get("lumen.cache.source.down").tag("source", name).gauge().value() > 0)
        .count();
  }

  /** Those that have been played, and those that a crowd has ahead. */
  long fetchedSegments() {
    return (nowMs - JOIN_LEAD_MS) / Grid.SEGMENT_MS + 3;
  }

  /** Returns the mean level that viewers had in the middle of the segments played meanwhile. */
  double play(int seconds) {
    int first = (int) Math.max(0, (nowMs - JOIN_LEAD_MS) / Grid.SEGMENT_MS);
    long endMs = JOIN_LEAD_MS + (long) (first + seconds) * Grid.SEGMENT_MS;
    for (; nowMs < endMs; nowMs += SharedBucket.STEP_MS) {
      for (int site = 0; site < sites; site++) {
        // Each of twelve sites is a little later than the last.
        long mediaMs = nowMs - JOIN_LEAD_MS - 25L * (site % 12);
        if (nowMs % 25 == 0) {
          tick(site, mediaMs);
        }
        rigs.get(site).pass(SharedBucket.STEP_MS);
      }
      bucket.step();
    }
    return IntStream.range(0, sites)
        .flatMap(site -> IntStream.range(first, first + seconds).map(n -> levels[site][n]))
        .average()
        .orElseThrow();
  }

  private void tick(int site, long mediaMs) {
    CacheMachine cache = rigs.get(site).cache;
    Show show = cache.show(CacheRig.ID);
    if (show == null) {
      cache.prepare(CacheRig.ID, 0);
      lateBases += mediaMs >= 0 && mediaMs % Grid.SEGMENT_MS == 0 ? 1 : 0;
      return;
    }
    int playing = (int) Math.max(0, mediaMs / Grid.SEGMENT_MS);
    if (mediaMs % Grid.SEGMENT_MS == 0) {
      IntStream.range(0, site < crowds ? ReadAhead.CROWD : 1).forEach(_ -> show.playing(playing));
      lateBases += mediaMs >= 0 && show.base(playing) == null ? 1 : 0;
    }
    IntStream.range(playing, playing + 3)
        .forEach(next -> show.hasBase(next, (next * (long) Grid.SEGMENT_MS - mediaMs) * 1_000));
    int segment = (int) Math.max(0, (mediaMs + Grid.SEGMENT_MS / 2) / Grid.SEGMENT_MS);
    long leadMs = (long) segment * Grid.SEGMENT_MS - mediaMs;
    if (show.index(segment) != null) {
      levels[site][segment] = Math.max(levels[site][segment], buy(show, site, segment, leadMs));
    }
  }

  /** Asks as the auction does, and returns the level of the worst tile that it could send. */
  private int buy(Show show, int site, int segment, long leadMs) {
    float seconds = (site < crowds ? ReadAhead.CROWD : 1f) / TILES_IN_VIEW;
    List<Integer> tiles = IntStream.range(site % 12, site % 12 + TILES_IN_VIEW).boxed().toList();
    if (wishedUpTo[site] <= segment) {
      wishedUpTo[site] = segment + 1;
      tiles.forEach(tile -> show.wish(segment, tile, Grid.TOP_LEVEL, seconds));
    }
    int worst = Grid.TOP_LEVEL;
    for (int tile : tiles) {
      int level =
          show.obtain(segment, tile, show.maxLevel(segment, leadMs * 1_000), leadMs * 1_000);
      if (level > Grid.BASE_LEVEL && leadMs * 1_000 < show.expectLeadUs()) {
        show.expect(segment, tile, level);
      }
      boolean sent =
          level > Grid.BASE_LEVEL
              && leadMs < SALE_LEAD_MS
              && show.tile(segment, tile, level) != null;
      worst = Math.min(worst, sent ? level : Grid.BASE_LEVEL);
    }

    return worst;
  }
}
