package com.lumendome.packager.encode;

import static com.lumendome.media.Grid.COLUMNS;

import com.lumendome.media.Chunks;
import com.lumendome.packager.ffmpeg.Ffmpeg;
import com.lumendome.packager.source.RawSecond;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Encodes one row of one second, on one core. The row's tiles are played one after another, with a
 * key frame at the start of each, so a level needs one encoder and not twelve.
 */
record RowEncoder(ClipEncoder encoder, RawSecond second, int row, List<Rendition> renditions) {

  /** The tiles, by rendition and then by column. */
  List<List<CodedTile>> encodeAndMeasure() throws IOException {
    List<List<byte[]>> coded = encode();
    int frames = second.frameRate();
    Ffmpeg.Command command = Ffmpeg.ffmpeg().options(second.input(row));
    StringBuilder graph = new StringBuilder(tileByTile() + "," + Distortion.prepare(frames));
    for (int i = 0; i < renditions.size(); i++) {
      command.options(encoder.input(name(i)));
      graph.append(
          "[source%1$s];[%2$s]%3$s,%4$s[decoded%1$s];[source%1$s][decoded%1$s]psnr=f=%5$s.log"
              .formatted(i, i + 1, scale(second.width()), Distortion.prepare(frames), name(i)));
    }
    command
        .options(
            "-filter_complex_threads 1 -filter_complex %s -fps_mode passthrough -f null -", graph)
        .run(second.folder());
    List<List<CodedTile>> tiles = new ArrayList<>();
    for (int i = 0; i < renditions.size(); i++) {
      String log = Files.readString(second.folder().resolve(name(i) + ".log"));
      double[] psnrsDb = Distortion.psnrsDb(log, columns().size(), frames, line -> line / frames);
      List<byte[]> level = coded.get(i);
      tiles.add(
          IntStream.range(0, COLUMNS)
              .map(column -> Math.max(0, columns().indexOf(column)))
              .mapToObj(clip -> new CodedTile(ByteBuffer.wrap(level.get(clip)), psnrsDb[clip]))
              .toList());
    }
    return tiles;
  }

  /** The bytes of the {@link #columns} that are encoded, by rendition. */
  List<List<byte[]>> encode() throws IOException {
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
    Ffmpeg.Command command =
        Ffmpeg.ffmpeg()
            .options(second.input(row))
            .options("-filter_complex_threads 1 -filter_complex %s%s", graph, scales);
    for (int i = 0; i < renditions.size(); i++) {
      command
          .options("-map [out%d]", i)
          .options(encoder.tileOutput(renditions.get(i), frames, name(i)));
    }
    command.run(second.folder());
    List<List<byte[]>> tiles = new ArrayList<>();
    for (int i = 0; i < renditions.size(); i++) {
      byte[] stream = Files.readAllBytes(second.folder().resolve(name(i)));
      tiles.add(
          encoder.split(stream, columns().size(), frames).stream().map(Chunks::join).toList());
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
