package com.lumendome.traces.server;

/**
 * What one store holds of a show.
 *
 * @param generation the highest that a {@link com.lumendome.traces.wire.ShowDelete} has used or
 *     announced
 * @param chunks counted up to {@link com.lumendome.traces.disk.Ledger#MOST_COUNTED}
 */
public record ShowTraces(int generation, long chunks) {}
