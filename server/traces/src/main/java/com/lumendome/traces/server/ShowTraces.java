package com.lumendome.traces.server;

/**
 * What one store holds of a show.
 *
 * @param generation in which it saves them
 * @param chunks counted up to {@link com.lumendome.traces.disk.Ledger#MOST_COUNTED}
 */
public record ShowTraces(int generation, long chunks) {}
