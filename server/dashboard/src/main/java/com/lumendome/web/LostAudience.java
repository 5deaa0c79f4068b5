package com.lumendome.web;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** The viewings that a site had when it went silent or restarted, and where they have turned up. */
final class LostAudience {
  final long atMs;
  private final Set<Long> missing = new HashSet<>();
  private final Map<String, Integer> foundBySite = new HashMap<>();

  LostAudience(ViewingIds had, long atMs) {
    this.atMs = atMs;
    had.playingIds().forEach(missing::add);
  }

  /** Each viewing counts at the first site where it is seen. */
  void lookAt(String site, ViewingIds present) {
    int found = (int) present.playingIds().filter(missing::remove).count();
    foundBySite.merge(site, found, Integer::sum);
  }

  /** The site has been lost in turn, with those that it had taken in. */
  void forget(String site) {
    foundBySite.remove(site);
  }

  int foundAt(String site) {
    return foundBySite.getOrDefault(site, 0);
  }
}
