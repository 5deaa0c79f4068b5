package com.lumendome.cli.viewings;

import com.lumendome.cli.common.AccessReport;
import com.lumendome.config.ClusterFile;
import com.lumendome.config.SiteSpec;
import com.lumendome.control.client.ControlClient;
import com.lumendome.host.Causes;
import com.lumendome.media.BadInputException;
import com.lumendome.state.access.AccessChange;
import com.lumendome.state.map.KnownMap;
import com.lumendome.tickets.AccessClient;
import com.lumendome.tickets.SiteDisks;
import com.lumendome.transport.client.OperatorClient;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The sites that have left the cluster file with viewing records, which no command can reach. */
public record RemovedSites(KnownMap map) {
  /**
   * A line for each, or one that says why they are not known. They are looked for beside the
   * command's own work, as nodes may be silent.
   */
  public CompletableFuture<List<String>> describe() {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return ids().stream().map(RemovedSites::advice).toList();
          } catch (IOException unknown) {
            return List.of(Causes.describe(unknown));
          }
        },
        Thread::startVirtualThread);
  }

  private List<String> ids() throws IOException {
    ClusterFile cluster = map.orRefuse("it is not known which sites have viewing records");
    List<String> present = cluster.sites().stream().map(SiteSpec::id).toList();
    return map
        .usedSites()
        .or(this::askFollowers)
        .orElseThrow(() -> new IOException("no node says which sites have viewing records"))
        .stream()
        .filter(site -> !present.contains(site))
        .sorted()
        .toList();
  }

  private Optional<Set<String>> askFollowers() {
    try (OperatorClient client = new OperatorClient(map.cluster(), AccessReport.TIMEOUT)) {
      return new AccessClient(map.cluster(), client).usedSites();
    }
  }

  void forget(String site) throws IOException {
    try (ControlClient log = new ControlClient(map.cluster())) {
      if (!ids().contains(site)) {
        throw new BadInputException(
            "the cluster remembers no site '%s' that has left the cluster file".formatted(site));
      }
      new AccessChange.SiteDisk(site, false).proposeTo(log).join().orThrow();
    }
  }

  private static String advice(String site) {
    if (SiteDisks.isPlace(site)) {
      return ("the site %s has moved to another machine or folder, and its viewing records may have stayed"
              + " behind. Restart it on its old data folder, or erase that and run 'lumen viewings"
              + " CLUSTER.yaml --forget-site %1$s'")
          .formatted(site);
    }
    return ("the site %s has left the cluster file, and its viewing records stay on its disk. Put"
            + " it back, or erase its data folder and run 'lumen viewings CLUSTER.yaml"
            + " --forget-site %1$s'. If another site uses that folder now, run only that")
        .formatted(site);
  }
}
