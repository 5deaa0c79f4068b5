package com.lumendome.sample;

import com.lumendome.media.Pose;
import com.lumendome.media.VideoFormat;
import com.lumendome.player.headset.MediaSample;
import com.lumendome.player.headset.SegmentMedia;
import com.lumendome.player.headset.SoundField;
import io.github.jaredmdobson.concentus.OpusDecoder;
import io.github.jaredmdobson.concentus.OpusException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.function.LongFunction;
import javax.sound.sampled.AudioFileFormat;
import javax.sound.sampled.AudioFormat;
import javax.sound.sampled.AudioInputStream;
import javax.sound.sampled.AudioSystem;

/** Decodes a show's sound for a turning head, in the place of a headset's audio system. */
final class HeardSound {
  private static final int PACKET_SAMPLES =
      VideoFormat.SAMPLE_RATE / VideoFormat.SOUND_PACKETS_A_SEGMENT;
  private static final AudioFormat STEREO =
      new AudioFormat(VideoFormat.SAMPLE_RATE, Short.SIZE, 2, true, true);

  private final OpusDecoder stereo = decoder();
  private final OpusDecoder depth = decoder();
  private final ByteArrayOutputStream heard = new ByteArrayOutputStream();

  /** Adds the next second. {@code head} says where the head points at a time. */
  void add(SegmentMedia second, LongFunction<Pose> head) {
    Iterator<MediaSample> depths = second.soundDepth().iterator();
    for (MediaSample packet : second.sound()) {
      float[] ears = decode(stereo, packet);
      if (depths.hasNext()) {
        ears =
            new SoundField(ears, decode(depth, depths.next()))
                .heardBy(head.apply(packet.timeUs()), 0);
      }
      for (float sample : ears) {
        int level = Math.max(Short.MIN_VALUE, Math.min(Short.MAX_VALUE, Math.round(sample)));
        heard.write(level >> 8);
        heard.write(level);
      }
    }
  }

  void write(Path wave) throws IOException {
    AudioSystem.write(
        new AudioInputStream(
            new ByteArrayInputStream(heard.toByteArray()),
            STEREO,
            heard.size() / STEREO.getFrameSize()),
        AudioFileFormat.Type.WAVE,
        wave.toFile());
  }

  private static OpusDecoder decoder() {
    try {
      return new OpusDecoder(VideoFormat.SAMPLE_RATE, 2);
    } catch (OpusException e) {
      throw new IllegalStateException(e);
    }
  }

  private static float[] decode(OpusDecoder decoder, MediaSample packet) {
    byte[] bytes = new byte[packet.bytes().remaining()];
    packet.bytes().duplicate().get(bytes);
    short[] levels = new short[2 * PACKET_SAMPLES];
    try {
      decoder.decode(bytes, 0, bytes.length, levels, 0, PACKET_SAMPLES, false);
    } catch (OpusException e) {
      throw new IllegalStateException("the sound cannot be decoded", e);
    }
    float[] samples = new float[levels.length];
    for (int i = 0; i < samples.length; i++) {
      samples[i] = levels[i];
    }
    return samples;
  }
}
