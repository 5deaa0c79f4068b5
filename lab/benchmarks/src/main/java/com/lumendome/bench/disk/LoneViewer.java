package com.lumendome.bench.disk;

import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.media.Grid;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The sharp tiles that one of 2,000 viewers on 10 Gbps is sent of a segment: 20, of 430 kB. */
public final class LoneViewer {
  private static final int[][] LEVELS = {
    {1, 2, 2, 2, 1}, {2, 3, 4, 4, 2}, {2, 3, 4, 4, 2}, {1, 1, 2, 2, 1}
  };

  private LoneViewer() {}

  /** One burst for each row of a view whose top left tile is given. */
  public static List<Pieces> bursts(int row, int column) {
    List<Pieces> bursts = new ArrayList<>();
    for (int[] levels : LEVELS) {
      int first = (row + bursts.size()) * Grid.COLUMNS;
      bursts.add(
          new Pieces(
              IntStream.range(0, levels.length)
                  .map(
                      i -> Pieces.piece(first + Math.floorMod(column + i, Grid.COLUMNS), levels[i]))
                  .sorted()
                  .toArray()));
    }
    return bursts;
  }
}
