package com.lumendome.storefront;

import com.lumendome.config.ClusterFile;
import com.lumendome.control.ControlLog;
import com.lumendome.node.Node;
import com.lumendome.node.control.ErasuresClient;
import com.lumendome.state.catalogue.ShowCatalogue;
import com.lumendome.state.catalogue.Version;
import com.lumendome.state.map.MapState;
import com.lumendome.tickets.NodeAccess;
import com.lumendome.transport.client.OperatorClient;
import com.lumendome.transport.http.HttpError;
import com.lumendome.transport.http.Request;
import java.time.Duration;

/** How an origin asks the rest of the cluster on a shop's behalf. Calls block. */
record Inquiry(Node node, NodeAccess access) {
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

  /** It may have been unpublished since. */
  Version version(String idOrTitle) {
    return log()
        .part(ShowCatalogue.KIND)
        .version(idOrTitle)
        .orElseThrow(() -> new HttpError(404, "no show has this id or title"));
  }
}
