package com.lumendome.edge.viewings.archive;

import java.util.Map;

/**
 * What a site's viewers have got since it started, for its status. Times are in seconds.
 *
 * @param starts viewings that have shown their first picture
 * @param startupSeconds the time that those took
 * @param qualityDbSeconds divided by {@code scoredSeconds}, it is the mean quality in view
 * @param uncertainStalls further ones, which another site may have counted too
 * @param rescues times that a viewer who had lost its site began to play here
 * @param blurredSeconds played with less than the sharpest picture, by what limited it
 */
public record ExperienceTotals(
    long starts,
    double startupSeconds,
    double playedSeconds,
    long stalls,
    double stalledSeconds,
    long moves,
    double scoredSeconds,
    double qualityDbSeconds,
    long uncertainStalls,
    double uncertainStalledSeconds,
    long rescues,
    Map<String, Double> blurredSeconds) {}
