package com.lumendome.cli.viewings;

import com.lumendome.cli.common.AccessReport;
import com.lumendome.media.BadInputException;
import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.control.ControlClient;
import com.lumendome.node.http.OperatorClient;
import com.lumendome.node.tickets.AccessChange;
import com.lumendome.node.tickets.AccessClient;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The sites that have left the cluster file with viewing records, which no command can reach. */
public record RemovedSites(ClusterFile cluster) {
  /** A line for each. They are looked for beside the command's own work, as nodes may be silent. */
  public CompletableFuture<List<String>> describe() {
    return CompletableFuture.supplyAsync(
        () -> {
          try (OperatorClient client = new OperatorClient(cluster, AccessReport.TIMEOUT)) {
            return new AccessClient(cluster, client)
                .sitesLeftBehind().stream().map(RemovedSites::advice).toList();
          }
        },
        Thread::startVirtualThread);
  }

  void forget(String site) {
    try (OperatorClient client = new OperatorClient(cluster, AccessReport.TIMEOUT);
        ControlClient log = new ControlClient(cluster)) {
      if (!new AccessClient(cluster, client).sitesLeftBehind().contains(site)) {
        throw new BadInputException(
            "no node that answers remembers a site '%s' that has left the cluster file"
                .formatted(site));
      }
      new AccessChange.SiteDisk(site, false).proposeTo(log).join().orThrow();
    }
  }

  private static String advice(String site) {
    return ("the site %s has left the cluster file, and its viewing records stay on its disk. Put"
            + " it back, or erase its data folder and run 'lumen viewings CLUSTER.yaml"
            + " --forget-site %1$s'. If another site uses that folder now, run only that")
        .formatted(site);
  }
}
