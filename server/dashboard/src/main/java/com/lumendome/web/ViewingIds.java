package com.lumendome.web;

import java.util.Arrays;
import java.util.Collection;
import java.util.stream.LongStream;
import tools.jackson.databind.JsonNode;

/**
 * Which viewings an edge has, as under {@code audience} in its status. A viewing has the same
 * number at every site, so it counts once however the sites' answers straddle its move.
 *
 * @param moved those that have just gone to another site, which may not have said so yet
 * @param unnamed further viewers, which have no number and are at no other site
 */
@SuppressWarnings("ArrayRecordComponent") // A fleet has 200,000, and they are never compared.
record ViewingIds(long[] playing, long[] moved, int unnamed) {
  static final ViewingIds NONE = unnamed(0);

  /** An edge that does not say has only its {@code viewers}. */
  static ViewingIds of(JsonNode audience, int viewers) {
    return audience.isObject()
        ? new ViewingIds(
            numbers(audience.path("playing")),
            numbers(audience.path("moved")),
            audience.path("unnamed").asInt(0))
        : unnamed(viewers);
  }

  static ViewingIds unnamed(int viewers) {
    return new ViewingIds(new long[0], new long[0], viewers);
  }

  /** The viewers of all these sites. */
  static int total(Collection<ViewingIds> sites) {
    long named =
        sites.stream()
            .flatMapToLong(it -> LongStream.concat(it.playingIds(), Arrays.stream(it.moved)))
            .sorted()
            .distinct()
            .count();
    return (int) named + sites.stream().mapToInt(ViewingIds::unnamed).sum();
  }

  LongStream playingIds() {
    return Arrays.stream(playing);
  }

  private static long[] numbers(JsonNode list) {
    return list.valueStream().mapToLong(JsonNode::longValue).toArray();
  }
}
