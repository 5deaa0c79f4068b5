package com.lumendome.lab.film;

import static com.lumendome.media.Grid.TILES;

import com.lumendome.lab.csv.CsvTable;
import com.lumendome.media.Grid;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * How near one encoding of the whole sphere is to its film, in each tile's cell and each second.
 *
 * @param cells second by second, and tile by tile
 */
public record CellScores(List<Cell> cells) {
  /**
   * One cell in one second.
   *
   * @param psnrDb of luma, as in an index
   * @param ssim of luma and chroma, each by its number of samples
   */
  public record Cell(double psnrDb, double ssim) {
    public double mse() {
      return Grid.mse(psnrDb);
    }
  }

  /** The film repeats. */
  public Cell at(int second, int tile) {
    return cells.get((int) (((long) second * TILES + tile) % cells.size()));
  }

  /** That part of the way to another encoding. */
  CellScores towards(CellScores other, double part) {
    return new CellScores(
        IntStream.range(0, cells.size())
            .mapToObj(
                i -> {
                  Cell from = cells.get(i);
                  Cell to = other.cells.get(i);
                  return new Cell(
                      from.psnrDb + part * (to.psnrDb - from.psnrDb),
                      from.ssim + part * (to.ssim - from.ssim));
                })
            .toList());
  }

  void write(Path file) throws IOException {
    List<String> lines = new ArrayList<>(List.of("psnr_db,ssim"));
    cells.forEach(cell -> lines.add(cell.psnrDb + "," + cell.ssim));
    Files.write(file, lines);
  }

  static CellScores read(Path file) {
    List<Cell> cells = new ArrayList<>();
    CsvTable.read(
        file,
        List.of("psnr_db", "ssim"),
        row -> cells.add(new Cell(row.number("psnr_db"), row.number("ssim"))));
    return new CellScores(cells);
  }
}
