package com.lumendome.system.cluster;

import static org.awaitility.Awaitility.await;

import com.lumendome.config.ClusterFile;
import com.lumendome.keys.LocalCluster;
import com.lumendome.node.Node;
import com.lumendome.transport.http.HttpError;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.awaitility.core.ThrowingRunnable;

/** A new cluster on loopback, whose nodes a test starts and stops in its own process. */
public final class InProcessCluster implements AutoCloseable {
  private final Map<String, Node> nodes = new HashMap<>();
  private final Path file;

  public InProcessCluster(Path folder, int sites) throws IOException {
    file = folder.resolve("cluster.yaml");
    LocalCluster.create(file, sites);
  }

  private InProcessCluster(Path file) {
    this.file = file;
  }

  /** One whose file is as an operator has it. */
  public static InProcessCluster madeByInit(Path folder, int sites) throws IOException {
    int port = LocalCluster.freePorts(LocalCluster.ports(sites));
    InProcess.lumen(folder, 0, "init", "--port=" + port, "--sites=" + sites, "--byte-scale=0.01");
    return new InProcessCluster(folder.resolve("cluster.yaml"));
  }

  /** It waits through failed assertions and a node's "not yet". Any other exception fails. */
  public static void soon(ThrowingRunnable holds) {
    await()
        .atMost(Duration.ofSeconds(60))
        .ignoreExceptionsMatching(e -> e instanceof HttpError error && error.status() == 503)
        .untilAsserted(holds);
  }

  public Path file() {
    return file;
  }

  public ClusterFile cluster() {
    return ClusterFile.read(file);
  }

  public void start(String... ids) throws IOException {
    for (String id : ids) {
      nodes.put(id, InProcess.start(file, id, cluster().member(id).role()));
    }
  }

  public Node node(String id) {
    return Objects.requireNonNull(nodes.get(id));
  }

  public void stop(String... ids) {
    Stream.of(ids).map(nodes::remove).forEach(Node::close);
  }

  public String lumen(int status, String command, String... arguments) {
    return InProcess.lumen(file, status, command, arguments);
  }

  @Override
  public void close() {
    nodes.values().forEach(Node::close);
  }
}
