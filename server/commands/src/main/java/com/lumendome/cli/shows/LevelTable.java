package com.lumendome.cli.shows;

import static com.lumendome.node.ops.Table.cell;

import com.lumendome.media.Grid;
import com.lumendome.media.Manifest;
import com.lumendome.media.SegmentIndex;
import com.lumendome.media.VideoFormat;
import com.lumendome.node.ops.Table;
import com.lumendome.origin.storage.ShowFolder;
import com.lumendome.packager.encode.Distortion;
import java.io.IOException;
import java.util.Objects;

/** What each level of a film's show costs, and how good it is. */
final class LevelTable {
  private LevelTable() {}

  static String of(ShowFolder show) throws IOException {
    Manifest manifest = show.readManifest();
    VideoFormat format = Objects.requireNonNull(manifest.video());
    double[] errors = new double[Grid.LEVELS];
    double area = 0;
    for (int segment = 0; segment < manifest.segments(); segment++) {
      SegmentIndex index = show.readIndex(segment);
      for (int tile = 0; tile < Grid.TILES; tile++) {
        // The black half of VR180 would flatter every level. It must not leave a black film none.
        boolean empty =
            Grid.psnrDb(index.mse(tile, Grid.BASE_LEVEL)) > Distortion.MAX_PSNR_DB - 0.1;
        double weight = solidAngle(tile / Grid.COLUMNS) * (empty ? 1e-9 : 1);
        area += weight;
        for (int level = 0; level < Grid.LEVELS; level++) {
          errors[level] += weight * index.mse(tile, level);
        }
      }
    }
    Table table = new Table("level", "width", "kbps", "PSNR, dB");
    for (int level = 0; level < Grid.LEVELS; level++) {
      table.row(
          level > Grid.BASE_LEVEL ? "" + level : format.sound() ? "base and sound" : "base",
          cell("%d", format.width(level)),
          cell("%d", 8 * format.meanKilobytes().get(level)),
          cell("%.1f", Grid.psnrDb(errors[level] / area)));
    }
    return table.text();
  }

  /** In proportion to it. */
  private static double solidAngle(int row) {
    return Math.sin(Math.PI * (row + 0.5) / Grid.ROWS);
  }
}
