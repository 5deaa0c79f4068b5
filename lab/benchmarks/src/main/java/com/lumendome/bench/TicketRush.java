package com.lumendome.bench;

import com.lumendome.bench.load.ProductJar;
import com.lumendome.config.ClusterFile;
import com.lumendome.config.Role;
import com.lumendome.config.SiteSpec;
import com.lumendome.host.files.Folders;
import com.lumendome.keys.Keys;
import com.lumendome.keys.LocalCluster;
import com.lumendome.keys.Ticket;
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
import java.util.concurrent.atomic.AtomicInteger;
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

  /** A sale reads no tile. */
  private static final double BYTE_SCALE = 0.001;

  private static final int PUBLISHED_AT_ONCE = 16;

  private record Sale(TicketOffice.Issued issued, long tookNs) {}

  @Option(names = "--orders", description = "How many.")
  int orders = 40;

  @Option(names = "--tickets", description = "In each order.")
  int tickets = TicketOffice.MAX_BATCH;

  @Option(
      names = "--shows",
      description =
          "In the catalogue. Orders name them by title, a few far more often than the rest.")
  int shows = 1;

  @Option(
      names = "--rounds",
      description = "How often all that is sold. The first warms the origin's code up.")
  int rounds = 1;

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
            .replaceAll(_ -> "$0\n$1location: " + anywhere(random))
            .replaceFirst("byte_scale: .*", "byte_scale: " + BYTE_SCALE));
    ClusterFile cluster = ClusterFile.read(file);
    new TicketKeys(new Keys(cluster.settings().keys()), InstantSource.system())
        .add(Duration.ZERO, algorithm);
    List<String> ids =
        IntStream.range(0, shows)
            .boxed()
            .gather(
                Gatherers.mapConcurrent(
                    PUBLISHED_AT_ONCE, (Integer show) -> publish(cluster, show)))
            .toList();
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
      for (int round = 0; round < rounds; round++) {
        try (HealthProbe health = new HealthProbe(file, ORIGIN)) {
          measure(client, processes, health, fleet.getFirst().tickets(), ids, random);
        }
      }
    } finally {
      processes.forEach(Process::destroyForcibly);
      fleet.parallelStream().forEach(Node::close);
      Folders.delete(folder);
    }
    return 0;
  }

  /** Each in a folder of its own, since a publisher reads those that are there. */
  private static String publish(ClusterFile cluster, int show) {
    Path apart = cluster.settings().data().resolve("show" + show);
    try {
      String id =
          new Publisher(apart).publish("show" + show, show, 1, BYTE_SCALE, _ -> {}).id().toString();
      Files.move(
          apart.resolve(id), Files.createDirectories(cluster.settings().shows()).resolve(id));
      return id;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The origin is the first of the processes, and the registrars are the rest. */
  private void measure(
      OperatorClient client,
      List<Process> processes,
      HealthProbe health,
      Tickets keys,
      List<String> showIds,
      SplittableRandom random)
      throws IOException, InterruptedException {
    // Zipf's law, with an exponent of 1.
    int[] wanted =
        random.doubles(orders).mapToInt(draw -> (int) Math.pow(shows + 1, draw) - 1).toArray();
    List<Map<String, Object>> all =
        IntStream.range(0, orders)
            .mapToObj(
                order ->
                    Map.<String, Object>of(
                        "show", "show" + wanted[order],
                        "viewers",
                            IntStream.range(0, tickets).mapToObj(i -> order + "-" + i).toList(),
                        "location",
                            Stream.generate(() -> anywhere(random)).limit(tickets).toList()))
            .toList();
    Sale[] sales = new Sale[orders];
    AtomicInteger next = new AtomicInteger();
    long originBeforeUs = cpuUs(processes.subList(0, 1));
    long allBeforeUs = cpuUs(processes);
    long startNs = System.nanoTime();
    Runnable storefront =
        () -> {
          for (int order; (order = next.getAndIncrement()) < orders; ) {
            sales[order] = buy(client, all.get(order));
          }
        };
    Stream.generate(() -> CompletableFuture.runAsync(storefront, Thread::startVirtualThread))
        .limit(atOnce)
        .toList()
        .forEach(CompletableFuture::join);
    double tookS = (System.nanoTime() - startNs) / 1e9;
    long originUs = cpuUs(processes.subList(0, 1)) - originBeforeUs;
    long registrarsUs = cpuUs(processes) - allBeforeUs - originUs;
    long slowestMs = health.slowestMs();
    long good =
        IntStream.range(0, orders)
            .parallel()
            .mapToLong(
                order -> countGood(keys, sales[order].issued, order, showIds.get(wanted[order])))
            .sum();
    long homes =
        Stream.of(sales)
            .flatMap(sale -> Objects.requireNonNull(sale.issued.sites()).stream())
            .map(List::getFirst)
            .distinct()
            .count();
    long[] tookNs = Stream.of(sales).mapToLong(Sale::tookNs).sorted().toArray();
    System.out.printf(
        "%,d good tickets of %,d for %d homes in %.1f s, %.0f a second; p99 %.1f ms; CPU for each %d us, and %d at registrars; health %d ms%n",
        good,
        (long) orders * tickets,
        homes,
        tookS,
        good / tookS,
        tookNs[orders * 99 / 100] / 1e6,
        originUs / good,
        registrarsUs / good,
        slowestMs);
  }

  private static long countGood(Tickets keys, TicketOffice.Issued issued, int order, String show) {
    return IntStream.range(0, issued.tickets().size())
        .filter(
            i -> {
              Ticket ticket = keys.verify(issued.tickets().get(i));
              return ticket.viewer().equals(order + "-" + i)
                  && ticket.show().toString().equals(show);
            })
        .count();
  }

  private static long cpuUs(List<Process> processes) {
    return processes.stream()
        .mapToLong(it -> it.info().totalCpuDuration().orElseThrow().toNanos() / 1_000)
        .sum();
  }

  private static Sale buy(OperatorClient client, Map<String, Object> order) {
    try {
      long startNs = System.nanoTime();
      TicketOffice.Issued issued =
          client.post(ORIGIN, TicketOffice.ISSUE_PATH, order, TicketOffice.Issued.class);
      return new Sale(issued, System.nanoTime() - startNs);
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
