package com.lumendome.lab.report;

import static java.util.stream.Collectors.groupingBy;

import com.lumendome.lab.scenario.Fault;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How quickly the viewers that a fault drove from their site were served by another.
 *
 * @param neverGrantable moved viewers that left, or moved on, before the new site could grant
 * @param needless reconnections, and moves away from a site, that no fault of that site explains
 * @param dials attempts to play at a site or to get base layer from it, the first ones included
 */
public record FailoverTimes(
    int moved,
    @Nullable Percentiles resumeMs,
    @Nullable Percentiles grantMs,
    int neverGrantable,
    int needless,
    long dials) {

  /** A viewer that dials this long after a pause or a partition has ended was not driven by it. */
  private static final long AFTERMATH_US = 3_000_000;

  private static final long LONGEST_DRAIN_US = 30_000_000;

  static FailoverTimes of(Scores scores, List<Fault> faults) {
    Map<String, List<Fault>> bySite = faults.stream().collect(groupingBy(Fault::target));
    Distribution resumeUs = new Distribution();
    Distribution grantUs = new Distribution();
    for (Move move : scores.moves()) {
      bySite.getOrDefault(move.from(), List.of()).stream()
          .filter(fault -> caused(fault, move))
          .findFirst()
          .ifPresent(
              fault -> {
                resumeUs.recordUs(move.resumedUs() - fault.atUs());
                if (move.grantableUs() != null) {
                  grantUs.recordUs(move.grantableUs() - fault.atUs());
                }
              });
    }
    int moved = (int) resumeUs.count();
    long needless =
        scores.flights().stream()
            .filter(
                move ->
                    bySite.getOrDefault(move.from(), List.of()).stream()
                        .noneMatch(fault -> explains(fault, move)))
            .count();
    return new FailoverTimes(
        moved,
        resumeUs.inMs(),
        grantUs.inMs(),
        moved - (int) grantUs.count(),
        (int) needless,
        scores.dials());
  }

  /** Unlike a cause, this may have begun before the viewer came, or during its dial. */
  private static boolean explains(Fault fault, Move move) {
    long sinceFaultUs = move.dialedUs() - fault.atUs();
    // A graceful restart is dated when the process ends, which is after its drain.
    boolean drains = fault instanceof Fault.Restart restart && restart.graceful();
    return fault.atUs() <= move.resumedUs() + (drains ? LONGEST_DRAIN_US : 0)
        && switch (fault) {
          case Fault.Pause pause -> sinceFaultUs <= pause.forUs() + AFTERMATH_US;
          case Fault.Isolate cut -> sinceFaultUs <= cut.forUs() + AFTERMATH_US;
          case Fault.SlowDisk slow -> sinceFaultUs <= slow.forUs() + AFTERMATH_US;
          case Fault.NoisyHost _ -> false;
          case Fault.Drain _ -> true;
          default -> fault.atUs() >= move.sinceUs() - AFTERMATH_US;
        };
  }

  private static boolean caused(Fault fault, Move move) {
    if (fault.atUs() < move.sinceUs() || fault.atUs() > move.dialedUs()) {
      return false;
    }
    long sinceFaultUs = move.dialedUs() - fault.atUs();
    return switch (fault) {
      case Fault.Pause pause -> sinceFaultUs <= pause.forUs() + AFTERMATH_US;
      case Fault.Isolate cut -> sinceFaultUs <= cut.forUs() + AFTERMATH_US;
      case Fault.Drain _, Fault.SlowDisk _, Fault.NoisyHost _ -> false;
      case Fault.Restart restart -> !restart.graceful();
      case Fault.Crash _, Fault.Wipe _, Fault.Rollback _ -> true;
    };
  }
}
