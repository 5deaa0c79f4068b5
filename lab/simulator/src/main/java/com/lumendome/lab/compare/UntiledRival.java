package com.lumendome.lab.compare;

import static com.lumendome.lab.viewer.SimulatedViewer.FRAMES_PER_SECOND;
import static com.lumendome.lab.viewer.SimulatedViewer.SLOW_LINK_MBPS;

import com.lumendome.edge.site.link.LinkBudget;
import com.lumendome.lab.film.CellScores;
import com.lumendome.lab.film.EncodedFilm;
import com.lumendome.lab.film.UntiledEncoder;
import com.lumendome.lab.film.UntiledEncoder.Encoding;
import com.lumendome.lab.scenario.Headset;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.lab.sim.media.Assets;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Grid;
import com.lumendome.media.Trace;
import com.lumendome.media.VideoFormat;
import com.lumendome.packager.encode.FilmRates;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * One plain stream of the whole sphere, for the same heads. Each viewer gets an equal share of the
 * site's link. It is not simulated: it never stalls, and pays nothing for filling its buffer.
 *
 * @param figures the means over the seeds
 */
public record UntiledRival(Encoding encoding, Map<PictureMeasure, Double> figures) {
  public static final String NAME = "untiled";

  /** Widths are tried from the film's own downwards, in so many steps to nothing. */
  private static final int WIDTH_STEPS = 8;

  /** As in a show's base layer. */
  private static final int SOUND_BYTES_A_SECOND = FilmRates.bytes(FilmRates.USUAL.soundKbps());

  /** Why one stream at one rate cannot stand for this scenario, if it cannot. */
  public static Optional<String> obstacle(Scenario scenario, Assets assets) {
    if (scenario.shows().stream().anyMatch(show -> show.video() == null)
        || scenario.shows().stream().map(Scenario.Show::video).distinct().count() > 1) {
      return Optional.of("every show must have the same 'video'");
    }
    if (scenario.sites().size() > 1) {
      return Optional.of("there must be one site");
    }
    if (film(scenario, assets).format().eyes() > 1) {
      return Optional.of("the film must have one eye");
    }
    return scenario.viewers().stream()
        .filter(it -> it.linkMbps() >= SLOW_LINK_MBPS && it.linkMbps() < shareMbps(scenario))
        .findFirst()
        .map(it -> "the link of " + it.id() + " must be as fast as a share of the site's");
  }

  /** At the width that gives these heads the best worst 5%. */
  public static UntiledRival best(List<Scenario> seeds, Assets assets) throws IOException {
    Scenario scenario = seeds.getFirst();
    Optional<String> obstacle = obstacle(scenario, assets);
    if (obstacle.isPresent()) {
      throw new BadInputException("to compare with an untiled stream, " + obstacle.get());
    }
    EncodedFilm film = film(scenario, assets);
    VideoFormat format = film.format();
    double bytesPerSecond =
        shareMbps(scenario) * 1e6 / 8 * LinkBudget.PAYLOAD_SHARE
            - (format.sound() ? SOUND_BYTES_A_SECOND : 0);
    UntiledEncoder encoder = film.untiled();
    UntiledRival best = null;
    for (int steps = WIDTH_STEPS; steps > 1 && bytesPerSecond > 0; steps--) {
      int width = format.width(Grid.TOP_LEVEL) * steps / WIDTH_STEPS;
      Optional<Encoding> encoding = encoder.at(width, bytesPerSecond);
      if (encoding.isPresent()) {
        UntiledRival next = watch(encoding.get(), seeds, assets);
        if (best != null && next.worst5Db() <= best.worst5Db()) {
          break;
        }
        best = next;
      }
    }
    if (best == null) {
      throw new BadInputException("no untiled stream fits a viewer's share of the link");
    }
    return best;
  }

  private double worst5Db() {
    return Objects.requireNonNull(figures.get(PictureMeasure.WORST5));
  }

  private static EncodedFilm film(Scenario scenario, Assets assets) {
    return assets.film(scenario, Objects.requireNonNull(scenario.shows().getFirst().video()));
  }

  private static double shareMbps(Scenario scenario) {
    return scenario.sites().getFirst().linkMbps() / scenario.peakViewers();
  }

  private static UntiledRival watch(Encoding encoding, List<Scenario> seeds, Assets assets) {
    return new UntiledRival(
        encoding,
        PictureComparison.mean(
            seeds.stream().map(seed -> watch(encoding.scores(), seed, assets)).toList()));
  }

  static Map<PictureMeasure, Double> watch(CellScores picture, Scenario scenario, Assets assets) {
    PictureTally tally = new PictureTally();
    scenario.viewers().parallelStream()
        .filter(viewer -> viewer.linkMbps() >= SLOW_LINK_MBPS)
        .forEach(
            viewer -> {
              PictureTally.Eyes eyes = tally.newViewer();
              Trace trace = assets.trace(viewer.trace());
              Headset.Worn headset = scenario.headset().wornBy(viewer);
              long watchedUs = scenario.leaveUs(viewer) - scenario.startAtUs(viewer);
              for (long frame = 0;
                  frame < watchedUs * FRAMES_PER_SECOND / Grid.SEGMENT_US;
                  frame++) {
                long atUs = viewer.startUs() + frame * Grid.SEGMENT_US / FRAMES_PER_SECOND;
                int second = (int) (atUs / Grid.SEGMENT_US);
                eyes.see(
                    trace.poseAt(atUs),
                    headset.lensAt(atUs),
                    tile -> picture.at(second, tile).mse(),
                    tile -> picture.at(second, tile).ssim());
              }
            });
    return tally.figures();
  }
}
