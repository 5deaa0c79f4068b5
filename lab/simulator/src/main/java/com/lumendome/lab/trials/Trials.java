package com.lumendome.lab.trials;

import com.lumendome.host.files.Folders;
import com.lumendome.lab.policy.Policy;
import com.lumendome.lab.sim.Simulation;
import com.lumendome.lab.sim.media.Assets;
import com.lumendome.lab.trials.Outcomes.Outcome;
import com.lumendome.media.BadInputException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Plays trials, each on one core, and keeps the record of those that fail. */
public final class Trials {

  private static final int MAX_PLAYS = 1_000_000;

  /** A batch that is stopped early has still saved most of its counts. */
  private static final int SAVE_EVERY = 50;

  private final Assets assets = new Assets();
  private final Policy policy;
  private final Path folder;

  /** Takes the folder under which each play has its own, {@code seed-N} or {@code seed-N-D}. */
  public Trials(Policy policy, Path folder) {
    this.policy = policy;
    this.folder = folder;
  }

  /** Plays consecutive seeds once each. */
  public Outcomes run(long firstSeed, int count, IntConsumer progress) {
    return run(count, i -> Trial.of(firstSeed + i), 1, progress);
  }

  /**
   * Plays each trial with so many draws of chance, in order and on every core. A single play's
   * record is kept even if it passes.
   */
  public Outcomes run(int count, IntFunction<Trial> trials, int draws, IntConsumer progress) {
    long plays = (long) count * draws;
    if (count < 1 || draws < 1 || plays > MAX_PLAYS) {
      throw new BadInputException("schedules times draws is 1 to 1,000,000, not " + plays);
    }
    Outcomes outcomes = new Outcomes(policy.name());
    AtomicInteger next = new AtomicInteger();
    IntStream.range(0, Runtime.getRuntime().availableProcessors())
        .parallel()
        .forEach(
            _ -> {
              for (int i = next.getAndIncrement(); i < plays; i = next.getAndIncrement()) {
                Outcome outcome = play(trials.apply(i / draws), i % draws, plays == 1);
                synchronized (outcomes) {
                  int done = outcomes.add(outcome);
                  if (done % SAVE_EVERY == 0 || done == plays) {
                    save(outcomes.counts());
                  }
                  progress.accept(done);
                }
              }
            });
    return outcomes;
  }

  private void save(FailureCounts counts) {
    try {
      counts.write(folder);
    } catch (IOException e) {
      throw new UncheckedIOException(folder + ": " + e.getMessage(), e);
    }
  }

  private Outcome play(Trial trial, int draw, boolean keep) {
    Path own = folder.resolve("seed-" + trial.scenario().seed() + (draw == 0 ? "" : "-" + draw));
    try {
      Outcome outcome = judge(trial, draw, own);
      if (keep || !outcome.objections().isEmpty()) {
        TrialFile.write(trial.drawn(draw), outcome.file());
      } else {
        Folders.delete(own);
      }
      return outcome;
    } catch (IOException e) {
      throw new UncheckedIOException(own + ": " + e.getMessage(), e);
    }
  }

  private Outcome judge(Trial trial, int draw, Path own) throws IOException {
    Path file = own.resolve("schedule.json");
    try {
      Simulation.Checked result = trial.drawn(draw).simulation(policy, assets).check(own);
      return new Outcome(
          trial,
          draw,
          file,
          result.verdict().promises(),
          trial.objections(result),
          result.report().steering());
    } catch (UncheckedIOException | BadInputException e) {
      throw e;
    } catch (RuntimeException e) {
      // A state machine that throws has failed this trial, and the others must still be run.
      String where = e.getStackTrace().length == 0 ? "" : " at " + e.getStackTrace()[0];
      return new Outcome(trial, draw, file, Map.of(), List.of(e + where), null);
    }
  }
}
