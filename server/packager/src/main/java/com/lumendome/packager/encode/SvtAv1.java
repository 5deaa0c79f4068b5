package com.lumendome.packager.encode;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Grid;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Gatherers;

/** The settings for AV1, which docs/reference/video.md promises to players. See journal/av1.md. */
final class SvtAv1 implements ClipEncoder {
  private static final int PRESET = 6;
  private static final int LEAST_SIDE = 64;

  /** With a cap of 35,500 or more, SVT-AV1 1.4 lowers the quality, and may loop for ever. */
  private static final int MAX_KILOBITS_A_FRAME = 30_000;

  // Its own rate factor equals x264's at 20, takes 14 to halve the size, and ends at 63.
  private static final double SAME_CRF = 20;
  private static final double STEPS_PER_CRF = 14 / 6.0;
  private static final int MAX_OWN_CRF = 63;

  // The file is IVF: a header, and then for each frame its length u32, its time u64 and its bytes.
  private static final int FILE_HEADER_BYTES = 32;
  private static final int FRAME_HEADER_BYTES = 12;

  /** A frame's first unit is a delimiter of two bytes, and a key frame's second is this. */
  private static final int SEQUENCE_HEADER = 1;

  @Override
  public void requireFit(String ffmpegVersion, int frameRate) {
    if (!ffmpegVersion.contains("--enable-libsvtav1")) {
      throw new BadInputException("AV1 needs an ffmpeg that was built with libsvtav1");
    }
    if (frameRate == 1) {
      // It cannot be made to write nothing but key frames.
      throw new BadInputException("it has one frame a second, and AV1 needs two; use H.264");
    }
  }

  @Override
  public int leastWidth() {
    return LEAST_SIDE * Grid.COLUMNS;
  }

  /** About H.264's picture, so that the saving goes to the link and to sharp tiles. */
  @Override
  public int baseBytes() {
    return 90_000;
  }

  @Override
  public double maxCrf() {
    return SAME_CRF + (MAX_OWN_CRF - SAME_CRF) / STEPS_PER_CRF;
  }

  @Override
  public String tileOutput(Rendition rendition, int frameRate, String file) {
    int kbps = Math.min(8 * rendition.maxTileBytes() / 1_000, MAX_KILOBITS_A_FRAME * frameRate);
    return output(":mbr=" + kbps, rendition.crf(), frameRate, file);
  }

  @Override
  public String baseOutput(double crf, int frameRate, String file) {
    return output("", crf, frameRate, file);
  }

  @Override
  public String input(String file) {
    return "-threads 1 -f ivf -i " + file;
  }

  @Override
  public List<List<ByteBuffer>> split(byte[] stream, int clips, int frames) throws IOException {
    ByteBuffer file = ByteBuffer.wrap(stream).order(LITTLE_ENDIAN);
    List<ByteBuffer> units = new ArrayList<>();
    for (int at = FILE_HEADER_BYTES; at + FRAME_HEADER_BYTES <= stream.length; ) {
      int length = file.getInt(at);
      at += FRAME_HEADER_BYTES;
      if (length < 3 || length > stream.length - at) {
        throw new IOException("ffmpeg's frame " + units.size() + " is cut short");
      }
      boolean key = ((stream[at + 2] >> 3) & 0xf) == SEQUENCE_HEADER;
      if (key != (units.size() % frames == 0)) {
        throw new IOException("ffmpeg's key frames are out of place at frame " + units.size());
      }
      units.add(file.slice(at, length));
      at += length;
    }
    if (units.size() != clips * frames) {
      throw new IOException("ffmpeg encoded " + units.size() + " frames of " + clips * frames);
    }
    return units.stream().gather(Gatherers.windowFixed(frames)).toList();
  }

  private static String output(String cap, double crf, int frameRate, String file) {
    int own = Math.clamp(Math.round(SAME_CRF + (crf - SAME_CRF) * STEPS_PER_CRF), 1, MAX_OWN_CRF);
    return ("-c:v libsvtav1 -preset %1$s -crf %2$s -svtav1-params"
            + " lp=1:keyint=%3$s:scd=0:irefresh-type=2:fps-num=%3$s:fps-denom=1"
            + ":hierarchical-levels=3"
            + ":color-primaries=1:transfer-characteristics=1:matrix-coefficients=1%4$s"
            + " -fps_mode passthrough -f ivf %5$s")
        .formatted(PRESET, own, frameRate, cap, file);
  }
}
