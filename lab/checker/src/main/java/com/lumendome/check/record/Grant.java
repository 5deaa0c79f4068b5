package com.lumendome.check.record;

/** A lease of a site's link, on that site's clock. */
public record Grant(long number, String viewer, long fromUs, long untilUs, int bytes) {}
