package com.lumendome.bench;

import com.lumendome.bench.load.ProductJar;
import com.lumendome.config.Address;
import com.lumendome.config.ClusterFile;
import com.lumendome.config.Member;
import com.lumendome.config.Role;
import com.lumendome.config.Settings;
import com.lumendome.config.SiteSpec;
import com.lumendome.host.files.Folders;
import com.lumendome.keys.KeyMaker;
import com.lumendome.lab.run.os.Children;
import com.lumendome.lab.run.os.Cores;
import com.lumendome.lab.run.os.Tool;
import com.lumendome.lab.run.os.Usage;
import com.lumendome.transport.MachineLoop;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Adds seats to real registrar processes, over TLS, until one seat lapses. */
@Command(name = "registrars", description = "Finds how many seats registrar groups can hold.")
final class Registrars implements Callable<Integer> {
  private static final int WARM_UP_S = 6;
  private static final int MOST_WARM_UP_S = 60;
  private static final Duration SETTLE = Duration.ofSeconds(2);

  @Option(names = "--groups", description = "Groups of three registrars.")
  int groups = 1;

  @Option(names = "--cores", description = "Cores for each group. The sites get the rest.")
  int coresEach = 6;

  @Option(names = "--sites", description = "Sites that share the seats.")
  int sites = 40;

  @Option(names = "--from", description = "Seats in the first step.")
  int fromSeats = 40_000;

  @Option(names = "--to", description = "Stop after this many seats.")
  int toSeats = 8_000_000;

  @Option(names = "--factor", description = "Growth from one step to the next.")
  double factor = 1.41;

  @Option(names = "--seconds", description = "How long each step must pass with no lapse.")
  int seconds = 5;

  private final List<Process> registrars = new ArrayList<>();
  private final List<SeatLoad> loads = new ArrayList<>();
  private int hosts;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Cores cores = Cores.allowed();
    if (cores.count() <= groups * coresEach) {
      System.err.printf("%d cores leave none for the sites; lower --cores.%n", cores.count());
      return 2;
    }
    Path folder = Files.createTempDirectory("lumen-registrars");
    // Holding the port on 127.0.0.1 reserves it for all the other loopback addresses.
    try (ServerSocket port = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Children children = new Children()) {
      ClusterFile cluster = cluster(folder, port.getLocalPort());
      Path file = folder.resolve("cluster.yaml");
      cluster.write(file);
      KeyMaker.issueMissing(cluster);
      for (int group = 0; group < groups; group++) {
        Cores own = cores.slice(group * coresEach, (group + 1) * coresEach);
        for (String id : cluster.registrarIds().get(group)) {
          List<String> command =
              Tool.concat(own.launcher(), ProductJar.nodeCommand(cluster, file, id));
          registrars.add(
              children.start(new ProcessBuilder(command).redirectError(Redirect.INHERIT)));
        }
      }
      cores.slice(groups * coresEach, cores.count()).confine(ProcessHandle.current());
      for (SiteSpec site : cluster.sites()) {
        loads.add(new SeatLoad(file, site.id()));
      }
      warmUp();
      System.out.printf("%,d seats held with no lapse%n", climb());
    } finally {
      Folders.delete(folder);
    }
    return 0;
  }

  /** Processes that share a core take many seconds to start and to compile their code. */
  private void warmUp() throws InterruptedException {
    loads.forEach(load -> load.growTo(fromSeats / sites));
    for (int second = 0; lapsedSince(MachineLoop.nowUs() - WARM_UP_S * 1_000_000L) > 0; second++) {
      if (second == MOST_WARM_UP_S) {
        throw new IllegalStateException("the first step was never held; lower --from");
      }
      Thread.sleep(1_000);
    }
  }

  private long lapsedSince(long fromUs) {
    List<CompletableFuture<Long>> counts =
        loads.stream().map(load -> load.lapsedSince(fromUs)).toList();
    return counts.stream().mapToLong(CompletableFuture::join).sum();
  }

  private int climb() throws InterruptedException {
    System.out.println("     seats     lapsed  cores a registrar  peak MB  cores of the sites");
    int held = 0;
    for (double seats = fromSeats; seats <= toSeats; seats *= factor) {
      int each = (int) (seats / sites);
      loads.forEach(load -> load.growTo(each));
      Thread.sleep(SETTLE);
      long fromUs = MachineLoop.nowUs();
      Usage before = registrarUsage();
      Duration ownBefore = usage(ProcessHandle.current()).cpu();
      Thread.sleep(Duration.ofSeconds(seconds));
      Usage after = registrarUsage();
      Duration own = usage(ProcessHandle.current()).cpu().minus(ownBefore);
      double elapsedMs = (MachineLoop.nowUs() - fromUs) / 1e3;
      long lapsed = lapsedSince(fromUs);
      System.out.printf(
          "%,10d %,10d %18.2f %8d %19.2f%n",
          each * sites,
          lapsed,
          after.cpu().minus(before.cpu()).toMillis() / elapsedMs / registrars.size(),
          after.peakRssKb() / 1_024,
          own.toMillis() / elapsedMs);
      if (lapsed > 0) {
        break;
      }
      held = each * sites;
    }
    return held;
  }

  private Usage registrarUsage() {
    return registrars.stream().map(each -> usage(each.toHandle())).reduce(Usage.NONE, Usage::then);
  }

  private static Usage usage(ProcessHandle process) {
    return Usage.of(process).orElseThrow(() -> new IllegalStateException("a registrar has ended"));
  }

  /** A cluster file must list an origin and trace stores; they are never started. */
  private ClusterFile cluster(Path folder, int port) {
    return new ClusterFile(
        Settings.defaults(folder),
        List.of(member(Role.ORIGIN, port)),
        IntStream.range(0, groups).mapToObj(_ -> group(Role.REGISTRAR, port)).toList(),
        List.of(group(Role.TRACES, port)),
        IntStream.range(0, sites)
            .mapToObj(_ -> new SiteSpec(member(Role.EDGE, port), address(port), 10_000, List.of()))
            .toList());
  }

  private List<Member> group(Role role, int port) {
    return IntStream.range(0, ClusterFile.GROUP_SIZE).mapToObj(_ -> member(role, port)).toList();
  }

  private Member member(Role role, int port) {
    return new Member(role.command() + hosts, role, address(port));
  }

  private Address address(int port) {
    hosts++;
    return new Address("127.2." + hosts / 250 + "." + (hosts % 250 + 1), port);
  }
}
