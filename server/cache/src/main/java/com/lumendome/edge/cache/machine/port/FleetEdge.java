package com.lumendome.edge.cache.machine.port;

/**
 * One of the edges that feed each other.
 *
 * @param site which several edges may share
 * @param mbps of the link on which it feeds the others. It owns in proportion to this
 */
public record FleetEdge(String node, String site, String region, double mbps) {}
