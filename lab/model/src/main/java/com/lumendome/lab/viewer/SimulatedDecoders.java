package com.lumendome.lab.viewer;

import com.lumendome.media.Grid;
import com.lumendome.media.Lens;
import com.lumendome.media.Pose;
import com.lumendome.media.VideoFormat;
import com.lumendome.player.Frame;
import com.lumendome.player.Tile;
import com.lumendome.player.decode.DecodePlan;
import com.lumendome.player.decode.DecodeSchedule;
import com.lumendome.player.decode.DecoderLimits;
import com.lumendome.player.predict.NearbyTiles;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A headset's decoders, fed by the player's own schedule, so that a viewer is scored on the tiles
 * that they have got through. They share one engine, on which every frame takes the same time.
 */
final class SimulatedDecoders {
  /** How soon decoders that had nothing to do ask again. */
  private static final long POLL_US = 4_000;

  private final DecodePlan plan;
  private final DecodeSchedule<Tile> schedule;
  private final NearbyTiles nearby = new NearbyTiles();
  private final long frameUs;
  private final TreeMap<Integer, List<Tile>> bases = new TreeMap<>();
  private final ArrayDeque<Picture> decoding = new ArrayDeque<>();

  /** By the frame's number in the show, and then by position. */
  private final TreeMap<Integer, @Nullable Tile[]> decoded = new TreeMap<>();

  private long freeAtUs = Long.MIN_VALUE;
  private int decoder;

  private record Picture(Tile tile, int number, long readyAtUs) {}

  SimulatedDecoders(DecoderLimits limits, @Nullable VideoFormat video) {
    plan = new DecodePlan(limits, video);
    schedule = new DecodeSchedule<>(plan);
    frameUs = Grid.SEGMENT_US / limits.framesPerSecond();
  }

  void addBase(List<Tile> cuts, long nowUs) {
    bases.put(cuts.getFirst().segment(), cuts);
    add(cuts.getFirst(), nowUs);
  }

  void add(Tile tile, long nowUs) {
    workUntil(nowUs);
    schedule.add(tile.segment(), tile.position(), tile.level(), tile);
  }

  void follow(long positionUs, Pose pose, Lens lens, boolean still, long nowUs) {
    workUntil(nowUs);
    schedule.follow(positionUs, nearby.coming(pose, lens, nowUs), still);
  }

  /** The frame with only those sharp tiles whose pictures are ready. */
  Frame shown(Frame frame, long nowUs) {
    while (!decoding.isEmpty() && decoding.getFirst().readyAtUs() <= nowUs) {
      Picture picture = decoding.removeFirst();
      decoded
              .computeIfAbsent(picture.number(), _ -> new Tile[Grid.TILES])[
              picture.tile().position()] =
          picture.tile();
    }
    int number = (int) (frame.positionUs() * plan.frameRate() / Grid.SEGMENT_US);
    decoded.headMap(number).clear();
    bases.headMap(frame.segment()).clear();
    List<Tile> tiles = new ArrayList<>(bases.getOrDefault(frame.segment(), frame.tiles()));
    for (Tile tile : decoded.getOrDefault(number, new Tile[0])) {
      if (tile != null) {
        tiles.set(tile.position(), tile);
      }
    }
    return new Frame(frame.positionUs(), frame.segment(), tiles);
  }

  private void workUntil(long nowUs) {
    freeAtUs = freeAtUs == Long.MIN_VALUE ? nowUs : freeAtUs;
    int idle = 0;
    while (freeAtUs < nowUs && idle < plan.decoders()) {
      decoder = (decoder + 1) % plan.decoders();
      DecodeSchedule.Turn<Tile> turn = schedule.next(decoder, freeAtUs);
      idle = turn == null ? idle + 1 : 0;
      if (turn != null) {
        freeAtUs += frameUs;
        if (decoder > 0) {
          int number = turn.clip().segment() * plan.frameRate() + turn.frame();
          decoding.add(new Picture(turn.clip(), number, freeAtUs + Grid.DECODE_US));
        }
      } else if (idle == plan.decoders() && freeAtUs + POLL_US < nowUs) {
        freeAtUs += POLL_US;
        idle = 0;
      }
    }
    freeAtUs = Math.max(freeAtUs, nowUs);
  }
}
