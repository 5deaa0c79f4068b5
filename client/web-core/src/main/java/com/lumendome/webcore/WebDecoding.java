package com.lumendome.webcore;

import com.lumendome.media.Grid;
import com.lumendome.media.VideoFormat;
import com.lumendome.media.frames.TileFrames;
import com.lumendome.player.decode.DecodePlan;
import com.lumendome.player.decode.DecodeSchedule;
import com.lumendome.player.decode.DecoderInput;
import com.lumendome.player.decode.DecoderLimits;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.teavm.jso.JSBody;
import org.teavm.jso.JSExport;
import org.teavm.jso.JSFunctor;
import org.teavm.jso.JSObject;
import org.teavm.jso.typedarrays.Float32Array;
import org.teavm.jso.typedarrays.Int8Array;

/** The streams of the page's decoders. */
public final class WebDecoding {
  private final VideoFormat format;
  private final DecodeSchedule<Clip> schedule;
  private final List<DecoderInput<Clip>> inputs = new ArrayList<>();

  /** Hears why a clip has been left out. */
  @JSFunctor
  public interface Complaint extends JSObject {
    void accept(String cause);
  }

  private final class Clip {
    final int segment;
    final int part;
    final int level;
    final ByteBuffer bytes;
    List<ByteBuffer> frames = List.of();

    Clip(int segment, int part, int level, ByteBuffer bytes) {
      this.segment = segment;
      this.part = part;
      this.level = level;
      this.bytes = bytes;
    }

    List<ByteBuffer> frames() {
      if (frames.isEmpty()) {
        frames = TileFrames.split(format, level, bytes);
      }
      return frames;
    }
  }

  /** Takes the manifest's last line. */
  @JSExport
  public WebDecoding(String line) {
    format = VideoFormat.parse(line);
    DecodePlan plan = new DecodePlan(DecoderLimits.DEFAULT, format);
    schedule = new DecodeSchedule<>(plan);
    while (inputs.size() < plan.decoders()) {
      inputs.add(new DecoderInput<>(schedule, plan, inputs.size(), Clip::frames));
    }
  }

  @JSExport
  public int decoders() {
    return inputs.size();
  }

  /** One second of a tile, or at level 0 of the base layer. */
  @JSExport
  public void add(int segment, int part, int level, Int8Array bytes) {
    Clip clip = new Clip(segment, part, level, ByteBuffer.wrap(bytes.copyToJavaArray()));
    schedule.add(segment, part, level, clip);
  }

  /** Takes the speed that the decoders have shown, and returns how many tiles can play at once. */
  @JSExport
  public int keepTo(double framesPerSecond) {
    int tiles = DecodePlan.tilesAtOnce(framesPerSecond, format.frameRate());
    schedule.limitTiles(tiles);
    return tiles;
  }

  /** {@code due} is the playhead's frame. */
  @JSExport
  public void follow(int due, Float32Array shares, boolean still) {
    long positionUs = (due * Grid.SEGMENT_US + format.frameRate() - 1) / format.frameRate();
    schedule.follow(positionUs, shares.copyToJavaArray(), still);
  }

  @JSExport
  public @Nullable JSObject next(int decoder, double nowMs, Complaint malformed) {
    DecoderInput.Unit<Clip> unit =
        inputs
            .get(decoder)
            .next((long) (1_000 * nowMs), e -> malformed.accept(String.valueOf(e.getMessage())));
    if (unit == null) {
      return null;
    }
    Clip clip = unit.turn().clip();
    byte[] data = new byte[unit.bytes().remaining()];
    unit.bytes().get(data);
    int number = clip.segment * format.frameRate() + unit.turn().frame();
    return unit(
        clip.part,
        clip.level,
        number,
        unit.key(),
        (double) unit.stampUs(),
        Int8Array.fromJavaArray(data));
  }

  /** For a decoder that has been replaced. */
  @JSExport
  public void restart(int decoder) {
    inputs.get(decoder).restart();
  }

  @JSBody(
      params = {"part", "level", "number", "key", "timestamp", "data"},
      script =
          "return {place: {part: part, level: level, number: number},"
              + " chunk: {type: key ? 'key' : 'delta', timestamp: timestamp, data: data}};")
  private static native JSObject unit(
      int part, int level, int number, boolean key, double timestamp, Int8Array data);
}
