package com.lumendome.origin;

import com.lumendome.node.tickets.AccessRules;
import com.lumendome.node.tickets.AccessRules.KeyUse;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Names copies of shows in the {@link AccessRules}, by their {@link UnpublishMarks stamps}. They
 * can be had there while the origins are down. Nodes of every version pass them on, as entries of
 * {@link AccessRules#keys}.
 */
public enum SeenStamps {
  /** The copies that an origin has sold. */
  ON_SALE("stamp/"),

  /** The copies that were known to be there when their show was unpublished. */
  UNPUBLISHED(AccessRules.UNPUBLISHED_COPY);

  private final String prefix;

  SeenStamps(String prefix) {
    this.prefix = prefix;
  }

  public Set<Long> of(AccessRules rules, String show) {
    return rules.keys().entrySet().stream()
        .filter(entry -> entry.getKey().startsWith(prefix + show + "/"))
        .map(entry -> entry.getValue().lastExpiryS())
        .collect(Collectors.toSet());
  }

  public AccessRules note(String show, long stamp) {
    return AccessRules.ofKeys(Map.of(key(show, stamp), new KeyUse("", stamp)));
  }

  boolean has(AccessRules rules, String show, long stamp) {
    return rules.keys().containsKey(key(show, stamp));
  }

  private String key(String show, long stamp) {
    return prefix + show + "/" + stamp;
  }
}
