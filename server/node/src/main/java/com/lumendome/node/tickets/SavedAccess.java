package com.lumendome.node.tickets;

import com.lumendome.node.tickets.AccessRules.KeyUse;
import com.lumendome.node.tickets.AccessRules.Listing;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a node keeps on disk: the fields of its {@link AccessRules}, and some that earlier versions
 * neither write nor read.
 *
 * @param partial true if the node has not caught up since its disk was empty
 * @param clockOffsetsMs how far each origin's clock was ahead of this machine's
 * @param clocksPassedMs a time that each origin's clock had passed
 */
record SavedAccess(
    Map<String, Long> viewers,
    Map<String, Listing> shows,
    Map<String, KeyUse> keys,
    @Nullable Boolean partial,
    @Nullable Map<String, Long> clockOffsetsMs,
    @Nullable Map<String, Long> clocksPassedMs) {
  static final SavedAccess NONE = of(AccessRules.NONE, true, Map.of(), Map.of());

  static SavedAccess of(
      AccessRules rules,
      boolean partial,
      Map<String, Long> clockOffsetsMs,
      Map<String, Long> clocksPassedMs) {
    return new SavedAccess(
        rules.viewers(), rules.shows(), rules.keys(), partial, clockOffsetsMs, clocksPassedMs);
  }

  /** Whether nothing but the passing of time sets the two apart. */
  boolean isAsGoodAs(SavedAccess other) {
    return other.equals(
        new SavedAccess(viewers, shows, keys, partial, clockOffsetsMs, other.clocksPassedMs));
  }

  AccessRules rules() {
    return new AccessRules(viewers, shows, keys);
  }

  boolean isIntact() {
    return !Boolean.TRUE.equals(partial);
  }
}
