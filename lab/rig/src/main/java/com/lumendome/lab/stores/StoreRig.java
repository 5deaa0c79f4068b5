package com.lumendome.lab.stores;

import com.lumendome.config.Address;
import com.lumendome.config.ClusterFile;
import com.lumendome.config.Member;
import com.lumendome.config.Role;
import com.lumendome.config.Settings;
import com.lumendome.config.SiteSpec;
import com.lumendome.keys.KeyMaker;
import com.lumendome.keys.LocalCluster;
import com.lumendome.machine.PeerMachine;
import com.lumendome.node.Node;
import com.lumendome.node.NodeLauncher;
import com.lumendome.seats.RegistrarServer;
import com.lumendome.traces.TraceRelay;
import com.lumendome.traces.UploadResult;
import com.lumendome.traces.wire.Entry;
import com.lumendome.transport.client.OperatorClient;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * Groups of trace stores on loopback with TLS, each store a process. This process holds the control
 * log, and sites that do nothing but relay uploads. Stores are named {@code traces1}, {@code
 * traces2} and so on.
 */
public final class StoreRig implements AutoCloseable {
  private static final long READY_NS = Duration.ofMinutes(30).toNanos();

  /** Its relay belongs to the node's loop. */
  private static final class Site implements PeerMachine {
    final Node node;
    TraceRelay relay;

    Site(Node node) {
      this.node = node;
      relay = new TraceRelay(node.cluster().traceIds(), node.peers());
    }

    @Override
    public void receive(String from, byte[] message, long nowUs) {
      relay.receive(from, message, nowUs);
    }

    @Override
    public void tick(long nowUs) {
      relay.tick(nowUs);
    }
  }

  private final Path folder;
  private final String classPath;
  private final ClusterFile cluster;
  private final Map<String, Process> processes = new HashMap<>();
  private final List<Node> registrars = new ArrayList<>();
  private final List<Site> sites = new ArrayList<>();

  /**
   * Writes the cluster file and keys, unless the folder has them, and starts the sites. The stores
   * are not yet started.
   */
  public StoreRig(Path folder, int groups, int siteCount, String classPath) throws IOException {
    this.classPath = classPath;
    this.folder = folder;
    if (Files.notExists(clusterFile())) {
      layOut(groups, siteCount).write(clusterFile());
    }
    cluster = ClusterFile.read(clusterFile());
    KeyMaker.issueMissing(cluster);
    for (String id : cluster.registrarIds().getFirst()) {
      registrars.add(new Node(clusterFile(), id, Role.REGISTRAR));
      RegistrarServer.start(registrars.getLast());
    }
    for (SiteSpec spec : cluster.sites()) {
      Node node = new Node(clusterFile(), spec.id(), Role.EDGE);
      Site site = new Site(node);
      sites.add(site);
      node.loop().start(site, 25_000);
    }
  }

  private ClusterFile layOut(int groups, int siteCount) throws IOException {
    int usualPorts = LocalCluster.ports(siteCount);
    int firstPort = LocalCluster.freePorts(usualPorts + 3 * groups);
    ClusterFile usual = LocalCluster.of(Settings.defaults(folder), siteCount, firstPort);
    List<List<Member>> storeGroups =
        IntStream.range(0, 3 * groups)
            .mapToObj(
                i ->
                    new Member(
                        "traces" + (i + 1),
                        Role.TRACES,
                        Address.loopback(firstPort + usualPorts + i)))
            .gather(Gatherers.windowFixed(3))
            .toList();
    return new ClusterFile(
        usual.settings(), usual.origins(), usual.registrarGroups(), storeGroups, usual.sites());
  }

  public Path clusterFile() {
    return folder.resolve("cluster.yaml");
  }

  public ClusterFile cluster() {
    return cluster;
  }

  public List<String> stores() {
    return cluster.traceIds().stream().flatMap(List::stream).toList();
  }

  /** Starts the stores, and returns when they have caught up. */
  public void start(List<String> stores) throws IOException, InterruptedException {
    for (String store : stores) {
      List<String> command = NodeLauncher.command(cluster, clusterFile(), store, classPath);
      processes.put(
          store,
          new ProcessBuilder(command)
              .redirectErrorStream(true)
              .redirectOutput(Redirect.appendTo(folder.resolve(store + ".log").toFile()))
              .start());
    }
    long startNs = System.nanoTime();
    try (OperatorClient operator = new OperatorClient(cluster, Duration.ofSeconds(2))) {
      while (!stores.stream().allMatch(operator::isReady)) {
        if (System.nanoTime() - startNs > READY_NS
            || !stores.stream().map(this::process).allMatch(Process::isAlive)) {
          throw new IOException(stores + " did not become ready; see the logs in " + folder);
        }
        Thread.sleep(50);
      }
    }
  }

  public Process process(String store) {
    return Objects.requireNonNull(processes.get(store), store);
  }

  public void kill(String store) {
    process(store).destroyForcibly().onExit().join();
  }

  /** Uploads through a site, which the viewer's name picks. */
  public CompletableFuture<UploadResult> upload(Entry.Chunk chunk) {
    CompletableFuture<UploadResult> result = new CompletableFuture<>();
    Site site = sites.get(Math.floorMod(chunk.viewer().hashCode(), sites.size()));
    site.node
        .loop()
        .execute(
            nowUs ->
                site.relay.upload(
                    chunk.show(), chunk.viewer(), chunk.bytes(), result::complete, nowUs));
    return result;
  }

  /** The sites forget their crowd maps. No upload may be under way. */
  public void emptyRelays() {
    for (Site site : sites) {
      site.node
          .loop()
          .call(_ -> site.relay = new TraceRelay(cluster.traceIds(), site.node.peers()))
          .join();
    }
  }

  /** Of all stores' processes together. */
  public double cpuSeconds() {
    return stores().stream()
        .map(store -> process(store).info().totalCpuDuration().orElse(Duration.ZERO))
        .mapToDouble(cpu -> cpu.toMillis() / 1e3)
        .sum();
  }

  /** Runs work with that site's relay, on its thread. */
  public <T> CompletableFuture<T> atSite(int site, BiFunction<TraceRelay, Long, T> work) {
    return sites.get(site).node.loop().call(nowUs -> work.apply(sites.get(site).relay, nowUs));
  }

  @Override
  public void close() {
    processes.keySet().forEach(this::kill);
    sites.forEach(site -> site.node.close());
    registrars.forEach(Node::close);
  }
}
