package com.lumendome.cli.access;

import com.lumendome.cli.common.AccessReport;
import com.lumendome.cli.common.ClusterArgument;
import com.lumendome.cli.common.ExitStatus;
import com.lumendome.cli.common.JsonOption;
import com.lumendome.config.ClusterFile;
import com.lumendome.control.Format;
import com.lumendome.control.Outcome;
import com.lumendome.control.client.ControlClient;
import com.lumendome.state.access.AccessChange;
import com.lumendome.state.access.AccessState;
import com.lumendome.state.access.RevocationKey;
import com.lumendome.state.catalogue.CatalogueClient;
import com.lumendome.tickets.AccessClient;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "revoke",
    description =
        "Ends the tickets that a viewer or an order has so far, and any viewing under way.")
public final class RevokeCommand implements Callable<Integer> {
  @Mixin private ClusterArgument clusterFile;
  @Mixin private JsonOption output;

  @Option(
      names = "--viewer",
      paramLabel = "NAME",
      description = "The name in its tickets, letter for letter.")
  private @Nullable String viewer;

  @Option(
      names = "--order",
      paramLabel = "NUMBER",
      description = "In place of a viewer: the tickets that were sold under this number.")
  private @Nullable String order;

  @Option(
      names = "--show",
      paramLabel = "SHOW",
      description = "Only this show: an id, or a title for all its versions. Default: every show.")
  private @Nullable String show;

  @Spec private CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    ClusterFile cluster = clusterFile.readAloneOrLastGood();
    try (ControlClient log = new ControlClient(cluster)) {
      List<String> keys =
          RevocationKey.allOf(order, viewer, show, new CatalogueClient(log)::toRevoke);
      if (order != null) {
        log.require(Format.OF_0_7, "the revocation of an order");
      }
      Outcome.Committed done = new AccessChange.Revocation(keys).proposeTo(log).join().orThrow();
      AccessClient.Delivery delivery =
          AccessClient.confirmEverywhere(
              clusterFile.readCommitted(), AccessReport.TIMEOUT, done.index(), List.of());
      int status =
          AccessReport.print(
              delivery,
              "Revoked the tickets of %s%s. Logs say %s. Connections ended: %d."
                  .formatted(
                      viewer == null ? "the order '" + order + "'" : "'" + viewer + "'",
                      show == null ? "" : " for " + show,
                      RevocationKey.describe(
                          viewer == null ? keys.getFirst() : RevocationKey.of(viewer)),
                      delivery.connectionsEnded()),
              spec.commandLine(),
              output);
      if (AccessState.cameBeforeGate(done)) {
        spec.commandLine()
            .getErr()
            .println(
                "lumen: during an upgrade this can miss a ticket whose sale a restore has lost. Repeat it after 'lumen upgrade finish'");
        return ExitStatus.FAILED;
      }
      return status;
    }
  }
}
