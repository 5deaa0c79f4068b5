package com.lumendome.lab.film;

import static com.lumendome.media.Grid.LEVELS;
import static com.lumendome.media.Grid.TILES;

import com.lumendome.lab.csv.CsvTable;
import com.lumendome.lab.csv.Row;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Decimals;
import com.lumendome.media.Digest;
import com.lumendome.media.Grid;
import com.lumendome.media.SegmentIndex;
import com.lumendome.media.VideoFormat;
import com.lumendome.media.coding.BaseGops;
import com.lumendome.origin.storage.ShowFolder;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.OptionalDouble;
import java.util.stream.IntStream;

/**
 * The size and the errors of each tile of a film, which is all that a simulation needs of it. As a
 * file it can be edited, to try another encoding on a crowd before any player can decode it.
 *
 * @param entries second by second, level by level, and tile by tile
 * @param gops of the base layer, through the film once
 */
public record TileTable(List<Entry> entries, BaseGops gops) {
  private static final int ENTRIES_A_SECOND = LEVELS * TILES;
  private static final List<String> COLUMNS =
      List.of("second", "level", "tile", "bytes", "psnr_db");

  /** {@code ssim} is empty until it has been measured. */
  public record Entry(int bytes, double psnrDb, OptionalDouble ssim) {}

  static TileTable of(ShowFolder show, int seconds, BaseGops gops) throws IOException {
    List<Entry> entries = new ArrayList<>();
    for (int second = 0; second < seconds; second++) {
      SegmentIndex index = show.readIndex(second);
      for (int i = 0; i < ENTRIES_A_SECOND; i++) {
        double psnrDb = Grid.psnrDb(index.mse(i % TILES, i / TILES));
        entries.add(new Entry(index.size(i % TILES, i / TILES), psnrDb, OptionalDouble.empty()));
      }
    }
    return new TileTable(entries, gops);
  }

  static TileTable read(Path file) {
    List<Entry> entries = new ArrayList<>();
    List<BaseGops> gops = new ArrayList<>();
    CsvTable.read(
        file,
        COLUMNS,
        row -> {
          entries.add(entry(row, entries.size()));
          if (gops.isEmpty()) {
            gops.add(
                new BaseGops(
                    optional(row, "base_gop", BaseGops.MAX_SECONDS),
                    0,
                    optional(row, "base_group", VideoFormat.MAX_FRAME_RATE)));
          }
        });
    if (entries.isEmpty() || entries.size() % ENTRIES_A_SECOND != 0) {
      throw new BadInputException(file + ": it ends before " + place(entries.size()));
    }
    return new TileTable(entries, gops.getFirst());
  }

  private static int optional(Row row, String column, int most) {
    return row.lacks(column) ? 1 : (int) row.number(column, 1, most);
  }

  private static Entry entry(Row row, int number) {
    if (row.number("second") * ENTRIES_A_SECOND + row.number("level") * TILES + row.number("tile")
        != number) {
      throw row.error("the next row must be of " + place(number));
    }
    return new Entry(
        (int) row.number("bytes", 1, SegmentIndex.MAX_TILE_BYTES),
        row.number("psnr_db", 0, 100),
        row.lacks("ssim") ? OptionalDouble.empty() : OptionalDouble.of(row.number("ssim", -1, 1)));
  }

  private static String place(int number) {
    return "second %s, level %s, tile %s"
        .formatted(number / ENTRIES_A_SECOND, number / TILES % LEVELS, number % TILES);
  }

  public void write(Path file) throws IOException {
    try (Writer out = Files.newBufferedWriter(file)) {
      out.write(String.join(",", COLUMNS) + ",ssim,base_gop,base_group\n");
      for (int i = 0; i < entries.size(); i++) {
        Entry entry = entries.get(i);
        out.write(
            String.format(
                Locale.ROOT,
                "%d,%d,%d,%d,%.2f,%s,%s\n",
                i / ENTRIES_A_SECOND,
                i / TILES % LEVELS,
                i % TILES,
                entry.bytes,
                entry.psnrDb,
                entry.ssim.isPresent() ? entry.ssim.getAsDouble() : "",
                i == 0 ? gops.seconds() + "," + gops.group() : ","));
      }
    }
  }

  public int seconds() {
    return entries.size() / ENTRIES_A_SECOND;
  }

  /** The film repeats. */
  public Entry at(int second, int tile, int level) {
    return entries.get(second % seconds() * ENTRIES_A_SECOND + level * TILES + tile);
  }

  /** With made-up digests, which differ for each {@code salt}, segment, level and tile. */
  public SegmentIndex index(int segment, long salt) {
    return new SegmentIndex(
        IntStream.range(0, ENTRIES_A_SECOND)
            .mapToObj(
                i -> {
                  Entry entry = at(segment, i % TILES, i / TILES);
                  return new SegmentIndex.Entry(
                      entry.bytes, entry.psnrDb, new Digest(salt, segment, i, 0));
                })
            .toList());
  }

  TileTable first(int seconds) {
    return new TileTable(entries.subList(0, Math.min(seconds, seconds()) * ENTRIES_A_SECOND), gops);
  }

  /** Takes a measurement of each level. */
  TileTable withSsim(List<CellScores> levels) {
    List<Entry> measured = new ArrayList<>();
    for (Entry entry : entries) {
      int i = measured.size();
      double ssim = levels.get(i / TILES % LEVELS).at(i / ENTRIES_A_SECOND, i % TILES).ssim();
      measured.add(
          new Entry(entry.bytes, entry.psnrDb, OptionalDouble.of(Decimals.rounded(ssim, 6))));
    }
    return new TileTable(measured, gops);
  }

  /** By second and level. */
  List<List<Integer>> packBytes() {
    return IntStream.range(0, seconds())
        .mapToObj(
            second -> IntStream.range(0, LEVELS).mapToObj(it -> packBytes(second, it)).toList())
        .toList();
  }

  private int packBytes(int second, int level) {
    return IntStream.range(0, TILES).map(tile -> at(second, tile, level).bytes).sum();
  }
}
