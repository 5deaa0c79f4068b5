package com.lumendome.edge.cache.machine.port;

/**
 * What a disk holds under one name.
 *
 * @param bytes 0 if it has gone
 * @param filled a bit for each segment of the stretch that lacks nothing of this layer
 * @param rankMs it is worth as much as an extent that is viewed once, so long from now. The lowest
 *     is evicted first
 */
public record Extent(ExtentName name, long bytes, int filled, double rankMs) {}
