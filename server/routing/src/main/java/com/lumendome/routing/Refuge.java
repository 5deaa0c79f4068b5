package com.lumendome.routing;

/**
 * A site for another's viewers to turn to when that site's neighbors fail with it.
 *
 * @param closeness from 1, for a site that is at hand or at no known distance, down towards 0
 * @param beside whether it lists that other site as a neighbor
 */
public record Refuge(String id, double closeness, boolean beside) {}
