package com.lumendome.lab.compare;

import com.lumendome.lab.policy.Policy;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.lab.sim.Footprint;
import com.lumendome.lab.sim.Simulation;
import com.lumendome.lab.sim.Simulation.Measured;
import com.lumendome.lab.sim.SimulationSettings;
import com.lumendome.lab.viewer.SimulatedViewer;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Grid;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Simulates a scenario's seeds under each policy on several links, as many at a time as cores and
 * heap allow.
 */
public final class Sweep {
  /**
   * The link scales to play. A scale of 1 always is.
   *
   * @param untilMatched whether a policy that matches the first on one link is spared the wider
   *     ones, which cost the most and cannot change the tables
   */
  public record Links(List<Double> scales, boolean untilMatched) {
    public static final Links USUAL = new Links(List.of(1.5, 2., 3.), true);

    /** Tiles should need less than an untiled stream does. */
    public static final Links AGAINST_UNTILED = new Links(List.of(0.4, 0.6, 1.5, 2., 3.), true);

    public static Links exactly(List<Double> scales) {
      return new Links(scales, false);
    }
  }

  /** One policy on one link, with a result to come for each seed. */
  private record Cell(SimulationSettings settings, List<CompletableFuture<Result>> runs) {
    boolean played() {
      return runs.stream().allMatch(run -> run.isDone() && !run.isCompletedExceptionally());
    }

    Stream<Result> results() {
      return runs.stream().map(CompletableFuture::join);
    }
  }

  private record Result(Measured measured, PictureComparison.Run picture) {}

  private record Run(Cell cell, int seed) {}

  private final List<Scenario> seeds;
  private final boolean untilMatched;
  private final int threads;
  private final int atOnce;
  private final Pictures pictures;
  private final AtomicLong playedS = new AtomicLong();

  /** Policy by policy, each from its narrowest link. */
  private final List<Cell> cells = new ArrayList<>();

  /** Those that no thread has taken, from the narrowest link. */
  private final List<Run> waiting = new ArrayList<>();

  /** Takes the same scenario with one seed or more. */
  public Sweep(
      List<Scenario> seeds, List<Policy> policies, Links links, int threads, Pictures pictures) {
    this.pictures = pictures;
    this.seeds = seeds;
    untilMatched = links.untilMatched();
    SortedSet<Double> scales = new TreeSet<>(links.scales());
    scales.add(1.0);
    this.threads = Math.clamp(threads, 1, Short.MAX_VALUE);
    int fitting = Footprint.atOnce(seeds.getFirst(), Runtime.getRuntime().maxMemory());
    atOnce =
        Math.clamp(threads, 1, Math.min(fitting, policies.size() * scales.size() * seeds.size()));
    for (Policy policy : policies) {
      for (double scale : scales) {
        cells.add(
            new Cell(
                new SimulationSettings(policy, scale, threads),
                Stream.generate(CompletableFuture<Result>::new).limit(seeds.size()).toList()));
      }
    }
    for (Cell cell : cells) {
      IntStream.range(0, seeds.size()).forEach(seed -> waiting.add(new Run(cell, seed)));
    }
    waiting.sort(Comparator.comparingDouble(run -> run.cell().settings().linkScale()));
  }

  /** How many seconds there are to play or to skip. */
  public long seconds() {
    return secondsEach() * cells.size() * seeds.size();
  }

  /** Tells {@code progress}, from any thread, how many of the {@link #seconds} are done. */
  public Comparison run(LongConsumer progress) {
    // Once no run is left to start, a free thread takes lanes of those that are still playing.
    try (ForkJoinPool pool = new ForkJoinPool(threads)) {
      Stream.generate(() -> CompletableFuture.runAsync(() -> playOn(progress), pool))
          .limit(atOnce)
          .toList()
          .forEach(CompletableFuture::join);
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
    // With many threads a cell may finish before it is known to be needless. It is left out too.
    return comparison(cells.stream().filter(this::needed));
  }

  private Comparison comparison(Stream<Cell> played) {
    List<Result> results = played.flatMap(Cell::results).toList();
    return new Comparison(
        results.stream().map(Result::measured).toList(),
        new PictureComparison(results.stream().map(Result::picture).toList(), pictures.untiled()));
  }

  private void playOn(LongConsumer progress) {
    try {
      for (Run run = takeNext(); run != null; run = takeNext()) {
        play(run.cell(), run.seed(), progress);
      }
    } finally {
      dropWaiting();
    }
  }

  /** A run goes last while a narrower link of its policy may yet make it needless. */
  private synchronized @Nullable Run takeNext() {
    Run next = null;
    long fewest = Long.MAX_VALUE;
    for (Run run : waiting) {
      if (fewest > 0 && doubts(run.cell()) < fewest) {
        fewest = doubts(run.cell());
        next = run;
      }
    }
    waiting.remove(next);
    return next;
  }

  private long doubts(Cell cell) {
    return needed(cell) ? narrowerThan(cell).filter(other -> !other.played()).count() : 0;
  }

  /** There are some only after a failure. */
  private synchronized void dropWaiting() {
    waiting.clear();
  }

  private void play(Cell cell, int seed, LongConsumer progress) {
    AtomicLong leftS = new AtomicLong(secondsEach());
    Scenario scenario = seeds.get(seed);
    SimulationSettings settings = cell.settings();
    PictureTally tally = new PictureTally();
    Simulation simulation =
        new Simulation(scenario, settings, pictures.assets())
            .showingFramesTo(viewer -> pictures.listener(scenario, viewer, tally))
            .reportingTo(
                _ -> {
                  leftS.decrementAndGet();
                  progress.accept(playedS.incrementAndGet());
                  requireNeeded(cell);
                });
    try {
      requireNeeded(cell);
      Measured measured = simulation.measureEachViewer();
      PictureComparison.Run picture =
          new PictureComparison.Run(
              settings.policy().name(), settings.linkScale(), scenario.seed(), tally.figures());
      cell.runs().get(seed).complete(new Result(measured, picture));
    } catch (CancellationException needless) {
      progress.accept(playedS.addAndGet(leftS.get()));
    }
  }

  private void requireNeeded(Cell cell) {
    if (!needed(cell)) {
      throw new CancellationException();
    }
  }

  /** False once the policy is known to match the first on a narrower link, in every measure. */
  private boolean needed(Cell cell) {
    Cell target =
        cells.stream().filter(it -> it.settings().linkScale() == 1).findFirst().orElseThrow();
    if (!untilMatched || cell.settings().linkScale() <= 1 || !target.played()) {
      return true;
    }
    Stream<Cell> known = Stream.concat(Stream.of(target), narrowerThan(cell).filter(Cell::played));
    return !comparison(known.distinct()).matches(cell.settings().policy().name());
  }

  private Stream<Cell> narrowerThan(Cell cell) {
    return cells.stream()
        .filter(other -> other.settings().policy().name().equals(cell.settings().policy().name()))
        .filter(other -> other.settings().linkScale() < cell.settings().linkScale());
  }

  private long secondsEach() {
    return seeds.getFirst().durationUs() / 1_000_000;
  }

  static void requireSomebodyToScore(List<Scenario> seeds) {
    if (!seeds.stream().allMatch(Sweep::scoresSomebody)) {
      throw new BadInputException(
          "there is nothing to compare: no viewer with a link of 10 Mbps or more stays to watch");
    }
  }

  private static boolean scoresSomebody(Scenario scenario) {
    long leastUs = Scenario.STARTUP_US + Grid.SEGMENT_US;
    return scenario.viewers().stream()
        .filter(viewer -> viewer.linkMbps() >= SimulatedViewer.SLOW_LINK_MBPS)
        .anyMatch(viewer -> scenario.leaveUs(viewer) - viewer.joinUs() >= leastUs);
  }
}
