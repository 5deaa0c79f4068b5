package com.lumendome.web;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import tools.jackson.databind.JsonNode;

/**
 * What the dashboard takes from an edge's part in steering.
 *
 * @param guests those of its viewers that other sites have steered to it, also if they have yet to
 *     play
 * @param homes where those come from
 * @param failures the sites that it would send viewers to, if moves there did not fail
 */
record SteeringFigures(double price, int guests, List<Viewers> homes, List<Failure> failures) {
  static final SteeringFigures NONE = new SteeringFigures(0, 0, List.of(), List.of());

  /** The operator has chosen these, or sees them at that site, so they need no warning. */
  private static final Set<String> EXPECTED = Set.of("no_room", "not_steering", "out_of_service");

  /** So many viewers are at, or come from, another site. */
  record Viewers(String site, int count) {}

  record Failure(String site, String why) {}

  /** Viewers from {@code siblings}, the other machines of its site, are no guests. */
  static SteeringFigures of(JsonNode steering, List<String> siblings) {
    List<Viewers> homes = new ArrayList<>();
    List<Failure> failures = new ArrayList<>();
    for (JsonNode partner : steering.path("partners")) {
      String site = partner.required("site").asString();
      if (partner.path("guests").asInt(0) > 0) {
        homes.add(new Viewers(site, partner.path("guests").asInt()));
      }
      if (partner.path("obstacle").isString()
          && !EXPECTED.contains(partner.path("obstacle").asString())) {
        failures.add(new Failure(site, partner.required("why").asString()));
      }
    }
    boolean anyOfSiblings = homes.removeIf(home -> siblings.contains(home.site()));
    int guests =
        anyOfSiblings
            ? homes.stream().mapToInt(Viewers::count).sum()
            : steering.path("guests").asInt(0);
    return new SteeringFigures(steering.path("price").asDouble(0), guests, homes, failures);
  }
}
