package com.lumendome.cli.cluster;

import static java.util.stream.Collectors.joining;

import com.lumendome.host.Json;
import com.lumendome.node.NodeStatus;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** Says for each site whose guests it has, where its own viewers are, and why moves fail. */
final class SteeringNotes {
  private final Map<String, JsonNode> bySite = new LinkedHashMap<>();

  /** By home, and then by host. */
  private final Map<String, Map<String, Integer>> away = new LinkedHashMap<>();

  SteeringNotes(List<NodeStatus> statuses) {
    for (NodeStatus status : statuses) {
      JsonNode steering = Json.MAPPER.valueToTree(status.detail()).path("steering");
      bySite.put(status.id(), steering);
      homes(steering)
          .forEach(
              (home, guests) ->
                  away.computeIfAbsent(home, _ -> new LinkedHashMap<>()).put(status.id(), guests));
    }
  }

  List<String> of(String site) {
    JsonNode steering = bySite.getOrDefault(site, Json.MAPPER.missingNode());
    List<String> notes = new ArrayList<>();
    int guests = steering.path("guests").asInt(0);
    if (guests > 0) {
      notes.add("guests " + guests + each(homes(steering), "from"));
    }
    Map<String, Integer> hosts = away.get(site);
    if (hosts != null) {
      notes.add("away " + hosts.values().stream().mapToInt(n -> n).sum() + each(hosts, "at"));
    }
    for (JsonNode partner : steering.path("partners")) {
      if (partner.path("why").isString()) {
        notes.add(
            "cannot send to %s (%s)"
                .formatted(partner.path("site").asString(), partner.path("why").asString()));
      }
    }
    return notes;
  }

  private static Map<String, Integer> homes(JsonNode steering) {
    Map<String, Integer> homes = new LinkedHashMap<>();
    for (JsonNode partner : steering.path("partners")) {
      if (partner.path("guests").asInt(0) > 0) {
        homes.put(partner.path("site").asString(), partner.path("guests").asInt());
      }
    }
    return homes;
  }

  private static String each(Map<String, Integer> counts, String word) {
    return counts.isEmpty()
        ? ""
        : counts.entrySet().stream()
            .map(it -> it.getValue() + " " + word + " " + it.getKey())
            .collect(joining(", ", " (", ")"));
  }
}
