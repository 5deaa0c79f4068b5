package com.lumendome.packager.encode;

import com.lumendome.media.Chunks;
import com.lumendome.media.coding.BaseGops;
import com.lumendome.packager.ffmpeg.Ffmpeg;
import com.lumendome.packager.source.RawSecond;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * The base layer of H.264: closed GOPs of several seconds with B frames, at one quality. See {@link
 * BaseGops} for their form, and journal/base-gops.md for the figures.
 *
 * @param mostGopBytes with the sound. A GOP that is larger is encoded again, more coarsely
 */
record GopBase(int width, int gopSeconds, double crf, int mostGopBytes) implements BaseEncoder {
  static final double MAX_CRF = 51;

  /** Ten gain nothing over five or six. */
  private static final int LONGEST_GROUP = 6;

  private static final double AIM = 0.95;

  /** A group must end where a second does. */
  static int group(int frameRate) {
    return IntStream.rangeClosed(1, LONGEST_GROUP)
        .filter(frames -> frameRate % frames == 0)
        .max()
        .orElseThrow();
  }

  /**
   * The options of an output with one GOP. With one reference each way, spatial direct mode and no
   * weights, a player can make a stream of it that holds no picture back.
   */
  static String output(double crf, int frameRate, String file) {
    BaseGops form = new BaseGops(1, 0, group(frameRate));
    return String.format(
        Locale.ROOT,
        "-c:v libx264 -preset slow -tune psnr -crf %.1f -threads 1 -x264-params"
            + " keyint=infinite:scenecut=0:fps=%d:force-cfr=1:stitchable=1:cpu-independent=1"
            + ":bframes=%d:b-adapt=0:b-pyramid=%s:ref=1:direct=spatial:weightp=0:weightb=0"
            + ":colorprim=bt709:transfer=bt709:colormatrix=bt709"
            + " -fps_mode passthrough -f h264 %s",
        crf,
        frameRate,
        form.group() - 1,
        form.hasPyramid() ? "normal" : "none",
        file);
  }

  @Override
  public List<List<ByteBuffer>> encode(List<BasePicture> seconds, int soundBytes)
      throws IOException {
    double tried = crf;
    List<ByteBuffer> frames = encodeAt(tried, seconds);
    double room = Math.max(1, mostGopBytes - soundBytes);
    while (Chunks.join(frames).length > room && tried < MAX_CRF) {
      double halvings = Math.log(Chunks.join(frames).length / (AIM * room)) / Math.log(2);
      tried = Math.min(MAX_CRF, tried + 6 * halvings);
      frames = encodeAt(tried, seconds);
    }
    Path stream = seconds.getFirst().folder().resolve(BasePicture.STREAM);
    try (FileChannel out =
        FileChannel.open(stream, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      for (ByteBuffer frame : frames) {
        for (ByteBuffer rest = frame.duplicate(); rest.hasRemaining(); ) {
          out.write(rest);
        }
      }
    }
    int frameRate = seconds.getFirst().second().frameRate();
    return frames.stream().gather(Gatherers.windowFixed(frameRate)).toList();
  }

  /**
   * x264 counts its groups from the frame after the key frame, so each would reach one frame into
   * the next second. It is given the first frame twice, and the copy, which no frame refers to, is
   * left out.
   */
  private static List<ByteBuffer> encodeAt(double crf, List<BasePicture> seconds)
      throws IOException {
    BasePicture key = seconds.getFirst();
    int frameRate = key.second().frameRate();
    BaseGops form = new BaseGops(1, 0, group(frameRate));
    int copies = form.group() > 1 ? 1 : 0;
    String files = seconds.stream().map(BasePicture::file).collect(Collectors.joining("|"));
    Ffmpeg.ffmpeg()
        .options(key.input("concat:" + files))
        .options("-vf loop=loop=%d:size=1,%s", copies, RawSecond.RENUMBER.formatted(frameRate))
        .options(output(crf, frameRate, "gop"))
        .run(key.folder());
    byte[] stream = Files.readAllBytes(key.folder().resolve("gop"));
    List<ByteBuffer> frames =
        new ArrayList<>(
            AccessUnits.split(stream, 1, seconds.size() * frameRate + copies).getFirst());
    if (copies > 0) {
      frames.remove(form.hasPyramid() ? 3 : 2); // After the key frame and the group's references.
    }
    return frames;
  }
}
