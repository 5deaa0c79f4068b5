package com.lumendome.cli.access;

import com.lumendome.cli.common.AccessReport;
import com.lumendome.cli.common.ClusterArgument;
import com.lumendome.cli.common.ExitStatus;
import com.lumendome.cli.shows.ShowVersions;
import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.http.OperatorClient;
import com.lumendome.node.keys.Ticket;
import com.lumendome.node.tickets.AccessClient;
import com.lumendome.node.tickets.AccessRules;
import com.lumendome.node.tickets.Receipt;
import com.lumendome.node.tickets.ReceiptLog;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "revoke",
    description = "Ends the tickets that a viewer has so far, and any viewing under way.")
public final class RevokeCommand implements Callable<Integer> {
  @Mixin private ClusterArgument clusterFile;

  @Option(
      names = "--viewer",
      required = true,
      paramLabel = "NAME",
      description = "The name in its tickets, letter for letter.")
  private String viewer;

  @Option(
      names = "--show",
      paramLabel = "SHOW",
      description = "Only this show: an id, or a title for all its versions. Default: every show.")
  private @Nullable String show;

  @Spec private CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    Ticket.checkViewer(viewer);
    ClusterFile cluster = clusterFile.readOrLastGood(spec.commandLine().getErr());
    try (OperatorClient client = new OperatorClient(cluster, AccessReport.TIMEOUT)) {
      LongFunction<AccessRules> change = serial -> AccessRules.ofViewer(viewer, serial);
      Function<List<String>, List<String>> doubts = _ -> List.of();
      if (show != null) {
        String idOrTitle = show;
        ShowVersions versions = ShowVersions.ask(cluster, client);
        Set<String> ids = versions.named(idOrTitle).keySet();
        if (ids.isEmpty()) {
          throw versions.notFound(idOrTitle);
        }
        change = serial -> AccessRules.ofViewerInShows(viewer, ids, serial);
        doubts = down -> versions.doubts(idOrTitle, versions.searchedByOthers(cluster, down));
      }
      ReceiptLog receipts = ReceiptLog.of(cluster);
      long lastSerial = receipts.latest(viewer).map(Receipt::serial).orElse(0L);
      AccessClient.Delivery delivery =
          new AccessClient(cluster, client)
              .send(change, Math.max(System.currentTimeMillis(), lastSerial + 1));
      // Even a node that did not confirm it may have it.
      Receipt receipt = new Receipt(viewer, delivery.serial());
      receipts.add(receipt);
      int status =
          AccessReport.print(
              delivery,
              "Revoked the tickets of '%s'%s. Logs say %s. Connections ended: %d. Receipt: %s"
                  .formatted(
                      viewer,
                      show == null ? "" : " for " + show,
                      AccessRules.describe(AccessRules.revocationKey(viewer)),
                      delivery.connectionsEnded(),
                      receipt.text()),
              spec.commandLine());
      List<String> missed = doubts.apply(delivery.down());
      for (String why : missed) {
        spec.commandLine()
            .getErr()
            .println("lumen: a version of the title may have been missed, so repeat this: " + why);
      }
      if (status == ExitStatus.OK && !delivery.lasting()) {
        throw new IOException(AccessReport.MAY_NOT_LAST);
      }
      return missed.isEmpty() ? status : ExitStatus.FAILED;
    }
  }
}
