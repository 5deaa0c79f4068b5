package com.lumendome.edge.cache.machine.placement;

/**
 * How many of a show's segments are this machine's to keep, and whether its disks have them all.
 */
public record OwnPart(int segments, boolean isWhole) {}
