package com.lumendome.edge.viewings.archive;

import com.lumendome.host.Json;

/**
 * One stall, or several that came between two reports.
 *
 * @param at when a site first heard of it, in ms since 1970
 * @param ms its length
 * @param cause a {@link StallCause}'s word
 * @param bsa the viewing's stalls so far, with this one
 * @param bsda their length in all
 */
public record RecordedStall(long at, int ms, String cause, int bsa, int bsda) {
  public RecordedStall {
    Json.requirePresent(cause);
  }
}
