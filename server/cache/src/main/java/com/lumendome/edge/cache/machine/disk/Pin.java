package com.lumendome.edge.cache.machine.disk;

import com.lumendome.media.Digest;

/**
 * A show that eviction spares.
 *
 * @param displaces whether the pins that rank below it give way if a disk cannot hold them all
 */
public record Pin(Digest show, boolean displaces) {}
