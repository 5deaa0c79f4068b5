package com.lumendome.node.tickets;

import static com.lumendome.node.tickets.SharedNumber.SITE_ERASED;
import static com.lumendome.node.tickets.SharedNumber.SITE_USED;

import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.config.SiteSpec;
import java.util.List;

/**
 * Remembers which sites have run, since their disks keep viewing records after the cluster file has
 * dropped them. Each has two {@link SharedNumber counts}. The site keeps the first above the
 * second, and the operator raises the second.
 */
public final class SiteDisks {
  private SiteDisks() {}

  /** The sites that have left the cluster file, and that the operator has not forgotten. */
  public static List<String> leftBehind(AccessRules rules, ClusterFile cluster) {
    List<String> present = cluster.sites().stream().map(SiteSpec::id).toList();
    return SITE_USED.all(rules).keySet().stream()
        .filter(site -> !present.contains(site))
        .filter(site -> SITE_USED.of(rules, site) > SITE_ERASED.of(rules, site))
        .toList();
  }

  public static boolean hasRun(AccessRules rules, String site) {
    return SITE_USED.of(rules, site) > 0;
  }

  /**
   * The word that the site's records are gone, or are now another site's. It holds until that site
   * runs again.
   */
  public static AccessRules erased(AccessRules rules, String site) {
    return SITE_ERASED.raise(site, SITE_USED.of(rules, site));
  }

  /** What a running site says of itself. */
  static AccessRules used(AccessRules rules, String site) {
    return SITE_USED.raise(site, SITE_ERASED.of(rules, site) + 1);
  }
}
