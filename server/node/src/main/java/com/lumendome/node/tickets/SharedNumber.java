package com.lumendome.node.tickets;

import com.lumendome.node.tickets.AccessRules.KeyUse;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The kinds of named number that all nodes share, and that only ever rise. Each travels among the
 * {@link AccessRules#keys}, in the place of a key's last expiry, because nodes of every version
 * keep the highest of those and pass it on. The prefixes are on disks and on the wire.
 */
public enum SharedNumber {
  /** By a show's id, its date in milliseconds since 1970. */
  SHOW_DATE_MS("published/", true),

  /** By a show's id, a slash and a stamp, that stamp, if an origin has sold the copy. */
  COPY_ON_SALE("stamp/", false),

  /** Likewise, if the copy was known to be there when its show was unpublished. */
  COPY_UNPUBLISHED("unpublished/", true),

  /**
   * By an origin's run, a slash and a witness, when that run began, in milliseconds since 1970. It
   * is negated so that the earliest is kept; see {@link SaleDates}.
   */
  RUN_START_NEGATED_MS("run-start/", false),

  /** By a site's id; see {@link SiteDisks}. */
  SITE_USED("site-used/", false),

  /** Likewise. */
  SITE_ERASED("site-erased/", true);

  private final String prefix;
  private final boolean fromOperator;

  SharedNumber(String prefix, boolean fromOperator) {
    this.prefix = prefix;
    this.fromOperator = fromOperator;
  }

  /** 0 if there is none. */
  public long of(AccessRules rules, String name) {
    return rules.keyUse(prefix + name).lastExpiryS();
  }

  public boolean isIn(AccessRules rules, String name) {
    return rules.keys().containsKey(prefix + name);
  }

  /** By name, in the names' order. */
  public Map<String, Long> all(AccessRules rules) {
    Map<String, Long> numbers = new TreeMap<>();
    rules
        .keys()
        .forEach(
            (key, use) -> {
              if (key.startsWith(prefix)) {
                numbers.put(key.substring(prefix.length()), use.lastExpiryS());
              }
            });
    return numbers;
  }

  /** The change that makes it at least this high. */
  public AccessRules raise(String name, long number) {
    return AccessRules.ofKeys(Map.of(prefix + name, new KeyUse("", number)));
  }

  /** Whether the operator may send this entry of {@link AccessRules#keys}. */
  static boolean isFromOperator(String key) {
    return Stream.of(values()).anyMatch(kind -> kind.fromOperator && key.startsWith(kind.prefix));
  }
}
