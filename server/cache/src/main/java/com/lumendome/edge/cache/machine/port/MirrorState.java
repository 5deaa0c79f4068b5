package com.lumendome.edge.cache.machine.port;

/**
 * How far one edge has come with the base layers of the catalogue.
 *
 * @param shows how many the catalogue has
 * @param whole how many of their base layers are whole on the edge's disks
 * @param isFull whether the rest does not fit
 */
public record MirrorState(int shows, int whole, boolean isFull) {}
