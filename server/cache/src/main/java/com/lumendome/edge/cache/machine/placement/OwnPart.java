package com.lumendome.edge.cache.machine.placement;

/**
 * How many of a show's segments are this machine's to keep, and how many of those its disks have
 * whole.
 */
public record OwnPart(int segments, int whole) {}
