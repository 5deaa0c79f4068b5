package com.lumendome.packager.encode;

import static com.lumendome.media.Grid.COLUMNS;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.lumendome.packager.ffmpeg.Ffmpeg;
import com.lumendome.packager.source.RawSecond;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Encodes one row of one second, on one core. The row's tiles are played one after another, with a
 * key frame at the start of each, so a level needs one encoder and not twelve.
 */
record RowEncoder(ClipEncoder encoder, RawSecond second, int row, List<Rendition> renditions) {
  private static final int SWEEP_MS = 50;

  /** The tiles, by rendition and then by column. */
  List<List<CodedTile>> encodeAndMeasure() throws IOException {
    String pictures = "row" + row + ".pictures";
    String log = "row" + row + ".log";
    File unwanted = second.folder().resolve(pictures).toFile();
    List<List<byte[]>> coded;
    // x264 opens that file again for each picture, and writes nothing once it is gone.
    try (ScheduledExecutorService sweeper = Executors.newSingleThreadScheduledExecutor()) {
      var _ = sweeper.scheduleWithFixedDelay(unwanted::delete, 0, SWEEP_MS, MILLISECONDS);
      coded = encode(Ffmpeg.ffmpeg().logTo(log), output -> X264Report.askedOf(output, pictures));
    }
    double[][] psnrsDb =
        psnrsDb(new X264Report(Files.readString(second.folder().resolve(log), ISO_8859_1)));
    List<List<CodedTile>> tiles = new ArrayList<>();
    for (int i = 0; i < renditions.size(); i++) {
      List<byte[]> level = coded.get(i);
      double[] ofLevel = psnrsDb[i];
      tiles.add(
          IntStream.range(0, COLUMNS)
              .map(column -> Math.max(0, columns().indexOf(column)))
              .mapToObj(clip -> new CodedTile(ByteBuffer.wrap(level.get(clip)), ofLevel[clip]))
              .toList());
    }
    return tiles;
  }

  /**
   * By rendition and clip. An encoder that was given a scaled picture has never seen the source.
   */
  private double[][] psnrsDb(X264Report report) throws IOException {
    int frames = second.frameRate();
    double[][] psnrsDb = new double[renditions.size()][];
    List<Integer> unreported = new ArrayList<>();
    for (int i = 0; i < renditions.size(); i++) {
      Optional<double[]> errors = report.errors(i, Files.size(second.folder().resolve(name(i))));
      if (errors.isPresent() && renditions.get(i).width() == second.width()) {
        psnrsDb[i] = Distortion.psnrsDb(errors.get(), columns().size(), frames, it -> it / frames);
      } else {
        unreported.add(i);
      }
    }
    if (!unreported.isEmpty()) {
      decodeAndCompare(unreported);
    }
    for (int i : unreported) {
      String log = Files.readString(second.folder().resolve(name(i) + ".log"));
      psnrsDb[i] = Distortion.psnrsDb(log, columns().size(), frames, line -> line / frames);
    }
    return psnrsDb;
  }

  private void decodeAndCompare(List<Integer> some) throws IOException {
    String prepare = Distortion.prepare(second.frameRate());
    Ffmpeg.Command command = Ffmpeg.ffmpeg().options(second.input(row));
    StringBuilder graph = new StringBuilder(tileByTile() + "," + prepare);
    for (int i : some) {
      command.options(encoder.input(name(i)));
      graph.append(
          "[source%1$s];[%2$s]%3$s,%4$s[decoded%1$s];[source%1$s][decoded%1$s]psnr=f=%5$s.log"
              .formatted(i, some.indexOf(i) + 1, scale(second.width()), prepare, name(i)));
    }
    command
        .options(
            "-filter_complex_threads 1 -filter_complex %s -fps_mode passthrough -f null -", graph)
        .run(second.folder());
  }

  /** The bytes of the {@link #columns} that are encoded, by rendition. */
  List<List<byte[]>> encode() throws IOException {
    return encode(Ffmpeg.ffmpeg(), output -> output);
  }

  private List<List<byte[]>> encode(Ffmpeg.Command command, UnaryOperator<String> outputs)
      throws IOException {
    int frames = second.frameRate();
    StringBuilder graph = new StringBuilder(tileByTile());
    graph
        .append(",")
        .append(RawSecond.RENUMBER.formatted(frames))
        .append(",split=")
        .append(renditions.size());
    StringBuilder scales = new StringBuilder();
    for (int i = 0; i < renditions.size(); i++) {
      graph.append("[copy" + i + "]");
      scales.append(";[copy" + i + "]" + scale(renditions.get(i).width()) + "[out" + i + "]");
    }
    command
        .options(second.input(row))
        .options("-filter_complex_threads 1 -filter_complex %s%s", graph, scales);
    for (int i = 0; i < renditions.size(); i++) {
      command
          .options("-map [out%d]", i)
          .options(outputs.apply(encoder.tileOutput(renditions.get(i), frames, name(i))));
    }
    command.run(second.folder());
    List<List<byte[]>> tiles = new ArrayList<>();
    for (int i = 0; i < renditions.size(); i++) {
      byte[] stream = Files.readAllBytes(second.folder().resolve(name(i)));
      tiles.add(
          encoder.split(stream, columns().size(), frames).stream().map(encoder::tile).toList());
    }
    return tiles;
  }

  /** Those that are encoded. Where the first is empty, it stands for all that are. */
  private List<Integer> columns() {
    return IntStream.range(0, COLUMNS)
        .filter(it -> it == 0 || second.picture().fills(it))
        .boxed()
        .toList();
  }

  /** Filters that give all frames of the first tile, then all of the second, and so on. */
  private String tileByTile() {
    int frames = second.frameRate();
    List<Integer> columns = columns();
    String cut = "[0]" + second.stackEyes() + ",untile=" + COLUMNS + "x1,shuffleframes=";
    return IntStream.range(0, COLUMNS * frames)
        .map(i -> i / frames < columns.size() ? i % frames * COLUMNS + columns.get(i / frames) : -1)
        .mapToObj(Integer::toString)
        .collect(Collectors.joining("|", cut, ""));
  }

  /** It does nothing to a tile that has this size. */
  private String scale(int sphereWidth) {
    int side = sphereWidth / COLUMNS;
    return "scale=" + side + ":" + side * second.eyes() + ":flags=bicubic+accurate_rnd+bitexact";
  }

  private String name(int rendition) {
    return "row" + row + "-" + rendition;
  }
}
