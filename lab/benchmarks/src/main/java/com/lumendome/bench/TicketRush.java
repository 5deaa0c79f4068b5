package com.lumendome.bench;

import com.lumendome.bench.load.ProductJar;
import com.lumendome.config.ClusterFile;
import com.lumendome.config.Role;
import com.lumendome.config.SiteSpec;
import com.lumendome.host.files.Folders;
import com.lumendome.keys.Keys;
import com.lumendome.keys.LocalCluster;
import com.lumendome.keys.TicketAlgorithm;
import com.lumendome.keys.TicketKeys;
import com.lumendome.keys.Tickets;
import com.lumendome.machine.PeerMachine;
import com.lumendome.node.Node;
import com.lumendome.origin.publishing.Publisher;
import com.lumendome.origin.sales.TicketOffice;
import com.lumendome.routing.FleetGossip;
import com.lumendome.routing.FleetMap;
import com.lumendome.routing.HeldShows;
import com.lumendome.routing.SiteLoad;
import com.lumendome.transport.MachineLoop;
import com.lumendome.transport.client.OperatorClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Buys tickets from a real origin for viewers all over the earth, and checks each. The sites only
 * tell of themselves, from this process, so that the origin routes as it would in a whole fleet.
 */
@Command(name = "rush", description = "Times the sale and routing of many tickets by one origin.")
final class TicketRush implements Callable<Integer> {
  private static final String ORIGIN = "origin1";

  @Option(names = "--orders", description = "Of 5,000 tickets each.")
  int orders = 40;

  @Option(names = "--at-once", description = "Orders under way.")
  int atOnce = 4;

  @Option(names = "--sites", description = "In the fleet.")
  int sites = 240;

  @Option(names = "--origin-cores", required = true, description = "As for taskset, such as 0-7.")
  String cores = "";

  @Option(names = "--algorithm", description = "Of the ticket key.")
  TicketAlgorithm algorithm = TicketAlgorithm.ES256;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path folder = Files.createTempDirectory("lumen-rush");
    Path file = folder.resolve("cluster.yaml");
    SplittableRandom random = new SplittableRandom();
    LocalCluster.create(file, sites);
    Files.writeString(
        file,
        Pattern.compile("(?m)^( +)link_mbps: .*")
            .matcher(Files.readString(file))
            .replaceAll(_ -> "$0\n$1location: " + anywhere(random)));
    ClusterFile cluster = ClusterFile.read(file);
    new TicketKeys(new Keys(cluster.settings().keys()), InstantSource.system())
        .add(Duration.ZERO, algorithm);
    new Publisher(cluster.settings().shows()).publish("bench", 1, 1, 1, _ -> {});
    List<Process> processes = new ArrayList<>();
    List<Node> fleet = new ArrayList<>();
    try (OperatorClient client = new OperatorClient(cluster, Duration.ofMinutes(2))) {
      for (String id : List.of(ORIGIN, "registrar1", "registrar2", "registrar3")) {
        List<String> command =
            new ArrayList<>(id.equals(ORIGIN) ? List.of("taskset", "-c", cores) : List.of());
        command.addAll(ProductJar.nodeCommand(cluster, file, id));
        processes.add(
            new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.DISCARD).start());
      }
      for (SiteSpec site : cluster.sites()) {
        fleet.add(emptySite(file, site.id()));
      }
      while (processes.getFirst().isAlive() && !client.isReady(ORIGIN)) {
        Thread.sleep(200);
      }
      Thread.sleep(Duration.ofSeconds(10));
      try (HealthProbe health = new HealthProbe(file, ORIGIN)) {
        measure(client, processes.getFirst(), health, fleet.getFirst().tickets(), random);
      }
    } finally {
      processes.forEach(Process::destroyForcibly);
      fleet.parallelStream().forEach(Node::close);
      Folders.delete(folder);
    }
    return 0;
  }

  private void measure(
      OperatorClient client,
      Process origin,
      HealthProbe health,
      Tickets keys,
      SplittableRandom random)
      throws IOException, InterruptedException {
    List<Map<String, Object>> all =
        IntStream.range(0, orders)
            .mapToObj(
                order ->
                    Map.<String, Object>of(
                        "show", "bench",
                        "viewers",
                            IntStream.range(0, TicketOffice.MAX_BATCH)
                                .mapToObj(i -> order + "-" + i)
                                .toList(),
                        "location",
                            Stream.generate(() -> anywhere(random))
                                .limit(TicketOffice.MAX_BATCH)
                                .toList()))
            .toList();
    Duration cpuBefore = origin.info().totalCpuDuration().orElseThrow();
    long startNs = System.nanoTime();
    CompletableFuture<List<TicketOffice.Issued>> sales =
        CompletableFuture.supplyAsync(
            () ->
                all.stream()
                    .gather(
                        Gatherers.mapConcurrent(
                            atOnce, (Map<String, Object> order) -> buy(client, order)))
                    .toList(),
            Thread::startVirtualThread);
    var _ = sales.join();
    double tookS = (System.nanoTime() - startNs) / 1e9;
    Duration cpu = origin.info().totalCpuDuration().orElseThrow().minus(cpuBefore);
    long slowestMs = health.slowestMs();
    long good =
        sales.join().parallelStream()
            .flatMap(sale -> sale.tickets().stream())
            .map(ticket -> keys.verify(ticket).viewer())
            .distinct()
            .count();
    long homes =
        sales.join().stream()
            .flatMap(sale -> Objects.requireNonNull(sale.sites()).stream())
            .map(List::getFirst)
            .distinct()
            .count();
    System.out.printf(
        "%,d good tickets for %d homes in %.1f s, at %d us of CPU each; health took at most %d ms%n",
        good, homes, tookS, cpu.toNanos() / 1_000 / good, slowestMs);
  }

  private static TicketOffice.Issued buy(OperatorClient client, Map<String, Object> order) {
    try {
      return client.post(ORIGIN, TicketOffice.ISSUE_PATH, order, TicketOffice.Issued.class);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Node emptySite(Path file, String id) throws IOException {
    Node node = new Node(file, id, Role.EDGE);
    PeerMachine idle =
        new PeerMachine() {
          @Override
          public void receive(String from, byte[] message, long nowUs) {}

          @Override
          public void tick(long nowUs) {}
        };
    FleetGossip gossip =
        new FleetGossip(id, FleetMap.of(node.cluster()), node.peers(), MachineLoop.nowUs());
    node.start();
    node.loop()
        .start(gossip.beside(idle, _ -> new SiteLoad(true, 0, 0), _ -> HeldShows.NONE), 50_000);
    return node;
  }

  private static List<Double> anywhere(SplittableRandom random) {
    return List.of(random.nextInt(-600, 600) / 10.0, random.nextInt(-1_800, 1_800) / 10.0);
  }
}
