package com.lumendome.storefront;

import com.lumendome.config.ClusterFile;
import com.lumendome.control.ControlLog;
import com.lumendome.node.Node;
import com.lumendome.node.control.ErasuresClient;
import com.lumendome.state.catalogue.ShowCatalogue;
import com.lumendome.state.catalogue.ShowEntry;
import com.lumendome.state.catalogue.Version;
import com.lumendome.state.map.MapState;
import com.lumendome.tickets.NodeAccess;
import com.lumendome.transport.client.OperatorClient;
import com.lumendome.transport.http.HttpError;
import com.lumendome.transport.http.Request;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** How an origin asks the rest of the cluster on a shop's behalf. Calls block. */
record Inquiry(Node node, NodeAccess access) {
  private static final int SHORT_ID_DIGITS = 8;

  ControlLog log() {
    return access.log();
  }

  /** Returns an index past every change so far. It throws status 503 without the log. */
  long catchUp() throws InterruptedException {
    return ErasuresClient.awaitRead(log());
  }

  /** After {@link #catchUp}, it has every machine that may be serving. */
  ClusterFile cluster() {
    return node.cluster().under(MapState.in(log()).latest(), node.clusterFile());
  }

  OperatorClient client(ClusterFile cluster, Duration silence) {
    return OperatorClient.asNode(cluster, node.id(), silence);
  }

  /** Without TLS nothing proves an origin, so it shows the credential that it was shown. */
  OperatorClient clientFor(Request asked, ClusterFile cluster, Duration silence) {
    return OperatorClient.asNode(
        cluster,
        node.id(),
        asked.header("authorization").filter(_ -> !cluster.settings().tls()),
        silence);
  }

  /** It may have been unpublished since. The first digits of an id do, as tables print them. */
  Version version(String idOrTitle) {
    ShowCatalogue catalogue = log().part(ShowCatalogue.KIND);
    return catalogue
        .version(idOrTitle)
        .or(() -> byShortId(catalogue, idOrTitle.toLowerCase(Locale.ROOT)))
        .orElseThrow(() -> new HttpError(404, "no show has this id or title"));
  }

  private static Optional<Version> byShortId(ShowCatalogue catalogue, String digits) {
    if (digits.length() < SHORT_ID_DIGITS) {
      return Optional.empty();
    }
    List<String> ids =
        catalogue.all().stream().map(ShowEntry::id).filter(id -> id.startsWith(digits)).toList();
    if (ids.size() > 1) {
      throw new HttpError(400, "the ids of several shows begin with these digits");
    }
    return ids.stream().findAny().flatMap(catalogue::version);
  }
}
