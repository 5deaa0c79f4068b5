package com.lumendome.packager.encode;

import static com.lumendome.media.Grid.COLUMNS;
import static com.lumendome.media.Grid.ROWS;
import static com.lumendome.media.Grid.TILES;

import com.lumendome.packager.ffmpeg.Ffmpeg;
import com.lumendome.packager.source.RawSecond;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/** One second of the whole sphere at the base layer's size, as a file beside its source. */
public record BasePicture(RawSecond second, int width) {
  static final String STREAM = "base";

  /** Undoes the blur of a player's bilinear enlargement, which saves about a tenth of the bytes. */
  private static final String SHARPEN = ",unsharp=3:3:0.8";

  /** At each width, in one reading of the second. */
  static List<BasePicture> scale(RawSecond second, List<Integer> widths, Edition edition)
      throws IOException {
    List<BasePicture> pictures = widths.stream().map(it -> new BasePicture(second, it)).toList();
    StringBuilder copies = new StringBuilder();
    StringBuilder scales = new StringBuilder();
    StringBuilder outputs = new StringBuilder();
    for (BasePicture picture : pictures) {
      int width = picture.width;
      String sharpen = edition == Edition.CURRENT && width < second.width() ? SHARPEN : "";
      copies.append("[copy" + width + "]");
      scales.append(
          ";[copy%1$s]scale=%1$s:%2$s:flags=lanczos+accurate_rnd+bitexact%3$s[out%1$s]"
              .formatted(width, picture.height(width), sharpen));
      outputs.append(" -map [out%s] -f rawvideo %s".formatted(width, picture.file()));
    }
    pictures
        .getFirst()
        .sphereInputs()
        .options(
            "-filter_complex [0][1][2][3][4][5]vstack=%d,%s,split=%d%s%s%s",
            ROWS, second.stackEyes(), widths.size(), copies, scales, outputs)
        .run(second.folder());
    return pictures;
  }

  /** A base layer in 72 equal cuts, each with the quality of its cell. */
  public static List<CodedTile> cut(byte[] pack, IntToDoubleFunction psnrDbOfCell) {
    // No tile may be empty.
    ByteBuffer padded = ByteBuffer.wrap(Arrays.copyOf(pack, Math.max(TILES, pack.length)));
    long length = padded.capacity();
    return IntStream.range(0, TILES)
        .mapToObj(
            tile -> {
              int from = (int) (length * tile / TILES);
              int to = (int) (length * (tile + 1) / TILES);
              return new CodedTile(padded.slice(from, to - from), psnrDbOfCell.applyAsDouble(tile));
            })
        .toList();
  }

  Path folder() {
    return second.folder();
  }

  /** Its name for an ffmpeg that runs in this second's folder, or in another's. */
  String file() {
    return "../" + folder().getFileName() + "/base" + width + ".yuv";
  }

  /** The options that read frames of this size. */
  String input(String name) {
    return second.rawInput(width, height(width), name);
  }

  /**
   * Cuts its pack, and measures it. A player enlarges the picture with a bilinear texture look-up.
   *
   * @param key the first second of its GOP, which has the stream
   * @param place in that GOP
   */
  List<CodedTile> measured(byte[] pack, ClipEncoder encoder, BasePicture key, int place)
      throws IOException {
    int rate = second.frameRate();
    String cells =
        "untile=" + COLUMNS + "x" + ROWS * second.eyes() + "," + Distortion.prepare(rate);
    sphereInputs()
        .options(encoder.input("../" + key.folder().getFileName() + "/" + STREAM))
        .options(
            "-filter_complex [0][1][2][3][4][5]vstack=%d,%s,%s[source];[%d]trim=start_frame=%d:end_frame=%d,scale=%d:%d:flags=bilinear+accurate_rnd+bitexact,%s[decoded];[source][decoded]psnr=f=base.log",
            ROWS,
            second.stackEyes(),
            cells,
            ROWS,
            place * rate,
            (place + 1) * rate,
            second.width(),
            height(second.width()),
            cells)
        .options("-fps_mode passthrough -f null -")
        .run(folder());
    String log = Files.readString(folder().resolve("base.log"));
    double[] psnrsDb = Distortion.psnrsDb(log, TILES, second.eyes() * rate, line -> line % TILES);
    // No sharp tile can better an empty cell, so none is ever sold for it.
    return cut(
        pack,
        tile -> second.picture().fills(tile % COLUMNS) ? psnrsDb[tile] : Distortion.MAX_PSNR_DB);
  }

  private int height(int sphereWidth) {
    return second.eyes() * sphereWidth / 2;
  }

  private Ffmpeg.Command sphereInputs() {
    Ffmpeg.Command command = Ffmpeg.ffmpeg().options("-filter_complex_threads 1");
    IntStream.range(0, ROWS).forEach(row -> command.options(second.input(row)));
    return command;
  }
}
