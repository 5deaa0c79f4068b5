package com.lumendome.traces.operator;

import com.lumendome.node.Node;
import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.config.SiteSpec;
import com.lumendome.node.http.Access;
import com.lumendome.node.http.HttpError;
import com.lumendome.node.http.OperatorClient;
import com.lumendome.node.http.Response;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** The trace stores to which a site sends uploads. It keeps them until it restarts. */
public final class SiteStores {
  private static final String PATH = "/v1/traces/stores";
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final int SITES_AT_ONCE = 128;

  private SiteStores() {}

  /** For a site that has not started yet. */
  public static void install(Node site) {
    List<String> stores = storesIn(site.cluster());
    site.routes().get(PATH, Access.OPERATOR, _ -> Response.json(stores));
  }

  /** Throws unless every site but the dead says that it uses none of these that the file lacks. */
  static void checkUnused(Collection<String> stores, ClusterFile cluster, List<String> deadSites)
      throws IOException {
    List<String> listed = storesIn(cluster);
    List<String> gone = stores.stream().filter(store -> !listed.contains(store)).toList();
    Map<String, List<String>> used = ask(cluster);
    List<String> using = using(gone, used);
    if (!using.isEmpty()) {
      throw new IOException(
          "nothing was forgotten. First restart these sites with this cluster file, since they still send uploads to the group: %s. To keep its traces, then start the group and make its backup again"
              .formatted(String.join(", ", using)));
    }
    List<String> silent = silent(cluster, used);
    if (!deadSites.containsAll(silent)) {
      throw new IOException(
          "nothing was forgotten, since a site that does not answer may still send uploads to the group. If you know that these do not run, add --dead-sites "
              + String.join(",", silent));
    }
  }

  /** The sites that may send uploads to a group which others have left, or have yet to take up. */
  public static List<String> usingAChangingGroup(ClusterFile cluster) {
    Map<String, List<String>> used = cluster.traceIds().size() > 1 ? ask(cluster) : Map.of();
    return cluster.traceIds().stream()
        .map(group -> using(group, used))
        .filter(sites -> sites.size() < used.size())
        .flatMap(sites -> Stream.concat(sites.stream(), silent(cluster, used).stream()))
        .distinct()
        .toList();
  }

  private static List<String> using(List<String> stores, Map<String, List<String>> used) {
    return used.entrySet().stream()
        .filter(site -> !Collections.disjoint(site.getValue(), stores))
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }

  private static List<String> silent(ClusterFile cluster, Map<String, List<String>> used) {
    return cluster.sites().stream().map(SiteSpec::id).filter(id -> !used.containsKey(id)).toList();
  }

  /** By each site that answers. */
  private static Map<String, List<String>> ask(ClusterFile cluster) {
    try (OperatorClient client = new OperatorClient(cluster, TIMEOUT)) {
      return cluster.sites().stream()
          .map(SiteSpec::id)
          .gather(
              Gatherers.mapConcurrent(
                  SITES_AT_ONCE, (String site) -> Map.entry(site, ask(client, site))))
          .filter(site -> !site.getValue().isEmpty())
          .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }
  }

  private static List<String> ask(OperatorClient client, String site) {
    try {
      return List.of(client.get(site, PATH, String[].class));
    } catch (IOException | HttpError silent) {
      return List.of();
    }
  }

  private static List<String> storesIn(ClusterFile cluster) {
    return cluster.traceIds().stream().flatMap(List::stream).toList();
  }
}
