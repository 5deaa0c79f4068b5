package com.lumendome.lab.sim;

import com.lumendome.lab.scenario.Scenario;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** When each viewer has the ticket that it orders as it joins. Faults of origins are left out. */
final class SalesQueues {
  private final Map<Scenario.Viewer, Long> soldAtUs = new HashMap<>();

  /** Orders go to the origins in turn, and each origin sells to one viewer after another. */
  SalesQueues(Scenario scenario) {
    Scenario.Backend backend = scenario.backend();
    if (backend.ticketUs().isEmpty()) {
      return;
    }
    long[] freeAtUs = new long[backend.origins().size()];
    Arrays.fill(freeAtUs, Long.MIN_VALUE);
    List<Scenario.Viewer> viewers =
        scenario.viewers().stream()
            .sorted(Comparator.comparingLong(Scenario.Viewer::joinUs))
            .toList();
    // One round trip to the storefront, one on to the origin, and one for its read of the log.
    long backendUs = 2 * backend.originLink().rttUs();
    for (int i = 0; i < viewers.size(); i++) {
      Scenario.Viewer viewer = viewers.get(i);
      int origin = i % freeAtUs.length;
      freeAtUs[origin] =
          Math.max(freeAtUs[origin], viewer.joinUs()) + backend.ticketUs().orElseThrow();
      soldAtUs.put(
          viewer, freeAtUs[origin] + scenario.roundTripUs(viewer, viewer.site()) + backendUs);
    }
  }

  long readyUs(Scenario.Viewer viewer) {
    return soldAtUs.getOrDefault(viewer, viewer.joinUs());
  }
}
