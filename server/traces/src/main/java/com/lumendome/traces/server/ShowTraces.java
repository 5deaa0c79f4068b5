package com.lumendome.traces.server;

/**
 * What one store holds of a show.
 *
 * @param generation rises with each delete of the show
 * @param chunks counted up to {@link com.lumendome.traces.disk.Ledger#MOST_COUNTED}
 */
public record ShowTraces(int generation, long chunks) {}
