package com.lumendome.origin;

import com.lumendome.node.tickets.AccessRules;
import com.lumendome.node.tickets.SharedNumber;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Names copies of shows in the {@link AccessRules}, by their {@link UnpublishMarks stamps}. They
 * can be had there while the origins are down.
 */
public enum SeenStamps {
  /** The copies that an origin has sold. */
  ON_SALE(SharedNumber.COPY_ON_SALE),

  /** The copies that were known to be there when their show was unpublished. */
  UNPUBLISHED(SharedNumber.COPY_UNPUBLISHED);

  private final SharedNumber stamps;

  SeenStamps(SharedNumber stamps) {
    this.stamps = stamps;
  }

  public Set<Long> of(AccessRules rules, String show) {
    return stamps.all(rules).entrySet().stream()
        .filter(entry -> entry.getKey().startsWith(show + "/"))
        .map(Map.Entry::getValue)
        .collect(Collectors.toSet());
  }

  public AccessRules note(String show, long stamp) {
    return stamps.raise(name(show, stamp), stamp);
  }

  boolean has(AccessRules rules, String show, long stamp) {
    return stamps.isIn(rules, name(show, stamp));
  }

  private static String name(String show, long stamp) {
    return show + "/" + stamp;
  }
}
