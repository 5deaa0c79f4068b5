package com.lumendome.node.tickets;

import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.config.SiteSpec;
import com.lumendome.node.tickets.AccessRules.KeyUse;
import java.util.List;
import java.util.Map;

/**
 * Remembers which sites have run, since their disks keep viewing records after the cluster file has
 * dropped them. Each has two counts among the {@link AccessRules#keys}, which nodes of every
 * version pass on. The site keeps the first above the second, and the operator raises the second.
 */
public final class SiteDisks {
  static final String ERASED = "site-erased/";
  private static final String USED = "site-used/";

  private SiteDisks() {}

  /** The sites that have left the cluster file, and that the operator has not forgotten. */
  public static List<String> leftBehind(AccessRules rules, ClusterFile cluster) {
    List<String> present = cluster.sites().stream().map(SiteSpec::id).toList();
    return rules.keys().keySet().stream()
        .filter(key -> key.startsWith(USED))
        .map(key -> key.substring(USED.length()))
        .filter(site -> !present.contains(site))
        .filter(site -> count(rules, USED + site) > count(rules, ERASED + site))
        .toList();
  }

  public static boolean hasRun(AccessRules rules, String site) {
    return count(rules, USED + site) > 0;
  }

  /** The operator's word that the site's records are gone. It holds until that site runs again. */
  public static AccessRules erased(AccessRules rules, String site) {
    return entry(ERASED + site, count(rules, USED + site));
  }

  /** What a running site says of itself. */
  static AccessRules used(AccessRules rules, String site) {
    return entry(USED + site, count(rules, ERASED + site) + 1);
  }

  private static long count(AccessRules rules, String key) {
    return rules.keyUse(key).lastExpiryS();
  }

  private static AccessRules entry(String key, long count) {
    return AccessRules.ofKeys(Map.of(key, new KeyUse("", count)));
  }
}
