package com.lumendome.player.headset;

import com.lumendome.media.VideoFormat;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** All that has arrived of one second of a real show, checked and ready for decoders. Immutable. */
public final class SegmentMedia {
  /** As Android's {@code MediaFormat} names it. The sound is in stereo, at 48 kHz. */
  public static final String SOUND_MIME_TYPE = "audio/opus";

  private final VideoClip base;
  private final List<VideoClip> tiles;

  SegmentMedia(VideoClip base, List<VideoClip> tiles) {
    this.base = base;
    this.tiles = List.copyOf(tiles);
  }

  /** The header of RFC 7845 that sets up a decoder for any show's sound, with no pre-skip. */
  public static ByteBuffer soundHeader() {
    ByteBuffer header = ByteBuffer.allocate(19).order(ByteOrder.LITTLE_ENDIAN);
    header.put("OpusHead".getBytes(StandardCharsets.US_ASCII));
    header.put((byte) 1).put((byte) 2); // version and channels
    header.putShort((short) 0).putInt(VideoFormat.SAMPLE_RATE); // Gain and mapping stay 0.
    return ByteBuffer.wrap(header.array());
  }

  /** The whole sphere, to be drawn first. */
  public VideoClip base() {
    return base;
  }

  /** The sharpest tile of each position that has one, to be drawn over the base layer. */
  public List<VideoClip> tiles() {
    return tiles;
  }

  /** Fifty Opus packets, which go on from the segment before; none if the show is silent. */
  public List<MediaSample> sound() {
    return base.sound(0);
  }

  /**
   * The same of a second stereo stream, with which the first makes an ambisonic {@link SoundField};
   * none if the show's sound is plain stereo.
   */
  public List<MediaSample> soundDepth() {
    return base.sound(1);
  }

  /** This, if it already holds as sharp a tile there. */
  SegmentMedia with(VideoClip tile) {
    List<VideoClip> best = new ArrayList<>(tiles);
    best.removeIf(held -> held.position() == tile.position() && held.level() < tile.level());
    if (best.stream().anyMatch(held -> held.position() == tile.position())) {
      return this;
    }
    best.add(tile);
    return new SegmentMedia(base, best);
  }
}
