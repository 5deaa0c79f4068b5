package com.lumendome.web;

import com.lumendome.host.Json;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Grid;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * What the dashboard takes from an edge's status. Rates are in bytes a second.
 *
 * @param viewers those that play here. One that is still trying may be at several sites
 * @param trying those that have yet to play
 * @param linkRate its part of the link, over the same second as what is booked
 * @param clearingMs the longest clearing of the last second, if there was one with viewers
 * @param gaze how many viewers look at each tile
 * @param levels each tile's mean level, over the viewers that see it
 */
record Figures(
    int viewers,
    int trying,
    ExperienceSums experience,
    SteeringFigures steering,
    int capacity,
    boolean draining,
    double linkRate,
    double baseRate,
    double grantedRate,
    double price,
    @Nullable Double clearingMs,
    long baseMisses,
    FillWatch.Totals bytes,
    int[] gaze,
    float[] levels) {

  /** {@code siblings} are the other machines of its site. */
  static Figures of(JsonNode detail, List<String> siblings) {
    JsonNode clearing = detail.path("recent_clearing_ms");
    JsonNode gaze = detail.required("gaze");
    JsonNode levels = detail.required("levels");
    if (gaze.size() != Grid.TILES || levels.size() != Grid.TILES) {
      throw new BadInputException("its map does not have " + Grid.TILES + " tiles");
    }
    int trying = detail.path("trying").asInt(0);
    int viewers = detail.required("viewers").intValue() - trying;
    return new Figures(
        viewers,
        trying,
        ExperienceSums.of(detail.path("experience")),
        SteeringFigures.of(detail.path("steering"), siblings),
        detail.required("capacity").intValue(),
        detail.required("draining").booleanValue(),
        detail.path("recent_link_rate").asDouble(detail.required("link_rate").doubleValue()),
        detail.required("base_rate").doubleValue(),
        detail.required("granted_rate").doubleValue(),
        detail.required("price").doubleValue(),
        viewers > 0 && clearing.isNumber() ? clearing.doubleValue() : null,
        detail.required("base_misses").longValue(),
        FillWatch.Totals.of(detail),
        Json.MAPPER.treeToValue(gaze, int[].class),
        Json.MAPPER.treeToValue(levels, float[].class));
  }
}
