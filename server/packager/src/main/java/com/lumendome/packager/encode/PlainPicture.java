package com.lumendome.packager.encode;

import com.lumendome.media.VideoCodec;
import com.lumendome.origin.plain.PlainFile;
import com.lumendome.packager.ffmpeg.Ffmpeg;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;

/** The picture of one segment of one rung of a plain rendition, as fragmented MP4. */
public final class PlainPicture {
  /** The decoders of phones and televisions end here. */
  public static final int MAX_WIDTH = 3_840;

  private static final int CRF = 24;

  /** At that width. A narrower rung has less by its area, so each can be had on a slower link. */
  private static final int MAX_KBPS = 14_000;

  private static final int LEAST_MAX_KBPS = 300;

  /** B frames delay the picture by two, which a last segment of fewer frames would not be. */
  private static final int LEAST_RATE_FOR_B_FRAMES = 3;

  private final byte[] init;
  private final byte[] fragment;

  private PlainPicture(byte[] init, byte[] fragment) {
    this.init = init;
    this.fragment = fragment;
  }

  /**
   * Every origin must get the same bytes, which x264 under a limit on its rate gives only on one
   * thread. So callers encode several segments side by side.
   *
   * @param input has the segment's frames, and perhaps more
   */
  public static PlainPicture encode(
      Ffmpeg.Command input, int width, int frameRate, int fromS, int seconds, Path work)
      throws IOException {
    long kbps = Math.max(LEAST_MAX_KBPS, (long) MAX_KBPS * width * width / MAX_WIDTH / MAX_WIDTH);
    input
        .options(
            "-map 0:v -vf %s,%s,setsar=1 -frames:v %d",
            Distortion.prepare(frameRate), UntiledCoding.scale(width), seconds * frameRate)
        .options("%s -threads 1", UntiledCoding.options(VideoCodec.H264, CRF, frameRate))
        .options("%s-sc_threshold 0", frameRate < LEAST_RATE_FOR_B_FRAMES ? "-bf 0 " : "")
        // x264 aims to leave its buffer half full, so segments that begin there keep the limit.
        .options("-maxrate %1$dk -bufsize %2$dk -rc_init_occupancy %1$dk", kbps, 2 * kbps)
        .options("-x264-params cpu-independent=1")
        .options("-color_primaries bt709 -color_trc bt709 -colorspace bt709 -color_range tv")
        // Later than any segment before it, and no frame is decoded before time 0.
        .options("-output_ts_offset %d -avoid_negative_ts disabled", fromS + 1)
        .options(PlainOutput.FRAGMENTS);
    try (Ffmpeg run = input.start(work)) {
      try {
        PlainPicture picture =
            new PlainPicture(PlainFile.next(run.output()), PlainFile.next(run.output()));
        run.finishCleanly();
        return picture;
      } catch (EOFException early) {
        run.finishCleanly();
        throw early;
      }
    }
  }

  public byte[] init() {
    return init;
  }

  public byte[] fragment() {
    return fragment;
  }

  /** Whether a decoder that was set up by another init file can go on with this picture. */
  public boolean follows(byte[] otherInit) {
    return decoderSetup(init).equals(decoderSetup(otherInit));
  }

  /** The body of an init file's box 'avcC'. */
  static ByteBuffer decoderSetup(byte[] init) {
    int name = new String(init, StandardCharsets.ISO_8859_1).indexOf("avcC");
    ByteBuffer bytes = ByteBuffer.wrap(init);
    return bytes.slice(name + 4, bytes.getInt(name - 4) - 8);
  }
}
