package com.lumendome.lab.film;

import static com.lumendome.media.Grid.COLUMNS;
import static com.lumendome.media.Grid.ROWS;
import static com.lumendome.media.Grid.TILES;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.lab.run.shows.ShowCache;
import com.lumendome.media.Digest;
import com.lumendome.media.VideoCodec;
import com.lumendome.media.VideoFormat;
import com.lumendome.packager.FilmFrames;
import com.lumendome.packager.encode.Distortion;
import com.lumendome.packager.ffmpeg.Ffmpeg;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * The first seconds of a film, as {@code publish} decodes them. Tiles and the untiled stream are
 * measured against these frames by the same filters of ffmpeg.
 *
 * @param recipe a digest of the film, and of the ffmpeg that decodes it
 */
record Master(FilmFrames frames, VideoFormat format, int seconds, Digest recipe) {
  private static final Pattern SSIM_OF_ALL_PLANES = Pattern.compile("All:(-?[0-9.]+)");

  /** What the cache books for a second of a stream: a viewer's usual 5 Mbps. */
  private static final long BYTES_A_SECOND = 625_000;

  /**
   * The cache's folder of something that is made of this film, which is written first if it is not
   * there.
   */
  Path cached(String what, ShowCache.EntryWriter writer) throws IOException {
    String key = Digest.of((recipe + " " + what).getBytes(UTF_8)) + "-" + seconds * BYTES_A_SECOND;
    try (ShowCache cache = ShowCache.ofUser()) {
      return cache.obtain(key, draft -> writer.write(Files.createDirectory(draft)));
    }
  }

  /**
   * Measures a sphere that is made of bare streams in the folder.
   *
   * @param streams one for the whole sphere, or one for each tile
   * @param scaling how ffmpeg enlarges a smaller picture
   */
  CellScores measure(Path work, List<String> streams, String scaling) throws IOException {
    boolean tiled = streams.size() > 1;
    int side = format.tileSide(format.widths().size() - 1);
    String size = tiled ? side + ":" + side : COLUMNS * side + ":" + ROWS * side;
    String numbering = Distortion.prepare(format.frameRate());
    // With SSE4, ffmpeg 5.1's SSIM reads past the end of a row at some widths.
    Ffmpeg.Command ffmpeg = frames.open(work).options("-cpuflags -sse4.1");
    StringBuilder graph = new StringBuilder();
    StringBuilder parts = new StringBuilder();
    for (int i = 1; i <= streams.size(); i++) {
      ffmpeg.options("-threads %d -f %s -i %s", tiled ? 1 : 4, bareFormat(), streams.get(i - 1));
      graph.append(
          "[%1$s]scale=%2$s:flags=%3$s+accurate_rnd+bitexact,%4$s[part%1$s];"
              .formatted(i, size, scaling, numbering));
      parts.append("[part" + i + "]");
    }
    String grid = COLUMNS + "x" + ROWS;
    graph.append(
        ("%1$s%2$suntile=%3$s,%4$s[decoded];%5$s,untile=%3$s,%4$s,split[a][b];"
                + "[decoded][a]psnr=f=psnr.log:shortest=1[on];[on][b]ssim=f=ssim.log:shortest=1[end]")
            .formatted(
                parts,
                tiled ? "xstack=grid=" + grid + "," : "",
                grid,
                numbering,
                frames.filters(seconds)));
    ffmpeg
        .options("-filter_complex_threads 1 -filter_complex %s", graph)
        .options("-map [end] -fps_mode passthrough -f null -")
        .run(work);
    return read(work.resolve("psnr.log"), work.resolve("ssim.log"));
  }

  /** ffmpeg's name for frames that lie end to end. */
  String bareFormat() {
    return format.codec() == VideoCodec.H264 ? "h264" : "obu";
  }

  /** Each log has a line for each cell of each frame. */
  private CellScores read(Path psnrLog, Path ssimLog) throws IOException {
    int rate = format.frameRate();
    IntUnaryOperator cellOfLine = line -> line / (rate * TILES) * TILES + line % TILES;
    double[] psnrsDb =
        Distortion.psnrsDb(Files.readString(psnrLog), seconds * TILES, rate, cellOfLine);
    double[] lines =
        SSIM_OF_ALL_PLANES
            .matcher(Files.readString(ssimLog))
            .results()
            .mapToDouble(match -> Double.parseDouble(match.group(1)))
            .toArray();
    if (lines.length != psnrsDb.length * rate) {
      throw new IOException("ffmpeg measured the SSIM of " + lines.length + " cells");
    }
    double[] ssims = new double[psnrsDb.length];
    for (int line = 0; line < lines.length; line++) {
      ssims[cellOfLine.applyAsInt(line)] += lines[line] / rate;
    }
    Files.delete(psnrLog);
    Files.delete(ssimLog);
    return new CellScores(
        IntStream.range(0, ssims.length)
            .mapToObj(cell -> new CellScores.Cell(psnrsDb[cell], ssims[cell]))
            .toList());
  }
}
