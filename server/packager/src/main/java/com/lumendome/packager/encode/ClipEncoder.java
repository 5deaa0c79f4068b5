package com.lumendome.packager.encode;

import com.lumendome.media.Chunks;
import com.lumendome.media.VideoCodec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * One of ffmpeg's encoders, set so that every second of its output stands alone. Quality is given
 * to all of them as x264's constant rate factor, of which 6 more about halves the size.
 */
public sealed interface ClipEncoder permits X264, SvtAv1 {
  static ClipEncoder of(VideoCodec codec, Edition edition) {
    return switch (codec) {
      case H264 -> new X264(edition);
      case AV1 -> new SvtAv1();
    };
  }

  /** Refuses an ffmpeg, by its {@code -version}, or a film that this cannot work with. */
  void requireFit(String ffmpegVersion, int frameRate);

  /** Of the sphere, in pixels. */
  int leastWidth();

  /** What a second of base layer may take, with its sound. */
  int baseBytes();

  /** Of a tile's {@link com.lumendome.media.frames.FrameOrder}. */
  default int group() {
    return 1;
  }

  /** Makes a tile of one of the clips that {@link #split} gives. */
  default byte[] tile(List<ByteBuffer> frames) {
    return Chunks.join(frames);
  }

  /** Any higher gives the same. */
  double maxCrf();

  /** The options of one output, with the file's name last. */
  String tileOutput(Rendition rendition, int frameRate, String file);

  String baseOutput(double crf, int frameRate, String file);

  /** The options that read such a file. */
  String input(String file);

  /** Cuts such a file into {@code clips} runs of {@code frames}. */
  List<List<ByteBuffer>> split(byte[] stream, int clips, int frames) throws IOException;
}
