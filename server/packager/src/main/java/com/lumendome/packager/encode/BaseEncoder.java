package com.lumendome.packager.encode;

import static com.lumendome.media.Grid.COLUMNS;
import static com.lumendome.media.Grid.ROWS;
import static com.lumendome.media.Grid.TILES;

import com.lumendome.media.Chunks;
import com.lumendome.packager.ffmpeg.Ffmpeg;
import com.lumendome.packager.source.RawSecond;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Encodes one second's base layer, on one core. A site keeps room for a show's largest base layer
 * for every viewer, so each is encoded again until it fits a fixed budget and uses most of it.
 */
public record BaseEncoder(
    ClipEncoder encoder, RawSecond second, LadderCalibration ladder, List<ByteBuffer> sound) {
  /** A base layer of this part of the budget is not worth another try. */
  private static final double ENOUGH = 0.88;

  /** What the usual sound takes of a codec's budget, with its chunks' lengths. */
  private static final int USUAL_SOUND_BYTES = 20_200;

  private static final double AIM = 0.95;
  private static final int TRIES_TO_GROW = 3;
  private static final double FIRST_CRF = 36;

  /** A simple picture leaves the rest of its budget to sharp tiles. */
  static final double MIN_CRF = 27;

  /** The base layer in 72 equal cuts, each with the quality of its cell. */
  List<CodedTile> encodeAndMeasure() throws IOException {
    sphereInputs()
        .options(
            "-filter_complex [0][1][2][3][4][5]vstack=%d,%s,scale=%d:%d:flags=lanczos+accurate_rnd+bitexact",
            ROWS, second.stackEyes(), width(), height(width()))
        .options("-f rawvideo base.yuv")
        .run(second.folder());
    byte[] pack = fit();
    double[] psnrsDb = measure();
    // No sharp tile can better an empty cell, so none is ever sold for it.
    return cut(
        pack,
        tile -> second.picture().fills(tile % COLUMNS) ? psnrsDb[tile] : Distortion.MAX_PSNR_DB);
  }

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

  private byte[] fit() throws IOException {
    int soundBytes = Chunks.join(sound).length;
    int budget = soundBytes + pictureBytes(soundBytes) * second.picture().cover().shape / 2;
    double crf = FIRST_CRF;
    for (int tries = 1; ; tries++) {
      byte[] pack = encode(crf);
      boolean done =
          pack.length > budget
              ? crf == encoder.maxCrf()
              : pack.length >= ENOUGH * budget || crf == MIN_CRF || tries >= TRIES_TO_GROW;
      if (done) {
        return pack;
      }
      double halvings = Math.log(pack.length / (AIM * budget)) / Math.log(2);
      crf = Math.clamp(crf + 6 * halvings, MIN_CRF, encoder.maxCrf());
    }
  }

  /** Of a whole sphere. Earlier releases took the sound out of the picture's budget. */
  private int pictureBytes(int soundBytes) {
    return ladder.earlier()
        ? encoder.baseBytes() - soundBytes
        : ladder.rates().baseKbps().stream()
            .map(FilmRates::bytes)
            .findAny()
            .orElse(encoder.baseBytes() - USUAL_SOUND_BYTES);
  }

  private int width() {
    return ladder.widths().getFirst();
  }

  private byte[] encode(double crf) throws IOException {
    Ffmpeg.ffmpeg()
        .options(second.rawInput(width(), height(width()), "base.yuv"))
        .options(encoder.baseOutput(crf, second.frameRate(), "base"))
        .run(second.folder());
    byte[] stream = Files.readAllBytes(second.folder().resolve("base"));
    List<ByteBuffer> chunks =
        new ArrayList<>(encoder.split(stream, 1, second.frameRate()).getFirst());
    chunks.addAll(sound);
    return Chunks.join(chunks);
  }

  /** A player enlarges the base picture with a bilinear texture look-up. */
  private double[] measure() throws IOException {
    String cells =
        "untile="
            + COLUMNS
            + "x"
            + ROWS * second.eyes()
            + ","
            + Distortion.prepare(second.frameRate());
    sphereInputs()
        .options(encoder.input("base"))
        .options(
            "-filter_complex [0][1][2][3][4][5]vstack=%d,%s,%s[source];[%d]scale=%d:%d:flags=bilinear+accurate_rnd+bitexact,%s[decoded];[source][decoded]psnr=f=base.log",
            ROWS, second.stackEyes(), cells, ROWS, second.width(), height(second.width()), cells)
        .options("-fps_mode passthrough -f null -")
        .run(second.folder());
    String log = Files.readString(second.folder().resolve("base.log"));
    return Distortion.psnrsDb(log, TILES, second.eyes() * second.frameRate(), line -> line % TILES);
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
