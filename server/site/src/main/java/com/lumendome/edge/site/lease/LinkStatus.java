package com.lumendome.edge.site.lease;

import java.util.List;

/**
 * How one machine stands with its site's link.
 *
 * @param share its slice, as a part of the link
 * @param leased whether it may grant
 * @param hasFloor false until the site's other machines have made room for it
 * @param silent the other machines that it does not hear
 */
public record LinkStatus(
    String site,
    int machines,
    double share,
    boolean leased,
    boolean hasFloor,
    boolean keeper,
    List<String> silent) {}
