package com.lumendome.cli.nodes;

import com.lumendome.cli.common.ClusterArgument;
import com.lumendome.cli.common.ExitStatus;
import com.lumendome.config.Address;
import com.lumendome.host.Background;
import com.lumendome.host.LogQueue;
import com.lumendome.web.Dashboard;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "dashboard", description = "Serves a live view of a cluster, until stopped.")
public final class DashboardCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Mixin private ClusterArgument clusterFile;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      defaultValue = "127.0.0.1:7080",
      description = "Where to listen (default: ${DEFAULT-VALUE}).")
  private String listen;

  @Option(
      names = "--certificate",
      paramLabel = "FILE.pem",
      description = "A certificate chain and its key, for TLS. Needed on any address but loopback.")
  private @Nullable Path certificate;

  @Override
  public Integer call() throws IOException, InterruptedException {
    LogQueue.install();
    Background.endProcessOnBug();
    try (Dashboard dashboard =
        Dashboard.start(
            clusterFile.path(), Address.parse(listen), Optional.ofNullable(certificate))) {
      spec.commandLine().getOut().println("Dashboard: " + dashboard.link());
      Thread.currentThread().join();
    }
    return ExitStatus.OK;
  }
}
