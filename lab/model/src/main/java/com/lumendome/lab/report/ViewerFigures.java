package com.lumendome.lab.report;

/**
 * What one row of a scenario's viewers saw.
 *
 * @param site its home site
 * @param seconds how many viewer-seconds were scored; at least one
 * @param meanDb of those seconds, of which the last may be short
 * @param frameMeanDb of its frames, as a viewing's record has it
 */
public record ViewerFigures(
    String viewer,
    String site,
    double joinS,
    double linkMbps,
    int seconds,
    double meanDb,
    double frameMeanDb,
    double worstSecondDb,
    double stallS) {}
