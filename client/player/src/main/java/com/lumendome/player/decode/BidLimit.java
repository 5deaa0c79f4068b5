package com.lumendome.player.decode;

import static java.util.stream.Collectors.toList;

import com.lumendome.media.Grid;
import com.lumendome.player.predict.MiddleFirst;
import com.lumendome.protocol.Window;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Leaves in a bid only as many tiles of each segment as can play at once, middle first. */
public final class BidLimit {
  /**
   * A tile of the last bid may have been bought already, so it gives way only to one that will be
   * seen this many times as much. See journal/three-decoders.md.
   */
  private static final float KEEPING_FACTOR = 2;

  /** By segment. */
  private Map<Integer, List<Integer>> chosen = Map.of();

  public List<Window> apply(List<Window> windows, int mostTiles) {
    if (mostTiles >= Grid.TILES) {
      return windows;
    }
    Map<Integer, List<Integer>> best = new HashMap<>();
    List<Window> kept = new ArrayList<>();
    for (Window window : windows) {
      byte[] weights = new byte[Grid.TILES];
      best.computeIfAbsent(segment(window), segment -> mostSeen(windows, segment, mostTiles))
          .forEach(tile -> weights[tile] = window.weights()[tile]);
      kept.add(new Window(window.startMs(), window.lengthMs(), weights));
    }
    chosen = best;
    return kept;
  }

  private List<Integer> mostSeen(List<Window> windows, int segment, int mostTiles) {
    float[] seenMs = new float[Grid.TILES];
    for (Window window : windows) {
      if (segment(window) == segment) {
        for (int tile = 0; tile < Grid.TILES; tile++) {
          seenMs[tile] += window.share(tile) * window.lengthMs();
        }
      }
    }
    MiddleFirst.weigh(seenMs);
    List<Integer> kept = chosen.get(segment);
    if (kept != null) {
      kept.forEach(tile -> seenMs[tile] *= KEEPING_FACTOR);
    }
    return IntStream.range(0, Grid.TILES)
        .boxed()
        .sorted(Comparator.comparingDouble(tile -> -seenMs[tile]))
        .limit(mostTiles)
        .collect(toList());
  }

  private static int segment(Window window) {
    return window.startMs() / Grid.SEGMENT_MS;
  }
}
