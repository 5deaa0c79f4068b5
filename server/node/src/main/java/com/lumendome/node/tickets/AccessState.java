package com.lumendome.node.tickets;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.lumendome.node.tickets.OriginClocks.Reading;
import java.time.Instant;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a node answers when another asks what it knows.
 *
 * @param rules what the asker lacks of those of this tag. Absent if that is nothing, or if it is
 *     much and the asker wanted a brief answer
 * @param oldSiteAgeMs how long ago anybody met a site that takes no passes, if anybody has
 * @param informed false for a node that may have missed changes while it was down
 * @param intact true if it has been informed since its disk was last empty
 * @param runs those that it knows, or once informed, those that it knew then; see {@link
 *     AccessCatchUp}
 * @param recalledMs each origin's time by its own wall clock; see {@link RecalledClocks}
 * @param signsWith the id of the ticket key that an origin signs with
 * @param uptime an origin's
 */
public record AccessState(
    String tag,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable AccessRules rules,
    Map<String, Reading> clocks,
    @Nullable Long oldSiteAgeMs,
    boolean informed,
    @Nullable Boolean intact,
    @Nullable Set<String> runs,
    @Nullable Map<String, Long> recalledMs,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String signsWith,
    @JsonInclude(JsonInclude.Include.NON_NULL) SaleDates.@Nullable Uptime uptime) {
  /** The earliest of the origins' times. */
  public Optional<Instant> slowestClock() {
    return clocks.values().stream()
        .map(reading -> Instant.ofEpochMilli(reading.nowMs()))
        .min(Comparator.naturalOrder());
  }
}
