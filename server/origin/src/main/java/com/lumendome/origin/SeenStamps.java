package com.lumendome.origin;

import com.lumendome.node.tickets.AccessRules;
import com.lumendome.node.tickets.AccessRules.KeyUse;
import java.util.Map;

/**
 * The highest {@link UnpublishMarks stamp} that each origin has read on each show while it was on
 * sale. They are kept in the {@link AccessRules}, and so can be had while the origins are down.
 */
public final class SeenStamps {
  /** Names entries of {@link AccessRules#keys}, as {@link VersionOrder} does. */
  private static final String KEY = "stamp/";

  private SeenStamps() {}

  /** Of any show, at any origin. */
  public static long highest(AccessRules rules) {
    return rules.keys().keySet().stream()
        .filter(key -> key.startsWith(KEY))
        .mapToLong(key -> rules.keyUse(key).lastExpiryS())
        .max()
        .orElse(0);
  }

  /** 0 if it has read none. */
  static long of(AccessRules rules, String show, String origin) {
    return rules.keyUse(key(show, origin)).lastExpiryS();
  }

  static AccessRules note(String show, String origin, long stamp) {
    return AccessRules.ofKeys(Map.of(key(show, origin), new KeyUse("", stamp)));
  }

  private static String key(String show, String origin) {
    return KEY + show + "/" + origin;
  }
}
