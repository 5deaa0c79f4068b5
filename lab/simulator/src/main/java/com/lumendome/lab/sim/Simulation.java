package com.lumendome.lab.sim;

import com.lumendome.check.Checker;
import com.lumendome.check.Verdict;
import com.lumendome.lab.report.Report;
import com.lumendome.lab.report.RunFacts;
import com.lumendome.lab.report.Scores;
import com.lumendome.lab.report.ViewerFigures;
import com.lumendome.lab.run.RunFolder;
import com.lumendome.lab.run.RunRecord;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.lab.sim.media.Assets;
import com.lumendome.lab.sim.media.PhantomShow;
import com.lumendome.lab.viewer.BidTape;
import com.lumendome.lab.viewer.FrameListener;
import com.lumendome.lab.viewer.SimulatedViewer;
import com.lumendome.lab.viewer.ViewerRecordWriter;
import com.lumendome.media.BadInputException;
import com.lumendome.traces.wire.Entry;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Plays a scenario in virtual time. The same scenario and settings give the same result. */
public final class Simulation {
  private static final String MODE = "simulate";
  private static final Path SHOWS = Path.of("shows");
  private static final long SECOND_US = 1_000_000;

  // Small lanes spread one site over many cores; few lanes keep a fleet's windows cheap.
  private static final int MIN_LANE_VIEWERS = 50;
  private static final int MAX_VIEWER_LANES = 2_000;

  private final Scenario scenario;
  private final SimulationSettings settings;
  private final Assets assets;
  private final Map<String, BidTape> tapes = new HashMap<>();
  private IntConsumer progress = _ -> {};
  private Function<Scenario.Viewer, FrameListener> frameListeners = _ -> FrameListener.NONE;

  /**
   * A report, and the verdict that is part of it.
   *
   * @param doubleGrants each viewer that had two sites' grants at once, by the simulator's own
   *     clock
   * @param timedGrants how many grants that covers
   */
  public record Checked(
      Report report, Verdict verdict, List<String> doubleGrants, long timedGrants) {}

  /** A report, and what each viewer saw. */
  public record Measured(Report report, List<ViewerFigures> viewers) {}

  /** One run, as the cheaters and the honest viewers had it. */
  public record Split(Report cheaters, Report honest) {}

  /** What a node gets from the others. Fetches count as messages of no bytes. */
  public record Received(long messages, long bytes) {}

  private record Played(RunFacts facts, Scores scores, List<GrantTimes> grantTimes) {}

  public Simulation(Scenario scenario, SimulationSettings settings, Assets assets) {
    if (Double.isFinite(settings.weather().cpuShare())) {
      scenario.refuseCores("a simulation with --cpu-share");
    }
    Footprint.require(scenario, Runtime.getRuntime().maxMemory());
    this.scenario = scenario;
    this.settings = settings;
    this.assets = assets;
  }

  /** Tells the listener each whole second of the scenario that has been played. */
  public Simulation reportingTo(IntConsumer seconds) {
    progress = seconds;
    return this;
  }

  /** Asks for a listener for each viewer, on the thread that runs the simulation. */
  public Simulation showingFramesTo(Function<Scenario.Viewer, FrameListener> listeners) {
    frameListeners = listeners;
    return this;
  }

  /** Keeps no record, so the report says nothing of the promises. */
  public Report measure() {
    return measureEachViewer().report();
  }

  public Measured measureEachViewer() {
    World world = new World(scenario, settings, assets, null);
    Played played = play(world, invite(world, Collections.nCopies(lanes(), null)));
    return new Measured(
        Report.of(played.facts(), played.scores(), null), played.scores().viewers());
  }

  /** Writes what each viewer sends, for a real crowd to replay. */
  public void tapeBids(Path file) throws IOException {
    for (Scenario.Viewer viewer : scenario.viewers()) {
      if (tapes.put(viewer.id(), new BidTape()) != null) {
        throw new BadInputException(
            "the bids of two players of " + viewer.id() + " cannot be replayed");
      }
    }
    measure();
    BidTape.write(tapes, file);
  }

  /** {@code prepare} is given the world before anything has started. */
  Report measure(Consumer<World> prepare) {
    World world = new World(scenario, settings, assets, null);
    prepare.accept(world);
    Played played = play(world, invite(world, Collections.nCopies(lanes(), null)));
    return Report.of(played.facts(), played.scores(), null);
  }

  /** How many messages and requests each node gets from the others. */
  public Map<String, Received> countMessages() {
    World world = new World(scenario, settings, assets, null);
    play(world, invite(world, Collections.nCopies(lanes(), null)));
    return scenario.nodes().stream()
        .collect(Collectors.toMap(id -> id, id -> world.host(id).received()));
  }

  /** Has every {@code nth} viewer cheat, and scores them apart from the rest. */
  public Split measure(Cheat cheat, int nth) {
    World world = new World(scenario, settings, assets, null);
    Audience cheaters = new Audience(world, world.engine().newLane(), null);
    Audience honest = new Audience(world, world.engine().newLane(), null);
    List<Scenario.Viewer> viewers = scenario.viewers();
    for (int i = 0; i < viewers.size(); i++) {
      boolean cheats = i % nth == 0;
      (cheats ? cheaters : honest)
          .invite(viewers.get(i), viewers.get(i).id(), cheats ? cheat : Cheat.NONE);
    }
    Played played = play(world, List.of(honest));
    return new Split(
        Report.of(played.facts(), cheaters.finish(), null),
        Report.of(played.facts(), played.scores(), null));
  }

  /** Writes only the report into a folder, in place of any earlier run. */
  public Report measure(Path runFolder) throws IOException {
    try (FileChannel _ = new RunFolder(runFolder).claim()) {
      Report report = measure();
      report.write(runFolder);
      return report;
    }
  }

  /** Writes the record and the report into a folder, in place of any earlier run. */
  public Checked check(Path runFolder) throws IOException {
    try (FileChannel _ = new RunFolder(runFolder).claim()) {
      Played played = playOnRecord(runFolder);
      Verdict verdict = Checker.check(List.of(runFolder));
      Report report = Report.of(played.facts(), played.scores(), verdict);
      report.write(runFolder);
      return new Checked(
          report,
          verdict,
          GrantTimes.overlaps(played.grantTimes()),
          played.grantTimes().stream().mapToLong(GrantTimes::grants).sum());
    }
  }

  private Played playOnRecord(Path runFolder) throws IOException {
    World world = new World(scenario, settings, assets, runFolder);
    List<@Nullable ViewerRecordWriter> records = new ArrayList<>();
    while (records.size() < lanes()) {
      records.add(new ViewerRecordWriter(runFolder, "lane" + records.size(), MODE, 0));
    }
    Played played = play(world, invite(world, records));
    int players = scenario.viewers().size();
    new RunRecord.Run(MODE, scenario, settings.linkScale(), SHOWS, players, 0, world.met())
        .write(runFolder);
    PhantomShow.write(world.published().values(), runFolder.resolve(SHOWS));
    for (Map.Entry<String, StoreProgram> store : world.stores().entrySet()) {
      try (RunRecord.Store out = new RunRecord.Store(runFolder, store.getKey())) {
        for (Entry.Chunk chunk : store.getValue().syncedChunks()) {
          out.chunk(chunk.show(), chunk.viewer(), chunk.bytes());
        }
        out.end();
      }
    }
    return played;
  }

  private Played play(World world, List<Audience> audiences) {
    world.warmUp();
    for (int second = 1; second * SECOND_US <= scenario.durationUs(); second++) {
      world.engine().runUntil(second * SECOND_US);
      progress.accept(second);
    }
    // The last viewer goes at its first frame after it has stopped waiting.
    world.engine().runUntil(scenario.durationUs() + SimulatedViewer.SAVING_US + SECOND_US / 10);
    Scores scores = new Scores();
    audiences.forEach(audience -> scores.add(audience.finish()));
    Map<String, RunFacts.Site> sites = new HashMap<>();
    world.edges().forEach((id, edge) -> sites.put(id, edge.finish()));
    String policy = settings.policy().name();
    return new Played(
        new RunFacts(
            scenario,
            MODE,
            policy,
            "simulated",
            settings.linkScale(),
            1,
            world.met(),
            sites,
            world.originLoad()),
        scores,
        world.edges().values().stream().flatMap(edge -> edge.grantTimes().stream()).toList());
  }

  private int lanes() {
    return Math.min(MAX_VIEWER_LANES, Math.ceilDiv(scenario.viewers().size(), MIN_LANE_VIEWERS));
  }

  /** Spreads the viewers over lanes, one for each record file, keeping those of a site together. */
  private List<Audience> invite(World world, List<@Nullable ViewerRecordWriter> records) {
    List<Audience> audiences = new ArrayList<>();
    records.forEach(record -> audiences.add(new Audience(world, world.engine().newLane(), record)));
    List<Scenario.Viewer> viewers =
        scenario.viewers().stream().sorted(Comparator.comparing(Scenario.Viewer::site)).toList();
    Map<String, Integer> players = new HashMap<>();
    for (int i = 0; i < viewers.size(); i++) {
      String id = viewers.get(i).id();
      int player = players.merge(id, 1, Integer::sum);
      Audience audience = audiences.get((int) ((long) i * audiences.size() / viewers.size()));
      FrameListener frames = frameListeners.apply(viewers.get(i));
      audience.invite(
          viewers.get(i),
          player == 1 ? id : id + "-player" + player,
          Cheat.NONE,
          viewer -> {
            viewer.showFramesTo(frames);
            Optional.ofNullable(tapes.get(id)).ifPresent(viewer::record);
          });
    }
    return audiences;
  }
}
