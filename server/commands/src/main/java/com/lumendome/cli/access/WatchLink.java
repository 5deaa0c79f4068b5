package com.lumendome.cli.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.lumendome.config.ClusterFile;
import com.lumendome.keys.Keys;
import com.lumendome.origin.OriginClient;
import com.lumendome.routing.FleetMap;
import com.lumendome.transport.client.OperatorClient;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;

/**
 * Links that open the browser viewer. The ticket is in the fragment, which a browser sends nowhere.
 *
 * @param dashboard the dashboard's address, with any path that a proxy serves it under
 * @param home the id of the site to watch from
 */
public record WatchLink(ClusterFile cluster, URI dashboard, String home, List<String> refuges) {
  private static final Duration TIMEOUT = Duration.ofSeconds(15);
  private static final String GUEST = "guest";

  /** From the cluster's first site. */
  public WatchLink(ClusterFile cluster, URI dashboard, String home) {
    this(cluster, dashboard, home, FleetMap.of(cluster).refugesInALink(home));
  }

  public WatchLink(ClusterFile cluster, URI dashboard) {
    this(cluster, dashboard, cluster.sites().getFirst().id());
  }

  /** Names other sites too, so that the viewer can begin while home or its region is down. */
  public String with(String ticket) {
    return link(ticket, "");
  }

  /** One whose player first asks those sites where it should play, wherever it is opened. */
  public String routed(String ticket) {
    return link(ticket, "&route=1");
  }

  private String link(String ticket, String routing) {
    return page()
        + "#ticket="
        + ticket
        + fields("site", List.of(home))
        + routing
        + fields("site", cluster.site(home).neighbors())
        + fields("refuge", refuges);
  }

  private String fields(String name, List<String> sites) {
    return sites.stream()
        .map(id -> URLEncoder.encode(cluster.viewerUrl(cluster.site(id)), UTF_8))
        .map(address -> "&" + name + "=" + address)
        .collect(joining());
  }

  private String page() {
    String path = dashboard.getRawPath().replaceFirst("(/viewer)?(/index\\.html|/*)$", "");
    return dashboard.getScheme() + "://" + dashboard.getRawAuthority() + path + "/viewer/";
  }

  /** Whether home shows viewers a certificate from the cluster's own authority. */
  public boolean browsersDistrustHome() {
    Keys keys = new Keys(cluster.settings().keys());
    return cluster.settings().tls() && !Files.exists(keys.viewerIdentityFile(home));
  }

  /** A line for the operator: a guest's link to the newest show, or why there is none. */
  public String invitation() {
    if (browsersDistrustHome()) {
      return "To watch in a browser, set 'security: plain' in the cluster file (loopback only) and"
          + " start again, or give the sites viewer certificates; see docs/tasks/browser-viewer.md.";
    }
    try (OperatorClient client = new OperatorClient(cluster, TIMEOUT)) {
      OriginClient origins = new OriginClient(cluster, client);
      List<OriginClient.Holding> shows = origins.shows();
      if (shows.isEmpty()) {
        return "To watch in a browser, publish a show and run 'lumen ticket --link'.";
      }
      String newest = shows.getFirst().show().id();
      return "Watch: " + routed(origins.tickets(newest, List.of(GUEST), null).getFirst());
    } catch (IOException e) {
      // No reason to stop a cluster.
      return "There is no link to watch in a browser: " + e.getMessage();
    }
  }
}
