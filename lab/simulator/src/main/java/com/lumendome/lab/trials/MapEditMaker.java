package com.lumendome.lab.trials;

import com.lumendome.config.SiteMachines;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.lab.sim.MapEdit;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Draws edits of the map, from a stream of its own so that a seed keeps its faults. */
final class MapEditMaker {
  /** Lower seeds have no edits. */
  static final long FIRST_SEED = 2_000_000_000L;

  /** A node looks for an edit once a second. */
  private static final long MOST_LAG_US = 1_500_000;

  private MapEditMaker() {}

  /**
   * Sites get other ids. In a wild trial they also get other links and capacities, and gain and
   * lose machines that do not run.
   */
  static List<MapEdit> draw(long seed, Scenario scenario, boolean wild) {
    SplittableRandom random = new SplittableRandom(seed ^ "edits".hashCode());
    List<MapEdit> edits = new ArrayList<>();
    for (Scenario.Site site : scenario.sites()) {
      if (seed >= FIRST_SEED && site.id().equals(site.machines().ids().getFirst())) {
        for (long atUs = random.nextLong(scenario.durationUs() / 2);
            atUs < scenario.durationUs();
            atUs += random.nextLong(MOST_LAG_US, scenario.durationUs() / 2)) {
          edits.addAll(edit(site, atUs, wild, random));
        }
      }
    }
    return edits;
  }

  private static List<MapEdit> edit(
      Scenario.Site site, long atUs, boolean wild, SplittableRandom random) {
    String id = site.machines().site();
    List<String> ids = new ArrayList<>(site.machines().ids());
    for (int absent = wild ? random.nextInt(3) : 0; absent > 0; absent--) {
      ids.add(id + "-absent" + absent);
    }
    SiteMachines machines = new SiteMachines(random.nextBoolean() ? id : id + "-renamed", ids);
    double linkShare = wild && random.nextBoolean() ? random.nextDouble(0.25, 1) : 1;
    int capacity = wild ? random.nextInt(1, 4 * site.capacity()) : site.capacity();
    return site.machines().ids().stream()
        .map(
            it ->
                new MapEdit(it, atUs + random.nextLong(MOST_LAG_US), machines, linkShare, capacity))
        .toList();
  }
}
