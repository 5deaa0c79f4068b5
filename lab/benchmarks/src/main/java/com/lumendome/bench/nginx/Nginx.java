package com.lumendome.bench.nginx;

import static com.lumendome.bench.nginx.NginxSite.SITE;
import static com.lumendome.config.SiteSpec.MBPS_A_VIEWER;

import com.lumendome.bench.Bench;
import com.lumendome.bench.nginx.ServedShow.Wanted;
import com.lumendome.config.Address;
import com.lumendome.config.ClusterFile;
import com.lumendome.config.Settings;
import com.lumendome.config.SiteMachines;
import com.lumendome.host.files.Folders;
import com.lumendome.keys.KeyMaker;
import com.lumendome.keys.Keys;
import com.lumendome.keys.LocalCluster;
import com.lumendome.keys.Tls;
import com.lumendome.lab.run.net.KernelNetwork;
import com.lumendome.lab.run.net.NearLinks;
import com.lumendome.lab.run.net.OwnNamespace;
import com.lumendome.lab.run.net.PacketPaths;
import com.lumendome.lab.run.net.RunNetwork;
import com.lumendome.lab.run.net.ViewerLinks;
import com.lumendome.lab.run.os.Children;
import com.lumendome.lab.run.os.Cores;
import com.lumendome.lab.run.os.Tool;
import com.lumendome.lab.run.shows.ShowCache;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.lab.scenario.ScenarioReader;
import com.lumendome.media.Grid;
import com.lumendome.origin.storage.ShowFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Prints a row for each way of filling one site's link. */
@Command(
    name = "nginx",
    aliases = "yardstick",
    description =
        "Compares the edge's CPU with nginx's, and with a program that only encrypts and sends.")
public final class Nginx implements Callable<Integer> {
  /** Of a viewer's 625 kB a second, what leaves the link as full as the edge does. */
  private static final int BYTES_A_SECOND = 578_000;

  /** About what nginx's head and a part-filled packet add to an answer. */
  private static final int ANSWER_OVERHEAD_BYTES = 260;

  private static final int RANGE_OVERHEAD_BYTES = 35;

  /**
   * nginx sends each answer by itself, and the far network cannot carry a full link of such small
   * batches. So it serves one far viewer in this many, and the cores for 10 Gbps are scaled up.
   */
  private static final int FAR_NGINX_PARTS = 3;

  private static final Duration SETTLE = Yardstick.JOINING.plusSeconds(4);
  private static final String ROW = "%-7s %-9s %-17s %-4s %5s %5s %8s %13s  %s%n";

  enum Server {
    YARDSTICK,
    NGINX,
    EDGE
  }

  enum Network {
    KERNEL,
    FAR
  }

  /** How tiles are asked for. */
  enum Way {
    TILES(false, false),
    TILES_PIPELINED(false, true),
    PACKED(true, false),
    PACKED_PIPELINED(true, true);

    private final boolean packed;
    private final boolean pipelined;

    Way(boolean packed, boolean pipelined) {
      this.packed = packed;
      this.pipelined = pipelined;
    }
  }

  @Option(names = "--viewers", description = "The link has 5 Mbps for each.")
  private int viewers = 2_000;

  @Option(
      names = "--lone",
      description = "Scatters the viewers over two two-hour shows, which are served from disk.")
  private boolean lone;

  @Option(names = "--seconds", description = "Measured for each row.")
  private int seconds = 8;

  @Option(names = "--edge-seconds", description = "Of each of the edge's runs; 0 for none.")
  private int edgeSeconds = 40;

  @Option(
      names = "--ways",
      split = ",",
      description = "Of asking nginx: ${COMPLETION-CANDIDATES}. Far viewers always pipeline.")
  private List<Way> ways = List.of(Way.values());

  @Option(names = "--workers", description = "nginx's worker processes, each with a core.")
  private int workers = 8;

  @Option(names = "--cores", description = "The edge's, and the yardstick's.")
  private int cores = 4;

  @Option(names = "--servers", split = ",", description = "${COMPLETION-CANDIDATES}.")
  private List<Server> servers = List.of(Server.values());

  @Option(names = "--networks", split = ",", description = "${COMPLETION-CANDIDATES}.")
  private List<Network> networks = List.of(Network.values());

  @Option(
      names = "--tls",
      arity = "1",
      paramLabel = "true|false",
      split = ",",
      description = "For nginx and the edge.")
  private List<Boolean> tlsChoices = List.of(false, true);

  @Option(names = "--congestion", split = ",", description = "The yardstick's congestion controls.")
  private List<String> congestions = List.of("reno");

  /** The rows to measure in this namespace. */
  @Option(names = "--inside", hidden = true)
  private Map<Network, Server> inside = Map.of();

  @Spec private CommandSpec spec;

  @Override
  public Integer call() throws Exception {
    Path scratch = Files.createTempDirectory("lumen-nginx");
    try {
      Path scenario = Files.writeString(scratch.resolve("scenario.yaml"), scenario());
      boolean right = true;
      for (Map.Entry<Network, Server> rows : inside.entrySet()) {
        right &= serve(rows.getKey(), rows.getValue(), ScenarioReader.read(scenario), scratch);
      }
      return right && (!inside.isEmpty() || allRows(scenario)) ? 0 : 1;
    } finally {
      Folders.delete(scratch);
    }
  }

  /** That of scenarios/full-site.yaml, or of scenarios/lone-viewers.yaml. */
  private String scenario() {
    return """
        name: beside-nginx
        seed: 7301
        duration_s: %d
        generate: {viewers: %d, site_cores: [%d], %s}
        %s
        """
        .formatted(
            Math.max(edgeSeconds, 10),
            viewers,
            cores,
            lone
                ? "timing: scattered, shows: 2, show_seconds: 7200, join_over_s: 5, history: 0"
                : "timing: spread, show_seconds: 60",
            lone ? "cache: {memory_mb: 2048, disk_mb: 400000, warm: true}" : "");
  }

  private boolean allRows(Path scenario) throws IOException, InterruptedException {
    System.out.printf(
        ROW,
        "network",
        "server",
        "asked",
        "TLS",
        "Gbps",
        "cores",
        "arrivals",
        "both/10 Gbps",
        "checked");
    List<String> arguments = spec.root().commandLine().getParseResult().originalArgs();
    boolean right = true;
    for (Network network : networks) {
      for (Server server : servers) {
        List<String> rows = Tool.concat(arguments, List.of("--inside=" + network + "=" + server));
        right &=
            server == Server.EDGE
                ? edgeRows(network, scenario)
                : OwnNamespace.enter(Bench.class, rows) == 0;
      }
    }
    return right;
  }

  private boolean edgeRows(Network network, Path scenario)
      throws IOException, InterruptedException {
    boolean right = true;
    for (boolean tls : edgeSeconds == 0 ? List.<Boolean>of() : tlsChoices) {
      List<String> options =
          Tool.concat(List.of("--network=" + name(network)), tls ? List.of() : List.of("--plain"));
      Optional<EdgeRun> run = EdgeRun.play(scenario, Math.max(edgeSeconds, 10), seconds, options);
      run.ifPresent(held -> print(network, Server.EDGE, "bids", tls, held.load(), held.checked()));
      right &= run.isPresent();
    }
    return right;
  }

  /** Gives the server the last cores, and the network that a run would give an edge. */
  private boolean serve(Network kind, Server server, Scenario scenario, Path scratch)
      throws Exception {
    Cores all = Cores.allowed();
    int shared = all.count() - (server == Server.NGINX ? workers : cores);
    if (shared < 1) {
      System.err.println("The server leaves the viewers no core; lower --cores or --workers.");
      return false;
    }
    Cores own = all.slice(shared, all.count());
    all.slice(0, shared).confine(ProcessHandle.current());
    Map<String, Long> link = Map.of(SITE, (long) (viewers * MBPS_A_VIEWER * 1e6));
    NearLinks near = new NearLinks(link, _ -> Scenario.Site.USUAL_QUEUE_US, 1, SiteMachines::alone);
    ViewerLinks links =
        kind == Network.FAR ? PacketPaths.batched(scenario, near, Map.of(SITE, own)) : near;
    try (Children children = new Children();
        ShowCache shows = ShowCache.ofUser();
        RunNetwork network =
            new KernelNetwork(List.of(SITE), link.keySet(), links, null, children)) {
      if (lone) {
        shows.linkInto(List.of(scratch.resolve("root")), scenario, System.err::println);
      }
      network.start(System.nanoTime());
      Host host =
          new Host(
              kind,
              network.place(SITE).viewers(),
              Tool.concat(network.launcher(SITE), own.launcher()),
              children);
      return server == Server.NGINX ? nginxRows(host, scenario, scratch) : yardstickRows(host);
    }
  }

  private record Host(Network network, Address address, List<String> launcher, Children children) {}

  private boolean yardstickRows(Host host) throws IOException, InterruptedException {
    boolean right = true;
    for (String congestion : congestions) {
      Stream<Object> command =
          Stream.of(
              Path.of(System.getProperty("java.home"), "bin", "java"),
              "-XX:+UseSerialGC",
              "-Xms1g",
              "-Xmn16m",
              "-XX:+UseTransparentHugePages",
              "--enable-native-access=ALL-UNNAMED",
              "--sun-misc-unsafe-memory-access=allow",
              "-cp",
              System.getProperty("java.class.path"),
              Yardstick.class.getName(),
              host.address.host(),
              host.address.port(),
              viewers,
              BYTES_A_SECOND,
              congestion);
      ProcessBuilder start =
          new ProcessBuilder(Tool.concat(host.launcher, command.map(String::valueOf).toList()));
      Process yardstick = host.children.start(start.redirectError(ProcessBuilder.Redirect.INHERIT));
      if (yardstick.inputReader().readLine() == null) {
        return false;
      }
      try (HttpCrowd crowd = new HttpCrowd(host.network == Network.FAR)) {
        crowd.listen(host.address, viewers);
        Thread.sleep(SETTLE);
        ServerLoad load = measure(yardstick.toHandle());
        print(host.network, Server.YARDSTICK, congestion, true, load, "-");
        right &= load.gbps() > 0;
      }
      yardstick.destroyForcibly().waitFor();
    }
    return right;
  }

  private boolean nginxRows(Host host, Scenario scenario, Path scratch) throws Exception {
    Path root = scratch.resolve("root");
    Map<String, ServedShow> shows =
        lone
            ? packFiles(root)
            : Map.of(scenario.shows().getFirst().id(), new TileFiles(scratch, root));
    ClusterFile cluster = LocalCluster.of(Settings.defaults(scratch), 1, 7_000);
    KeyMaker.issueMissing(cluster);
    Keys keys = new Keys(cluster.settings().keys());
    NginxSite nginx =
        new NginxSite(
            host.address,
            host.launcher,
            host.children,
            scratch,
            root,
            keys.identityFile(SITE),
            workers);
    boolean far = host.network == Network.FAR;
    // Its viewers ask once a second. With Linux's default each answer would begin in slow start.
    Tool.run(host.launcher, "echo 0 >/proc/sys/net/ipv4/tcp_slow_start_after_idle");
    boolean right = true;
    // A far viewer that waits for each answer cannot ask for a second's tiles within a second.
    for (Way way : ways.stream().filter(each -> each.pipelined || !far).toList()) {
      List<List<List<Wanted>>> scripts =
          scripts(scenario, shows, way)
              .subList(0, far ? Math.ceilDiv(viewers, FAR_NGINX_PARTS) : viewers);
      for (boolean tls : tlsChoices) {
        try (HttpCrowd crowd = new HttpCrowd(far)) {
          crowd.start(
              nginx.address(tls), tls ? Tls.viewerClient(keys) : null, way.pipelined, scripts);
          Thread.sleep(SETTLE);
          HttpViewer.Tally tally = crowd.tally;
          tally.right().reset();
          tally.lateSeconds().reset();
          ServerLoad load = measure(nginx.process());
          String checked =
              "%,d right a second, %d wrong, %d seconds skipped"
                  .formatted(
                      tally.right().sum() / seconds,
                      tally.wrong().sum(),
                      tally.lateSeconds().sum());
          print(host.network, Server.NGINX, name(way), tls, load, checked);
          right &= tally.right().sum() > 0 && tally.wrong().sum() == 0;
        }
      }
    }
    return right;
  }

  /** By title. */
  private static Map<String, ServedShow> packFiles(Path root) throws IOException {
    Map<String, ServedShow> shows = new HashMap<>();
    try (Stream<Path> folders = Files.list(root)) {
      for (ShowFolder show : folders.map(ShowFolder::new).toList()) {
        shows.put(show.readManifest().title(), new PackFiles(show));
      }
    }
    return shows;
  }

  private List<List<List<Wanted>>> scripts(
      Scenario scenario, Map<String, ServedShow> shows, Way way) {
    Random random = new Random(1);
    int bytes =
        BYTES_A_SECOND
            - (ANSWER_OVERHEAD_BYTES + (lone ? RANGE_OVERHEAD_BYTES : 0)) * (way.packed ? 15 : 86);
    int length = lone ? (int) SETTLE.toSeconds() + seconds : TileFiles.SEGMENTS;
    return scenario.viewers().stream()
        .map(
            viewer -> {
              ServedShow show = Objects.requireNonNull(shows.get(viewer.show()));
              int first = lone ? (int) (viewer.startUs() / Grid.SEGMENT_US) : 0;
              return IntStream.range(first, first + length)
                  .map(segment -> segment % scenario.show(viewer.show()).seconds())
                  .mapToObj(segment -> show.second(segment, way.packed, bytes, random))
                  .toList();
            })
        .toList();
  }

  private ServerLoad measure(ProcessHandle server) throws IOException, InterruptedException {
    return ServerLoad.measure(server, ProcessHandle.current(), Duration.ofSeconds(seconds));
  }

  private static String name(Enum<?> choice) {
    return choice.name().toLowerCase(Locale.ROOT);
  }

  private static void print(
      Network network, Server server, String way, boolean tls, ServerLoad load, String checked) {
    System.out.printf(
        ROW,
        name(network),
        name(server),
        way,
        tls ? "yes" : "no",
        "%.2f".formatted(load.gbps()),
        "%.2f".formatted(load.cores()),
        "%.2f".formatted(load.arrivalCores()),
        "%.2f".formatted((load.cores() + load.arrivalCores()) * 10 / load.gbps()),
        checked);
  }
}
