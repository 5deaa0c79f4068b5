package com.lumendome.player.headset;

import com.lumendome.media.Grid;
import com.lumendome.media.Lens;
import com.lumendome.media.Pose;
import com.lumendome.media.VideoFormat;
import com.lumendome.player.Tile;
import com.lumendome.player.decode.DecodePlan;
import com.lumendome.player.decode.DecodeSchedule;
import com.lumendome.player.decode.DecoderLimits;
import com.lumendome.player.predict.NearbyTiles;
import com.lumendome.protocol.Hello;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Holds a real show's media from the moment that it has passed its check, since decoders must work
 * ahead of the screen. The player's thread fills it, and any thread may read it.
 */
final class DecoderFeed {
  private static final int MAX_AHEAD = Hello.MAX_BUFFER_SEGMENTS + Hello.SPARE_SEGMENTS;

  final int camera;

  /** Null until a site has said. */
  @Nullable ShowInfo show;

  private final Map<Integer, SegmentMedia> segments = new ConcurrentHashMap<>();
  private final DecoderLimits limits;
  private final NearbyTiles nearby = new NearbyTiles();
  private @Nullable Pose pose;
  private Lens lens = Lens.STANDARD;
  private volatile @Nullable Decoding decoding;

  /** The streams' threads share the schedule, and hold its lock. */
  private record Decoding(
      VideoFormat format, DecodeSchedule<VideoClip> schedule, List<DecoderStream> streams) {
    void add(int segment, VideoClip clip) {
      synchronized (schedule) {
        schedule.add(segment, clip.position(), clip.level(), clip);
      }
    }
  }

  DecoderFeed(DecoderLimits limits, int camera) {
    this.camera = camera;
    this.limits = limits;
  }

  /** Null for a synthetic show, of which nothing is held. Each site names the same. */
  void format(@Nullable VideoFormat format) {
    if (format != null && decoding == null) {
      DecodePlan plan = new DecodePlan(limits, format);
      DecodeSchedule<VideoClip> schedule = new DecodeSchedule<>(plan);
      List<DecoderStream> streams = new ArrayList<>();
      while (streams.size() < plan.decoders()) {
        streams.add(new DecoderStream(schedule, plan, format, streams.size()));
      }
      decoding = new Decoding(format, schedule, List.copyOf(streams));
    }
  }

  void addBase(List<Tile> cuts) {
    Decoding real = decoding;
    if (real != null) {
      int segment = cuts.get(0).segment();
      ByteBuffer joined =
          ByteBuffer.allocate(cuts.stream().mapToInt(cut -> cut.bytes().remaining()).sum());
      cuts.forEach(cut -> joined.put(cut.bytes()));
      VideoClip base =
          new VideoClip(
              real.format(), segment, 0, Grid.BASE_LEVEL, ByteBuffer.wrap(joined.array()));
      segments.put(segment, new SegmentMedia(base, List.of()));
      real.add(segment, base);
    }
  }

  void addSharp(Tile tile) {
    Decoding real = decoding;
    if (real != null) {
      VideoClip clip =
          new VideoClip(real.format(), tile.segment(), tile.position(), tile.level(), tile.bytes());
      segments.computeIfPresent(tile.segment(), (number, held) -> held.with(clip));
      real.add(tile.segment(), clip);
    }
  }

  void look(Pose pose, Lens lens) {
    this.pose = pose;
    this.lens = lens;
  }

  /**
   * The segment before is kept too, for a renderer that has just read a frame of it. So is its GOP,
   * which is not sent again after a step back.
   */
  void moveTo(long positionUs, boolean still, long nowUs) {
    int playing = (int) (positionUs / Grid.SEGMENT_US);
    Decoding real = decoding;
    if (real != null) {
      int first = playing - real.format().baseGops().seconds();
      segments.keySet().removeIf(segment -> segment < first || segment > playing + MAX_AHEAD);
      float[] view = pose == null ? new float[Grid.TILES] : nearby.coming(pose, lens, nowUs);
      synchronized (real.schedule()) {
        real.schedule().follow(positionUs, view, still);
      }
    }
  }

  /** Keeps up with the camera that this one is to replace. */
  void follow(DecoderFeed shown, long positionUs, boolean still, long nowUs) {
    pose = shown.pose;
    lens = shown.lens;
    moveTo(positionUs, still, nowUs);
  }

  /** The most that can be on screen; null unless the application takes its frames from streams. */
  byte @Nullable [] decodedLevels() {
    Decoding real = decoding;
    if (real == null) {
      return null;
    }
    synchronized (real.schedule()) {
      return real.schedule().isInUse() ? real.schedule().decodedLevels() : null;
    }
  }

  List<DecoderStream> streams() {
    Decoding real = decoding;
    return real == null ? List.of() : real.streams();
  }

  Optional<SegmentMedia> get(int segment) {
    return Optional.ofNullable(segments.get(segment));
  }
}
