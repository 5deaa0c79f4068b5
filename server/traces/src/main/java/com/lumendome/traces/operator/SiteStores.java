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
import java.util.List;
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

  /**
   * The sites that use one of these stores although the file lacks it. One that is silent, or of an
   * earlier release, is not among them.
   */
  static List<String> stillUsing(Collection<String> stores, ClusterFile cluster) {
    List<String> listed = storesIn(cluster);
    List<String> gone = stores.stream().filter(store -> !listed.contains(store)).toList();
    try (OperatorClient client = new OperatorClient(cluster, TIMEOUT)) {
      return cluster.sites().stream()
          .map(SiteSpec::id)
          .gather(
              Gatherers.mapConcurrent(
                  SITES_AT_ONCE,
                  site -> uses(client, site, gone) ? List.of(site) : List.<String>of()))
          .flatMap(List::stream)
          .toList();
    }
  }

  private static boolean uses(OperatorClient client, String site, List<String> stores) {
    try {
      return Stream.of(client.get(site, PATH, String[].class)).anyMatch(stores::contains);
    } catch (IOException | HttpError silent) {
      return false;
    }
  }

  private static List<String> storesIn(ClusterFile cluster) {
    return cluster.traceIds().stream().flatMap(List::stream).toList();
  }
}
