package com.lumendome.system.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.auction.Auction;
import com.lumendome.cli.Lumen;
import com.lumendome.config.Role;
import com.lumendome.edge.server.EdgeServer;
import com.lumendome.keys.LocalCluster;
import com.lumendome.node.Node;
import com.lumendome.origin.OriginServer;
import com.lumendome.seats.RegistrarServer;
import com.lumendome.storefront.StorefrontRoutes;
import com.lumendome.traces.server.TraceServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Runs an operator's command in the test's own process, which saves starting a JVM for each. */
public final class InProcess {
  private InProcess() {}

  /** Writes {@code cluster.yaml} and the keys, for one site on free ports and very small tiles. */
  public static void init(Path folder) throws IOException {
    init(folder, 1);
  }

  public static void init(Path folder, int sites) throws IOException {
    int port = LocalCluster.freePorts(LocalCluster.ports(sites));
    lumen(folder, 0, "init", "--port=" + port, "--sites=" + sites, "--byte-scale=0.01");
  }

  /** Runs a whole node in this process. */
  public static Node start(Path file, String id, Role role) throws IOException {
    Node node = new Node(file, id, role);
    switch (role) {
      case EDGE -> new EdgeServer(node, new Auction(), null);
      case TRACES -> TraceServer.start(node);
      case REGISTRAR -> RegistrarServer.start(node);
      case ORIGIN -> {
        StorefrontRoutes.install(node, OriginServer.install(node));
        node.start();
      }
    }
    return node;
  }

  /** Puts the cluster file after the command, and returns all that was printed. */
  public static String lumen(Path clusterFile, int status, String command, String... arguments) {
    List<String> words = new ArrayList<>(List.of(command.split(" ")));
    words.add(clusterFile.toString());
    words.addAll(List.of(arguments));
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output, true);
    int ended =
        Lumen.commandLine().setOut(writer).setErr(writer).execute(words.toArray(String[]::new));
    assertThat(ended).as(output::toString).isEqualTo(status);
    return output.toString().strip();
  }
}
