package com.lumendome.node.tickets;

import static com.lumendome.node.tickets.AccessGossip.nowMs;

import com.lumendome.node.Node;
import com.lumendome.node.config.Member;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Which kinds of node have lately answered this one. Any thread may use it. */
final class AccessContacts {
  /** Long enough for the word to cross a fleet, and to span that site's restart. */
  private static final long OLD_SITE_MEMORY_MS = 300_000;

  /** A revocation may take this long to reach a site. */
  static final long CUT_OFF_MS = 10_000;

  /** A round and a little. A revocation waits as long for a node that it cannot reach. */
  private static final long FRESH_MS = 2_500;

  private static final long NEVER = Long.MIN_VALUE;

  private final Node node;

  /** When each registrar was last asked, if it answered. */
  private final Map<String, Long> registrarAskedAtMs = new ConcurrentHashMap<>();

  private final AtomicLong oldSiteAtMs = new AtomicLong(NEVER);
  private volatile long answeredAtMs = nowMs();
  private volatile long siteAskedAtMs = NEVER;
  private volatile String lastSite = "";

  AccessContacts(Node node) {
    this.node = node;
  }

  void heardAnybody() {
    answeredAtMs = nowMs();
  }

  void heardSite(String site, long askedMs) {
    siteAskedAtMs = askedMs;
    lastSite = site;
  }

  void heardRegistrar(String registrar, long askedMs) {
    registrarAskedAtMs.put(registrar, askedMs);
  }

  /** Some node met a site that takes no passes. */
  void heardOfOldSite(long metAtMs) {
    oldSiteAtMs.accumulateAndGet(metAtMs, Math::max);
  }

  String lastSite() {
    return lastSite;
  }

  /** Whether most registrars of the first group have answered in the last round. */
  boolean hearsMostRegistrars() {
    return heardMostRegistrarsWithin(FRESH_MS);
  }

  boolean hasLostMostRegistrars() {
    return !heardMostRegistrarsWithin(CUT_OFF_MS);
  }

  /** Whether a site has answered in the last round. */
  boolean hearsASite() {
    return siteAskedAtMs > nowMs() - FRESH_MS;
  }

  boolean isCutOff() {
    return nowMs() - answeredAtMs > CUT_OFF_MS;
  }

  boolean hasOldSite() {
    return oldSiteAtMs.get() > nowMs() - OLD_SITE_MEMORY_MS;
  }

  @Nullable Long oldSiteAgeMs() {
    return hasOldSite() ? nowMs() - oldSiteAtMs.get() : null;
  }

  private boolean heardMostRegistrarsWithin(long ms) {
    List<Member> spares = AccessPartners.spares(node.cluster());
    long fresh =
        spares.stream()
            .filter(each -> registrarAskedAtMs.getOrDefault(each.id(), NEVER) > nowMs() - ms)
            .count();
    return 2 * fresh > spares.size();
  }
}
