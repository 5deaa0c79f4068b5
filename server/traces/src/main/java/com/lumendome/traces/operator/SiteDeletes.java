package com.lumendome.traces.operator;

import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.config.SiteSpec;
import com.lumendome.node.http.HttpError;
import com.lumendome.node.http.OperatorClient;
import com.lumendome.traces.DeletedViewers;
import com.lumendome.traces.server.DeletesFeed;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * The deletes that sites have learned for their viewing records. They outlast the loss of every
 * store, wherever the delete was made.
 *
 * @param silent the sites that did not tell
 */
record SiteDeletes(DeletedViewers viewers, List<String> silent) {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** Each may send the whole list, at 130 bytes a delete. */
  private static final int SITES_AT_ONCE = 8;

  static SiteDeletes ask(ClusterFile cluster) {
    try (OperatorClient client = new OperatorClient(cluster, TIMEOUT)) {
      return cluster.sites().stream()
          .map(SiteSpec::id)
          .gather(Gatherers.mapConcurrent(SITES_AT_ONCE, site -> ask(client, site)))
          .reduce(new SiteDeletes(DeletedViewers.NONE, List.of()), SiteDeletes::and);
    }
  }

  private static SiteDeletes ask(OperatorClient client, String site) {
    DeletedViewers viewers = DeletedViewers.NONE;
    try {
      for (String after = ""; after != null; ) {
        String path = DeletesFeed.SITE_PATH + "?after=" + OperatorClient.escape(after);
        DeletesFeed.News page = client.get(site, path, DeletesFeed.News.class);
        viewers = viewers.and(page.viewers());
        after = page.next();
      }
      return new SiteDeletes(viewers, List.of());
    } catch (IOException | HttpError e) {
      return new SiteDeletes(viewers, List.of(site));
    }
  }

  private SiteDeletes and(SiteDeletes other) {
    return new SiteDeletes(
        viewers.and(other.viewers), Stream.concat(silent.stream(), other.silent.stream()).toList());
  }
}
