package com.lumendome.lab.viewer;

import com.lumendome.lab.report.Scores;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.routing.FleetMap;
import java.util.HashMap;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What the viewers of one thread share.
 *
 * @param record null to keep none
 * @param addressOf a site's WebSocket URL, by its id
 * @param siteAt a site's id, by its WebSocket URL
 * @param networkDelayUs the one-way delay that the sockets already have, which a viewer leaves out
 *     of the delay that it adds
 * @param siteClocks by incarnation
 * @param endUs the end of the run, before any {@link Scenario#leavingInTurn}
 */
public record Stage(
    Scenario scenario,
    FleetMap fleet,
    Scores scores,
    @Nullable ViewerRecordWriter record,
    UnaryOperator<String> addressOf,
    UnaryOperator<String> siteAt,
    long networkDelayUs,
    Map<Long, SiteClock> siteClocks,
    long endUs) {
  public Stage(
      Scenario scenario,
      Scores scores,
      @Nullable ViewerRecordWriter record,
      UnaryOperator<String> addressOf,
      UnaryOperator<String> siteAt,
      long networkDelayUs) {
    this(
        scenario,
        scenario.fleetMap(),
        scores,
        record,
        addressOf,
        siteAt,
        networkDelayUs,
        new HashMap<>(),
        scenario.durationUs());
  }

  public Stage endingAt(long atUs) {
    return new Stage(
        scenario, fleet, scores, record, addressOf, siteAt, networkDelayUs, siteClocks, atUs);
  }
}
