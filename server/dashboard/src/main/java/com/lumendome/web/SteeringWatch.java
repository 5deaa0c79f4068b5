package com.lumendome.web;

import static java.util.stream.Collectors.joining;

import com.lumendome.web.SteeringFigures.Failure;
import com.lumendome.web.SteeringFigures.Viewers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Works out from the hosts' figures where each site's viewers are, and what of that is news. */
final class SteeringWatch {
  /** Kept apart from the nodes' events, so that a fleet's moves cannot push a crash out. */
  private static final int MAX_NEWS = 30;

  /** A site is said to send viewers away from this share of its audience on. */
  private static final double NEWSWORTHY = 0.1;

  /** {@code failure} says whether it is bad news. */
  record News(long atMs, String site, String text, boolean failure) {}

  private final Deque<News> news = new ArrayDeque<>();
  private final Set<String> senders = new HashSet<>();
  private Map<String, List<Viewers>> awayByHome = Map.of();
  private Map<String, List<Failure>> failuresBySite = Map.of();

  /** Takes the figures of the sites that answer, by id. */
  void update(Map<String, Figures> sites, long nowMs) {
    Map<String, List<Viewers>> away = new HashMap<>();
    Map<String, List<Failure>> failures = new HashMap<>();
    sites.forEach(
        (host, figures) -> {
          failures.put(host, figures.steering().failures());
          for (Viewers home : figures.steering().homes()) {
            away.computeIfAbsent(home.site(), _ -> new ArrayList<>())
                .add(new Viewers(host, home.count()));
          }
        });
    awayByHome = away;
    sites.forEach((site, figures) -> findNews(site, figures, nowMs));
    senders.retainAll(sites.keySet());
    failuresBySite = failures;
  }

  /** The hosts of a site's viewers. */
  List<Viewers> away(String home) {
    return awayByHome.getOrDefault(home, List.of());
  }

  /** The newest first. */
  List<News> news() {
    return List.copyOf(news);
  }

  private void findNews(String site, Figures figures, long nowMs) {
    int count = away(site).stream().mapToInt(Viewers::count).sum();
    int audience =
        count + Math.max(0, figures.viewers() + figures.trying() - figures.steering().guests());
    if (count > NEWSWORTHY * audience && senders.add(site)) {
      String hosts = away(site).stream().map(Viewers::site).collect(joining(", "));
      add(new News(nowMs, site, "is sending viewers to " + hosts, false));
    } else if (count == 0 && senders.remove(site)) {
      add(new News(nowMs, site, "has no viewers at other sites any more", false));
    }
    for (Failure failure : figures.steering().failures()) {
      if (!failuresBySite.getOrDefault(site, List.of()).contains(failure)) {
        add(new News(nowMs, site, "cannot send to " + failure.site() + ": " + failure.why(), true));
      }
    }
  }

  private void add(News latest) {
    news.addFirst(latest);
    if (news.size() > MAX_NEWS) {
      news.removeLast();
    }
  }
}
