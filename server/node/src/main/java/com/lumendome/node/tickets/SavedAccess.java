package com.lumendome.node.tickets;

import com.lumendome.node.tickets.AccessRules.KeyUse;
import com.lumendome.node.tickets.AccessRules.Listing;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a node keeps on disk: the fields of its {@link AccessRules}, and two that earlier versions
 * neither write nor read.
 *
 * @param partial true if the node has not caught up since its disk was empty
 * @param clockOffsetsMs how far each origin's clock was ahead of this machine's
 */
record SavedAccess(
    Map<String, Long> viewers,
    Map<String, Listing> shows,
    Map<String, KeyUse> keys,
    @Nullable Boolean partial,
    @Nullable Map<String, Long> clockOffsetsMs) {
  static final SavedAccess NONE = of(AccessRules.NONE, true, Map.of());

  static SavedAccess of(AccessRules rules, boolean partial, Map<String, Long> clockOffsetsMs) {
    return new SavedAccess(rules.viewers(), rules.shows(), rules.keys(), partial, clockOffsetsMs);
  }

  AccessRules rules() {
    return new AccessRules(viewers, shows, keys);
  }

  boolean isIntact() {
    return !Boolean.TRUE.equals(partial);
  }
}
