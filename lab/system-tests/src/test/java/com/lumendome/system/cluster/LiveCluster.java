package com.lumendome.system.cluster;

import com.lumendome.config.ClusterFile;
import com.lumendome.keys.LocalCluster;
import com.lumendome.node.NodeLauncher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.UnaryOperator;

/** A cluster of a few sites under {@code lumen up}, with one small show called encore. */
public record LiveCluster(Path folder, Launched up) implements AutoCloseable {
  public static LiveCluster start(Path folder, int showSeconds)
      throws IOException, InterruptedException {
    return start(folder, showSeconds, UnaryOperator.identity());
  }

  /** {@code edit} is applied to the cluster file's text. */
  public static LiveCluster start(Path folder, int showSeconds, UnaryOperator<String> edit)
      throws IOException, InterruptedException {
    return start(folder, showSeconds, 2, edit);
  }

  public static LiveCluster start(
      Path folder, int showSeconds, int sites, UnaryOperator<String> edit)
      throws IOException, InterruptedException {
    create(folder, showSeconds, sites, edit);
    return up(folder);
  }

  /** Starts nothing, so that a test can encode a film while no node takes its cores. */
  public static void create(Path folder, int showSeconds, int sites, UnaryOperator<String> edit)
      throws IOException, InterruptedException {
    int port = LocalCluster.freePorts(LocalCluster.ports(Math.max(3, sites)));
    Launched.lumen(folder, "init", folder, "--port", port, "--sites", sites, "--byte-scale", "0.05")
        .exitsWith(0);
    Path file = folder.resolve("cluster.yaml");
    // A site with more memory is a large one, and would rehearse on the test's cores for a minute.
    String small = "cache_memory_mb: " + NodeLauncher.SMALL_CACHE_MB;
    Files.writeString(
        file,
        edit.apply(Files.readString(file)).replaceAll("(?m)^( +)link_mbps: .*", "$0\n$1" + small));
    Launched.lumen(folder, "publish", "cluster.yaml", "encore", "--seconds", showSeconds)
        .exitsWith(0);
  }

  public static LiveCluster up(Path folder) throws IOException, InterruptedException {
    LiveCluster cluster = new LiveCluster(folder, Launched.lumen(folder, "up", "cluster.yaml"));
    cluster.up.awaitOutput("nodes are ready");
    return cluster;
  }

  public String ticket(String viewer) throws IOException, InterruptedException {
    return ticket("encore", viewer);
  }

  public String ticket(String show, String viewer) throws IOException, InterruptedException {
    return Launched.lumen(folder, "ticket", "cluster.yaml", show, viewer).exitsWith(0).strip();
  }

  public String address(String site) {
    return "wss://" + ClusterFile.read(folder.resolve("cluster.yaml")).site(site).viewerAddress();
  }

  public Path authority() {
    return folder.resolve("keys/public/ca.pem");
  }

  /** Kills a node, which {@code up} then starts again. */
  public void kill(String id) {
    node(id).destroyForcibly();
  }

  /** Asks a node to stop. */
  public void terminate(String id) {
    node(id).destroy();
  }

  /** Freezes a node until it is killed. */
  public void freeze(String id) throws IOException, InterruptedException {
    new ProcessBuilder("sh", "-c", "kill -STOP " + node(id).pid()).start().waitFor();
  }

  /** Freezes a node for a while. */
  public void pause(String id, Duration time) throws IOException, InterruptedException {
    pause(node(id), time);
  }

  public static void pause(ProcessHandle process, Duration time)
      throws IOException, InterruptedException {
    String script =
        "kill -STOP %d; sleep %dE-3; kill -CONT %1$d".formatted(process.pid(), time.toMillis());
    new ProcessBuilder("sh", "-c", script).start().waitFor();
  }

  private ProcessHandle node(String id) {
    return up.process()
        .children()
        .filter(node -> node.info().commandLine().orElse("").endsWith(" " + id))
        .findFirst()
        .orElseThrow();
  }

  @Override
  public void close() {
    up.process().descendants().forEach(ProcessHandle::destroyForcibly);
    up.close();
  }
}
