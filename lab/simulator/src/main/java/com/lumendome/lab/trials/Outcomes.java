package com.lumendome.lab.trials;

import static com.lumendome.node.ops.Table.cell;

import com.lumendome.check.Tally;
import com.lumendome.lab.report.SteeringTally;
import com.lumendome.node.ops.Table;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** How a batch of trials went. */
public final class Outcomes {
  private static final int MAX_FAILURES_SHOWN = 20;

  private final String policy;
  private final Map<String, Tally> judged = new LinkedHashMap<>();
  private final SortedMap<String, String> failures = new TreeMap<>();
  private final SortedMap<String, Set<FailureCause>> causes = new TreeMap<>();
  private int trials;
  private int wild;
  private long faults;
  private long moves;
  private long movesOnward;
  private long movesFar;

  /**
   * How one trial went.
   *
   * @param file where its schedule is kept, if it is
   * @param promises empty if the simulation itself broke down
   * @param objections empty if it passed
   * @param steering null if the simulation broke down
   */
  record Outcome(
      Trial trial,
      int draw,
      Path file,
      Map<String, Tally> promises,
      List<String> objections,
      SteeringTally.@Nullable Figures steering) {}

  Outcomes(String policy) {
    this.policy = policy;
  }

  /** For each trial that failed, what went wrong and the command that replays it. */
  public List<String> failures() {
    return List.copyOf(failures.values());
  }

  /** Each promise's counts, over the trials that were judged on it. */
  public Map<String, Tally> judged() {
    return judged;
  }

  public FailureCounts counts() {
    return new FailureCounts(trials, trials - wild, causes);
  }

  public String summary() {
    Table table = new Table("promise", "checked", "violations", "excused", "undecided");
    new TreeMap<>(judged)
        .forEach(
            (name, sum) ->
                table.row(
                    name,
                    cell("%,d", sum.checked()),
                    cell("%,d", sum.violations()),
                    cell("%,d", sum.excused()),
                    cell("%,d", sum.undecided())));
    StringBuilder text = new StringBuilder(table.text());
    failures.values().stream().limit(MAX_FAILURES_SHOWN).forEach(failure -> text.append(failure));
    text.append(cell("Steering made %,d moves: ", moves));
    text.append(cell("%,d from host to host, ", movesOnward));
    text.append(cell("and %,d to a neighbor's neighbor.\n", movesFar));
    text.append(cell("%,d schedules", trials)).append(cell(" (%,d of them wild)", wild));
    text.append(cell(" with %,d faults: ", faults));
    return text.append(failures.isEmpty() ? "all passed." : cell("%,d failed.", failures.size()))
        .toString();
  }

  /** Returns how many trials there now are. */
  int add(Outcome outcome) {
    Trial trial = outcome.trial();
    wild += trial.wild() ? 1 : 0;
    faults += trial.scenario().faults().size();
    if (outcome.steering() != null) {
      moves += outcome.steering().moves();
      movesOnward += outcome.steering().onward();
      movesFar += outcome.steering().far();
    }
    outcome
        .promises()
        .forEach(
            (name, tally) -> {
              if (trial.isJudgedOn(name)) {
                judged.merge(name, tally, Outcomes::sum);
              }
            });
    if (!outcome.objections().isEmpty()) {
      String play = trial.scenario().seed() + "/" + outcome.draw();
      causes.put(play, trial.causes(outcome.promises(), outcome.objections()));
      failures.put(
          play,
          "Failed: lumen simulate --schedules %s%s --out DIR\n  %s\n"
              .formatted(
                  outcome.file(),
                  policy.equals("lumen") ? "" : " --policy " + policy,
                  String.join("\n  ", outcome.objections())));
    }
    return ++trials;
  }

  private static Tally sum(Tally one, Tally other) {
    return new Tally(
        one.checked() + other.checked(),
        one.violations() + other.violations(),
        one.excused() + other.excused(),
        one.undecided() + other.undecided(),
        List.of(),
        List.of());
  }
}
