package com.lumendome.cli;

import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.config.Role;
import com.lumendome.node.http.OperatorClient;
import com.lumendome.node.keys.Ticket;
import com.lumendome.node.tickets.AccessClient;
import com.lumendome.node.tickets.AccessRules;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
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
final class RevokeCommand implements Callable<Integer> {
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
      if (show != null) {
        Set<String> ids = ShowVersions.ask(cluster, client).named(show).keySet();
        if (ids.isEmpty()) {
          throw ShowVersions.unknown(show);
        }
        change = serial -> AccessRules.ofViewerInShows(viewer, ids, serial);
      }
      AccessClient.Delivery delivery =
          new AccessClient(cluster, client).send(change, System.currentTimeMillis());
      int status =
          AccessReport.print(
              delivery,
              "Revoked the tickets of '%s'%s. Logs say %s. Connections ended: %d."
                  .formatted(
                      viewer,
                      show == null ? "" : " for " + show,
                      AccessRules.describe(AccessRules.revocationKey(viewer)),
                      delivery.connectionsEnded()),
              spec.commandLine());
      List<String> stoppedSites =
          delivery.down().stream().filter(id -> cluster.member(id).role() == Role.EDGE).toList();
      if (status == Lumen.OK && !stoppedSites.isEmpty() && !delivery.lasting()) {
        throw new IOException(
            String.join(", ", stoppedSites)
                + " could start without learning of this; repeat it while an origin and most registrars of the first group run");
      }
      return status;
    }
  }
}
