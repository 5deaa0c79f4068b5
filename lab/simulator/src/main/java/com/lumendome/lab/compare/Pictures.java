package com.lumendome.lab.compare;

import com.lumendome.lab.film.TileTable;
import com.lumendome.lab.scenario.Film;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.lab.sim.media.Assets;
import com.lumendome.lab.viewer.FrameListener;
import com.lumendome.lab.viewer.SimulatedViewer;
import com.lumendome.media.SegmentIndex;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;

/**
 * What a comparison encodes and measures before it simulates.
 *
 * @param tables with SSIM where it can be had
 */
public record Pictures(Assets assets, Map<Film, TileTable> tables, Optional<UntiledRival> untiled) {
  /** Takes the same scenario with one seed or more. */
  public static Pictures of(List<Scenario> seeds, Assets assets, boolean withUntiled)
      throws IOException {
    Scenario scenario = seeds.getFirst();
    Sweep.requireSomebodyToScore(seeds);
    Map<Film, TileTable> tables = new LinkedHashMap<>();
    for (Scenario.Show show : scenario.shows()) {
      Film film = show.video();
      if (film != null && !tables.containsKey(film)) {
        tables.put(film, assets.film(scenario, film).measuredTable());
      }
    }
    return new Pictures(
        assets,
        tables,
        withUntiled ? Optional.of(UntiledRival.best(seeds, assets)) : Optional.empty());
  }

  /** Counts a viewer's frames, unless a report leaves it out for its slow link. */
  FrameListener listener(Scenario scenario, Scenario.Viewer viewer, PictureTally tally) {
    if (viewer.linkMbps() < SimulatedViewer.SLOW_LINK_MBPS) {
      return FrameListener.NONE;
    }
    Scenario.Show show = scenario.show(viewer.show());
    IntFunction<SegmentIndex> indexes = assets.indexes(scenario, show);
    TileTable table = show.video() == null ? null : tables.get(show.video());
    PictureTally.Eyes eyes = tally.newViewer();
    return (frame, pose, lens) -> {
      if (frame == null) {
        eyes.miss();
        return;
      }
      SegmentIndex index = indexes.apply(frame.segment());
      eyes.see(
          pose,
          lens,
          tile -> index.mse(tile, frame.tiles().get(tile).level()),
          tile ->
              table == null
                  ? Double.NaN
                  : table
                      .at(frame.segment(), tile, frame.tiles().get(tile).level())
                      .ssim()
                      .orElse(Double.NaN));
    };
  }
}
