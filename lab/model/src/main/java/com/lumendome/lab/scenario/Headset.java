package com.lumendome.lab.scenario;

import com.lumendome.config.YamlValue;
import com.lumendome.media.Lens;
import com.lumendome.media.Viewport;
import com.lumendome.player.decode.DecoderLimits;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;

/**
 * What a scenario's viewers look through. They bid for it, and are scored through it.
 *
 * @param lens at its greatest roll
 * @param swayUs how long a head takes to roll to the other side and back; 0 if it keeps its roll
 * @param decoders if given, a tile is scored only once these have got through it
 */
public record Headset(Lens lens, long swayUs, Optional<DecoderLimits> decoders) {
  public static final Headset STANDARD = new Headset(Lens.STANDARD, 0);

  /** A swaying head rolls in steps, since the viewport of each takes 1.6 MB. */
  private static final double STEP_DEG = 3;

  /** At most 61 for each headset that a process plays. */
  private static final Map<Lens, Viewport> VIEWPORTS =
      new ConcurrentHashMap<>(Map.of(Lens.STANDARD, Viewport.STANDARD));

  /** One viewer's. Each sways in a phase of its own. */
  public record Worn(Headset headset, double phase) {
    public Lens lensAt(long mediaUs) {
      Lens lens = headset.lens;
      if (headset.swayUs == 0) {
        return lens;
      }
      double rollDeg = lens.rollDeg() * Math.sin(phase + 2 * Math.PI * mediaUs / headset.swayUs);
      return lens.rolled(STEP_DEG * Math.round(rollDeg / STEP_DEG));
    }
  }

  public Headset(Lens lens, long swayUs) {
    this(lens, swayUs, Optional.empty());
  }

  static Headset read(YamlValue block) {
    block.only("width_deg", "height_deg", "roll_deg", "sway_s", "decoders");
    return new Headset(
        new Lens(
            block.find("width_deg").map(w -> w.number(10, 170)).orElse(Lens.STANDARD.widthDeg()),
            block.find("height_deg").map(h -> h.number(10, 170)).orElse(Lens.STANDARD.heightDeg()),
            block.find("roll_deg").map(roll -> roll.number(-90, 90)).orElse(0.0)),
        block.find("sway_s").map(s -> Math.round(s.number(1, 3_600) * 1e6)).orElse(0L),
        block.find("decoders").map(Headset::readDecoders));
  }

  private static DecoderLimits readDecoders(YamlValue block) {
    block.only("count", "frames_per_second");
    return new DecoderLimits(
        block.get("count").integer(1, 100), block.get("frames_per_second").integer(1, 100_000));
  }

  public Worn wornBy(Scenario.Viewer viewer) {
    return new Worn(this, new SplittableRandom(viewer.id().hashCode()).nextDouble(2 * Math.PI));
  }

  public static Viewport viewport(Lens lens) {
    return VIEWPORTS.computeIfAbsent(lens, Viewport::new);
  }
}
