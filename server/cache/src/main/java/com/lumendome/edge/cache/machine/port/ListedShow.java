package com.lumendome.edge.cache.machine.port;

import com.lumendome.media.Digest;

/**
 * A show of the catalogue.
 *
 * @param popular whether it is watched so much that its sharp tiles are worth placing too
 */
public record ListedShow(Digest show, int segments, boolean popular) {}
