package com.lumendome.lab.scenario;

import com.lumendome.config.Member;
import com.lumendome.config.SiteMachines;
import com.lumendome.config.SitePlace;
import com.lumendome.lab.scenario.Scenario.Site;
import com.lumendome.lab.scenario.Scenario.Viewer;
import com.lumendome.media.BadInputException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Turns sites as a file states them into the machines that are played, and deals viewers out. */
public final class MachineSpread {
  private final Map<String, SiteMachines> bySite = new HashMap<>();
  private final List<Site> machines = new ArrayList<>();

  /** Takes one entry for each site, with other sites as its neighbors. */
  public MachineSpread(List<Site> sites) {
    sites.forEach(site -> bySite.put(site.id(), site.machines()));
    for (Site site : sites) {
      Map<String, Long> detoursUs = new TreeMap<>();
      site.detoursUs().forEach((to, us) -> of(to).ids().forEach(id -> detoursUs.put(id, us)));
      for (String id : site.machines().ids()) {
        if (!id.equals(site.id()) && bySite.containsKey(id)) {
          throw new BadInputException("the site " + id + " has the id of an edge of " + site.id());
        }
        List<String> near =
            site.machines().neighborsOf(id, site.neighbors().stream().map(this::of));
        machines.add(site.asMachine(id, near, detoursUs));
      }
    }
  }

  /** The place of a site that has so many machines: {@code s1-1}, {@code s1-2} and so on. */
  public static SitePlace withEdges(SitePlace place, String site, int edges) {
    return edges == 1
        ? place
        : place.on(
            new SiteMachines(
                site,
                IntStream.rangeClosed(1, edges)
                    .mapToObj(n -> Member.checkId(site + "-" + n))
                    .toList()));
  }

  /** The way back: one entry for each site. */
  public static List<Site> wholeSites(Scenario scenario) {
    List<Site> sites = new ArrayList<>();
    for (Site edge : scenario.sites()) {
      if (edge.id().equals(edge.machines().ids().getFirst())) {
        Map<String, Long> detoursUs = new TreeMap<>();
        edge.detoursUs()
            .forEach((to, us) -> detoursUs.put(scenario.site(to).machines().site(), us));
        List<String> near =
            edge.neighbors().stream()
                .filter(id -> !edge.machines().ids().contains(id))
                .map(id -> scenario.site(id).machines().site())
                .distinct()
                .toList();
        sites.add(edge.asMachine(edge.machines().site(), near, detoursUs));
      }
    }
    return sites;
  }

  public List<Site> machines() {
    return machines;
  }

  /** Its home is drawn by its name, so machines get unequal crowds, as they do from a sale. */
  public Viewer atMachine(Viewer viewer) {
    List<String> ids = of(viewer.site()).ids();
    return new Viewer(
        viewer.id(),
        ids.get(new SplittableRandom(viewer.id().hashCode()).nextInt(ids.size())),
        viewer.show(),
        viewer.joinUs(),
        viewer.startUs(),
        viewer.watchUs(),
        viewer.linkMbps(),
        viewer.rttUs(),
        viewer.trace(),
        viewer.conditions());
  }

  private SiteMachines of(String site) {
    return Objects.requireNonNull(bySite.get(site), site);
  }
}
