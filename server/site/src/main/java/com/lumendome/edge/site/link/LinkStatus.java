package com.lumendome.edge.site.link;

import java.util.List;

/**
 * How one machine stands with its site's link.
 *
 * @param share its part of the link. It is 0 until the machine is on a confirmed map
 * @param silent the other machines that it does not hear
 */
public record LinkStatus(String site, int machines, double share, List<String> silent) {}
