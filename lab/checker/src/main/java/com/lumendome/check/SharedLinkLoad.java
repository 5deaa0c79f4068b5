package com.lumendome.check;

import static com.lumendome.check.Promise.LINK_CAPACITY;

import com.lumendome.check.record.Run;
import com.lumendome.check.record.RunClock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * Adds up what the machines of one site have promised, each on a clock of its own. A change of one
 * machine's rate has an earliest and a latest time on the run clock, and in between it may have
 * either rate. So each moment has a least and a greatest sum.
 */
final class SharedLinkLoad {
  /** From this time on a rate is possible, or else the oldest possible one has surely ended. */
  private record Change(long runUs, ArrayDeque<Double> possible, boolean begins, double mbps) {}

  private final List<Change> changes = new ArrayList<>();
  private final List<ArrayDeque<Double>> incarnations = new ArrayList<>();

  void add(LinkLoad load, RunClock clock) {
    ArrayDeque<Double> possible = new ArrayDeque<>(List.of(0.0));
    incarnations.add(possible);
    long earliestUs = Long.MIN_VALUE;
    for (Map.Entry<Long, Double> rate : load.ratesMbps().entrySet()) {
      earliestUs = Math.max(earliestUs, clock.earliestUs(rate.getKey()));
      changes.add(new Change(earliestUs, possible, true, rate.getValue()));
      changes.add(
          new Change(Math.max(earliestUs, clock.latestUs(rate.getKey())), possible, false, 0));
    }
  }

  /** Judges each stretch of time in which both sums are constant. */
  void judge(Run.Machines site, double byteScale, Findings findings) {
    double capacityMbps = LinkLoad.capacityMbps(site.edges().getFirst(), byteScale);
    changes.sort(Comparator.comparingLong(Change::runUs));
    for (int i = 0; i < changes.size(); i++) {
      Change change = changes.get(i);
      if (change.begins) {
        change.possible.add(change.mbps);
      } else {
        change.possible.remove();
      }
      if (i + 1 < changes.size() && changes.get(i + 1).runUs > change.runUs) {
        judge(site.site(), change.runUs, capacityMbps, findings);
      }
    }
  }

  private void judge(String site, long runUs, double capacityMbps, Findings findings) {
    double most = incarnations.stream().mapToDouble(Collections::max).sum();
    if (!LinkLoad.exceeds(most, capacityMbps)) {
      findings.kept(LINK_CAPACITY, LinkLoad.isInUse(most, capacityMbps) ? 1 : 0);
      return;
    }
    double least = incarnations.stream().mapToDouble(Collections::min).sum();
    String example =
        String.format(
            Locale.ROOT,
            "the machines of %s had promised %.3f to %.3f Mbps at %d, on a link that carries %.3f",
            site,
            least,
            most,
            runUs,
            capacityMbps);
    if (LinkLoad.exceeds(least, capacityMbps)) {
      findings.broken(LINK_CAPACITY, example);
    } else {
      findings.undecided(LINK_CAPACITY, example);
    }
  }
}
