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

  private enum Use {
    NONE,
    SOME,
    UNKNOWN
  }

  private record Answer(String site, Use use) {}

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
    List<Answer> answers;
    try (OperatorClient client = new OperatorClient(cluster, TIMEOUT)) {
      answers =
          cluster.sites().stream()
              .map(SiteSpec::id)
              .gather(Gatherers.mapConcurrent(SITES_AT_ONCE, site -> ask(client, site, gone)))
              .toList();
    }
    List<String> using =
        answers.stream().filter(it -> it.use() == Use.SOME).map(Answer::site).toList();
    if (!using.isEmpty()) {
      throw new IOException(
          "nothing was forgotten. First restart these sites with this cluster file, since they still send uploads to the group: "
              + String.join(", ", using));
    }
    List<String> silent =
        answers.stream().filter(it -> it.use() == Use.UNKNOWN).map(Answer::site).toList();
    if (!deadSites.containsAll(silent)) {
      throw new IOException(
          "nothing was forgotten, since a site that does not answer may still send uploads to the group. If you know that these do not run, add --dead-sites "
              + String.join(",", silent));
    }
  }

  private static Answer ask(OperatorClient client, String site, List<String> stores) {
    try {
      boolean uses = Stream.of(client.get(site, PATH, String[].class)).anyMatch(stores::contains);
      return new Answer(site, uses ? Use.SOME : Use.NONE);
    } catch (IOException | HttpError silent) {
      return new Answer(site, Use.UNKNOWN);
    }
  }

  private static List<String> storesIn(ClusterFile cluster) {
    return cluster.traceIds().stream().flatMap(List::stream).toList();
  }
}
