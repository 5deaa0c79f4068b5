package com.lumendome.edge.cache.machine.port;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * What the disk holds of one segment, or a show's manifest and catalog.
 *
 * @param pieces null if the file has only been listed
 */
public record StoredFile(SegmentKey name, long bytes, @Nullable BitSet pieces) {}
