package com.lumendome.packager.encode;

import com.lumendome.media.VideoCodec;
import com.lumendome.node.about.PlainAccess;

/**
 * How a service without tiles encodes the whole sphere: with B frames and long GOPs. See
 * journal/untiled-rival.md for its settings.
 */
public final class UntiledCoding {
  private UntiledCoding() {}

  /** The filter that makes it so wide. */
  public static String scale(int width) {
    return "scale=%s:%s:flags=lanczos+accurate_rnd+bitexact".formatted(width, width / 2);
  }

  /** The count of threads is fixed, since it changes the bytes. */
  public static String options(VideoCodec codec, int crf, int frameRate) {
    String encoder =
        switch (codec) {
          case H264 -> "libx264 -preset slow -tune psnr -threads 8";
          case AV1 -> "libsvtav1 -preset 6 -svtav1-params lp=8";
        };
    return "-c:v %s -crf %s -g %s -r %s"
        .formatted(encoder, crf, PlainAccess.SEGMENT_S * frameRate, frameRate);
  }
}
