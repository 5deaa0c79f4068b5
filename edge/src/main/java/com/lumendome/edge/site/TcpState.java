package com.lumendome.edge.site;

/**
 * What TCP knows of one connection at a moment. Totals are since it began.
 *
 * @param deliveredBytes of the messages sent, what the viewer has acknowledged, in order or not
 * @param unsentBytes what waits in the socket, and has not been on the wire yet
 * @param wireBytes the payload that has gone on the wire, resent bytes included
 * @param timedOut whether a retransmission timer has run out, and nothing has been heard since
 * @param allowedBytesPerSecond what the congestion control would let through
 */
public record TcpState(
    long deliveredBytes,
    long unsentBytes,
    long wireBytes,
    long resentBytes,
    boolean timedOut,
    long leastRoundTripUs,
    double allowedBytesPerSecond) {}
