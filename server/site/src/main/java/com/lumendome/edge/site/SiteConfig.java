package com.lumendome.edge.site;

import com.lumendome.media.Bitrates;
import com.lumendome.seats.SeatMap;
import java.util.List;
import java.util.Map;

/**
 * What a site needs to know of itself and its cluster.
 *
 * @param incarnation a random number, new at every start
 * @param wireBytesPerSecond the link's rate on the wire
 * @param usualShow what it plans for where it does not know a viewer's show
 * @param capacity how many viewers it normally admits
 * @param neighbors each neighbor's WebSocket URL for viewers, by site id
 */
public record SiteConfig(
    String id,
    long incarnation,
    double wireBytesPerSecond,
    Bitrates usualShow,
    int capacity,
    Map<String, String> neighbors,
    SeatMap seats,
    List<List<String>> traceGroups) {}
