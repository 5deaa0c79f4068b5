package com.lumendome.edge.site;

import com.lumendome.edge.site.load.Capacity;
import com.lumendome.edge.steering.SteeringStatus;

/**
 * A snapshot of a site. Rates are in message bytes a second, over the last round.
 *
 * @param capacity its share of the site's, if it has several machines
 * @param linkRate what the link, or this machine's share of it, can carry after framing, TLS and
 *     TCP/IP
 * @param capacityRate what the site can send at present; see {@link Capacity}
 * @param recentLinkRate the mean of {@code linkRate} over the time of the base and granted rates
 * @param bookedBaseRate what its viewers' base layers take when all play, as admission counts them
 * @param price see {@link com.lumendome.auction.Allocator#price()}
 * @param baseMisses segments whose base layer was still unsent at its deadline, since the start
 * @param shortTicks ticks that sold less than the link, because CPU was short
 * @param trying those of the viewers that have not bid here. Each may be at other sites too
 * @param standbys connections that viewers of other sites hold ready here
 * @param gaze how many viewers look at each tile
 * @param levels each tile's mean level, over the viewers that have bid to see it now; 0 if none has
 */
public record SiteStatus(
    String id,
    int viewers,
    int seated,
    int capacity,
    boolean draining,
    double linkRate,
    double capacityRate,
    Capacity.Limit limitedBy,
    double recentLinkRate,
    double baseRate,
    double bookedBaseRate,
    double grantedRate,
    double price,
    long baseMisses,
    long refused,
    long droppedTiles,
    long shortTicks,
    int trying,
    int standbys,
    long refusedStandbys,
    SteeringStatus steering,
    int[] gaze,
    float[] levels) {}
