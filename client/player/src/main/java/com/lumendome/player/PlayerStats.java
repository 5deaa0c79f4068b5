package com.lumendome.player;

/**
 * How playback is going.
 *
 * @param site the site being played from; empty if there is none
 * @param bufferedUs how much base layer is in hand beyond the position
 * @param stalledUs time for which a frame was due but not there, waits after a seek aside. Until a
 *     site has said when a showing starts, it goes by the device's clock, and may then be corrected
 * @param moves how often the player has changed connection
 * @param rejected media that failed its check
 * @param lostChunks trace chunks that were refused, or that found the upload queue full
 */
public record PlayerStats(
    String site,
    long positionUs,
    long bufferedUs,
    long stalledUs,
    long receivedBytes,
    int linkBytesPerSecond,
    long roundTripUs,
    int moves,
    int rejected,
    int pendingChunks,
    int lostChunks) {}
