package com.lumendome.lab.sim;

import static com.lumendome.lab.sim.Story.us;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.lumendome.lab.policy.LumenPolicy;
import com.lumendome.lab.scenario.Fault;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.lab.sim.media.Assets;
import com.lumendome.lab.sim.network.Lane;
import com.lumendome.lab.viewer.SimulatedViewer;
import com.lumendome.lab.viewer.ViewerRecordWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A crowd's viewers put off the frames in which they will not bid, and nobody may notice. */
class LullTest {
  private static final int SECONDS = 24;

  static List<Fault> faults() {
    return List.of(
        new Fault.Crash(us(12), "A"),
        new Fault.Drain(us(12), "A"),
        new Fault.Pause(us(12), "A", us(1)),
        new Fault.Isolate(us(12), "A", us(8), Fault.From.VIEWERS, Fault.Direction.IN),
        new Fault.Isolate(us(12), "A", us(8), Fault.From.CLUSTER, Fault.Direction.BOTH));
  }

  @ParameterizedTest
  @MethodSource("faults")
  void aViewerThatWakesHalfAsOftenBidsAndMovesAtTheSameTimes(Fault fault, @TempDir Path folder)
      throws IOException {
    Scenario scenario = new Story(SECONDS).viewer("v", "A", 0).history(10).then(fault).scenario();
    int eagerWakes = play(scenario, folder.resolve("eager"), _ -> {});
    int lulledWakes = play(scenario, folder.resolve("lulled"), SimulatedViewer::takeLulls);

    for (String word : List.of("bid", "dial", "close", "play")) {
      assertThat(timesS(folder.resolve("lulled"), word))
          .as(word)
          .containsExactly(timesS(folder.resolve("eager"), word), within(0.001));
    }
    assertThat(lulledWakes).isLessThan(eagerWakes / 2);
  }

  private static double[] timesS(Path folder, String word) throws IOException {
    return Story.lines(folder, "v", word).stream().mapToDouble(Story.Line::atS).toArray();
  }

  private static int play(Scenario scenario, Path folder, Consumer<SimulatedViewer> prepare)
      throws IOException {
    World world =
        new World(scenario, new SimulationSettings(new LumenPolicy(), 1, 1), new Assets(), null);
    Lane lane = world.engine().newLane();
    Audience audience = new Audience(world, lane, new ViewerRecordWriter(folder, "all", "true", 0));
    List<SimulatedViewer> viewers = new ArrayList<>();
    audience.invite(scenario.viewers().getFirst(), "v", Cheat.NONE, prepare.andThen(viewers::add));
    LongAdder wakes = new LongAdder();
    for (long atUs = 0; atUs < us(SECONDS); atUs += 1_000) {
      long nextUs = atUs + 1_000;
      lane.at(atUs, () -> wakes.add(viewers.stream().filter(it -> it.wakeAtUs() < nextUs).count()));
    }
    world.warmUp();
    world.engine().runUntil(us(SECONDS + 2));
    audience.finish();
    return wakes.intValue();
  }
}
