package com.lumendome.routing;

/**
 * How busy a site is.
 *
 * @param open whether it is well and admits newcomers
 * @param price steering's, at which a viewer gets its base rate divided by this
 */
public record SiteLoad(boolean open, int viewers, double price) {}
