package com.lumendome.lab.run;

import com.lumendome.config.Address;
import com.lumendome.lab.crowd.CrowdRehearsal;
import com.lumendome.lab.run.net.NodeLocation;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.media.BadInputException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Places a whole run on separate machines. The site with the largest audience goes first, each to
 * the machine with the fewest viewers so far, and its crowd goes with it. Routed viewers may play
 * anywhere, so they are dealt evenly instead.
 *
 * @param sites the machines for the sites, best first
 * @param backendHosts origins, registrars, trace stores and the bucket's servers are dealt to these
 *     in turn
 * @param crowdHosts if any are given, the crowds go to these instead
 */
public record FleetPlacement(Placement sites, List<String> backendHosts, List<String> crowdHosts) {
  /** Takes a port on the leading machine as a node would. No node's id has a space. */
  private static final String MEETING_POINT = "meeting point";

  record Layout(Machines machines, Map<String, NodeLocation> places) {}

  Layout of(Scenario scenario) {
    if (scenario.backend().bucketCache()) {
      throw new BadInputException("only 'lumen run' starts a 'bucket_cache'");
    }
    Map<String, Long> audiences =
        scenario.viewers().stream()
            .collect(Collectors.groupingBy(Scenario.Viewer::site, Collectors.counting()));
    List<String> largestFirst =
        scenario.sites().stream()
            .map(Scenario.Site::id)
            .sorted(Comparator.comparingLong(site -> -audiences.getOrDefault(site, 0L)))
            .toList();
    Map<String, String> hostOf = spread(largestFirst, audiences, sites.hosts(), sites.pinned());
    Map<String, List<String>> crowds = new LinkedHashMap<>();
    if (scenario.backend().routed()) {
      (crowdHosts.isEmpty() ? sites.hosts() : crowdHosts)
          .forEach(host -> crowds.put(host, List.of()));
    } else {
      Map<String, String> crowdHostOf =
          crowdHosts.isEmpty() ? hostOf : spread(largestFirst, audiences, crowdHosts, Map.of());
      for (String site : largestFirst.stream().filter(audiences::containsKey).toList()) {
        crowds.computeIfAbsent(crowdHostOf.get(site), _ -> new ArrayList<>()).add(site);
      }
    }

    List<String> nodes =
        new ArrayList<>(CrowdRehearsal.withSitesFor(scenario, crowds.values()).nodesAndBuckets());
    crowds.forEach((host, homes) -> hostOf.put(CrowdRehearsal.siteFor(homes), host));
    hostOf.keySet().retainAll(nodes);
    hostOf.putAll(sites.pinned());
    nodes.add(MEETING_POINT);
    hostOf.put(MEETING_POINT, backendHosts.getFirst());
    Map<String, NodeLocation> places =
        new Placement(backendHosts, hostOf, sites.firstPort()).places(nodes);
    List<String> hosts =
        Stream.concat(
                nodes.stream().map(node -> address(places, node).host()), crowds.keySet().stream())
            .distinct()
            .toList();
    Address meetingPoint = address(places, MEETING_POINT);
    return new Layout(
        new Machines(hosts, crowds, meetingPoint, UUID.randomUUID().toString()), places);
  }

  private static Address address(Map<String, NodeLocation> places, String node) {
    return Objects.requireNonNull(places.get(node)).cluster();
  }

  /** An empty site counts as one viewer, so that such sites are spread too. */
  private static Map<String, String> spread(
      List<String> sites,
      Map<String, Long> audiences,
      List<String> hosts,
      Map<String, String> pins) {
    Map<String, Long> viewers = new HashMap<>();
    Map<String, String> hostOf = new HashMap<>();
    for (String site :
        sites.stream().sorted(Comparator.comparing(id -> !pins.containsKey(id))).toList()) {
      String emptiest =
          Collections.min(hosts, Comparator.comparingLong(host -> viewers.getOrDefault(host, 0L)));
      String host = pins.getOrDefault(site, emptiest);
      viewers.merge(host, audiences.getOrDefault(site, 1L), Long::sum);
      hostOf.put(site, host);
    }
    return hostOf;
  }
}
