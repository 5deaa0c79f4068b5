package com.lumendome.traces.store;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a store is doing. The counts from {@code saved} on are since it started.
 *
 * @param obstacle why it is not ready; null if it is
 * @param unpurgedDeletes those whose chunks may still have bytes on this disk
 * @param purgeFailure why they do, if the last attempt failed
 * @param entries chunks and tombstones taken or copied, ever
 * @param peersBehind how many of them the peer that lags most lacks
 * @param turnedAway writes that heard RETRY
 */
public record StoreHealth(
    boolean caughtUp,
    boolean hasRoom,
    boolean votes,
    @Nullable String obstacle,
    int unpurgedDeletes,
    int linkedPeers,
    long entries,
    long peersBehind,
    int waiting,
    long saved,
    long refused,
    long turnedAway,
    long failedWrites,
    long failedPurges,
    long droppedMapQueries,
    long badMessages,
    @Nullable String purgeFailure,
    List<String> silentPeers) {}
