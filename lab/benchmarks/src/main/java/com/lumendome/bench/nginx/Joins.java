package com.lumendome.bench.nginx;

import static com.lumendome.bench.nginx.NginxSite.SITE;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.lumendome.bench.load.ProductJar;
import com.lumendome.bench.nginx.JoinLoad.Target;
import com.lumendome.config.Address;
import com.lumendome.config.ClusterFile;
import com.lumendome.config.Member;
import com.lumendome.host.files.Folders;
import com.lumendome.keys.Keys;
import com.lumendome.keys.LocalCluster;
import com.lumendome.keys.Tls;
import com.lumendome.lab.run.os.Children;
import com.lumendome.lab.run.os.Cores;
import com.lumendome.lab.run.os.Tool;
import com.lumendome.media.BadInputException;
import com.lumendome.origin.OriginClient;
import com.lumendome.origin.publishing.Publisher;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.LinkReport;
import com.lumendome.protocol.Playhead;
import com.lumendome.protocol.SiteCodec;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.ViewerCodec;
import com.lumendome.transport.client.OperatorClient;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Gives an edge and nginx the same cores, certificate and client, and counts their joins. */
@Command(name = "joins", description = "Compares an edge's welcomes with nginx's TLS handshakes.")
public final class Joins implements Callable<Integer> {
  private static final int SHOW_S = 10;
  private static final int FULL_SITE = 2_000;
  private static final ByteBuf END_OF_HEAD = Unpooled.copiedBuffer("\r\n\r\n", US_ASCII);
  private static final String ROW = "%-6s %-32s %9s %12s %9s  %s%n";

  @Option(names = "--cores", description = "That each server gets.")
  private int cores = 1;

  @Option(names = "--joins", description = "For each warm row, after as many to warm up.")
  private int joins = 20_000;

  @Option(names = "--idle-s", description = "Between the edge's being ready and its first join.")
  private int idleS = 0;

  private final AtomicLong dials = new AtomicLong();
  private boolean right = true;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Cores all = Cores.allowed();
    if (cores < 1 || all.count() < 3 * cores) {
      throw new BadInputException("the client needs twice the cores of the server");
    }
    Cores server = all.slice(0, cores);
    all.slice(cores, all.count()).confine(ProcessHandle.current());
    Path folder = Files.createTempDirectory("lumen-joins");
    try (JoinLoad load = new JoinLoad(Math.min(8, all.count() - cores))) {
      Path file = folder.resolve("cluster.yaml");
      ClusterFile cluster = LocalCluster.create(file, 1);
      System.out.printf(ROW, "server", "joins", "/s/core", "CPU us each", "of nginx", "checked");
      double nginxRate = nginxRows(load, server, cluster, folder);
      edgeRows(load, server, cluster, file, nginxRate);
    } finally {
      Folders.delete(folder);
    }
    return right ? 0 : 1;
  }

  private double nginxRows(JoinLoad load, Cores server, ClusterFile cluster, Path folder)
      throws IOException, InterruptedException {
    Keys keys = new Keys(cluster.settings().keys());
    Path root = Files.createDirectory(folder.resolve("root"));
    Files.writeString(root.resolve("welcome"), "welcome");
    try (Children children = new Children()) {
      Address plain = Address.loopback(LocalCluster.freePorts(2));
      NginxSite nginx =
          new NginxSite(
              plain, server.launcher(), children, folder, root, keys.identityFile(SITE), cores);
      Target full =
          new Target(
              nginx.address(true),
              Tls.viewerClient(keys),
              () -> "GET /welcome HTTP/1.1\r\nhost: site\r\n\r\n",
              answer -> answer.toString(US_ASCII).endsWith("\r\n\r\nwelcome"));
      load.join(full, joins);
      return row("nginx", "full handshakes", load, full, joins, nginx::cpu, Double.NaN);
    }
  }

  private void edgeRows(JoinLoad load, Cores server, ClusterFile cluster, Path file, double nginx)
      throws IOException, InterruptedException {
    Keys keys = new Keys(cluster.settings().keys());
    new Publisher(cluster.settings().shows()).publish("joins", 1, SHOW_S, 1, _ -> {});
    try (Children children = new Children();
        OperatorClient operator = new OperatorClient(cluster, Duration.ofSeconds(60))) {
      for (Member node : cluster.members()) {
        if (!node.id().equals(SITE)) {
          children.start(new ProcessBuilder(ProductJar.nodeCommand(cluster, file, node.id())));
        }
      }
      awaitReady(operator, cluster.origins().getFirst().id());
      List<String> viewers = IntStream.range(0, 5 * FULL_SITE).mapToObj(i -> "v" + i).toList();
      List<String> tickets = new OriginClient(cluster, operator).tickets("joins", viewers, null);
      List<String> command =
          Tool.concat(server.launcher(), ProductJar.nodeCommand(cluster, file, SITE));
      Process edge = children.start(new ProcessBuilder(command));
      awaitReady(operator, SITE);
      Thread.sleep(Duration.ofSeconds(idleS));
      Supplier<Duration> cpu = () -> edge.info().totalCpuDuration().orElseThrow();
      Address address = cluster.site(SITE).viewerAddress();
      Target full =
          new Target(address, Tls.viewerClient(keys), () -> upgrade(tickets), Joins::welcomed);
      row("edge", "the first " + FULL_SITE + " welcomes", load, full, FULL_SITE, cpu, nginx);
      load.join(full, joins);
      row("edge", "welcomes", load, full, joins, cpu, nginx);
    }
  }

  private static void awaitReady(OperatorClient operator, String node)
      throws IOException, InterruptedException {
    for (int tries = 0; !operator.isReady(node); tries++) {
      if (tries == 1_200) {
        throw new IOException(node + " did not become ready");
      }
      Thread.sleep(100);
    }
  }

  /** Returns the right answers for each second of the server's CPU. */
  private double row(
      String server,
      String what,
      JoinLoad load,
      Target target,
      int count,
      Supplier<Duration> cpu,
      double nginxRate)
      throws InterruptedException {
    Duration before = cpu.get();
    long startNs = System.nanoTime();
    long answered = load.join(target, count);
    double tookS = (System.nanoTime() - startNs) / 1e9;
    double cpuS = cpu.get().minus(before).toNanos() / 1e9;
    double rate = answered / cpuS;
    System.out.printf(
        ROW,
        server,
        what,
        "%,.0f".formatted(rate),
        "%.0f".formatted(1e6 / rate),
        Double.isNaN(nginxRate) ? "" : "%.2f".formatted(rate / nginxRate),
        "%,d of %,d right, in %.2f s".formatted(answered, count, tookS));
    right &= answered == count;
    return rate;
  }

  /** The viewer's buffer is full, as in a failover, so what is timed is the join and no video. */
  private String upgrade(List<String> tickets) {
    long dial = dials.incrementAndGet();
    Hello hello =
        new Hello(
            dial,
            dial,
            Hello.Need.NEWCOMER,
            Hello.MIN_BUFFER_SEGMENTS,
            new Playhead(0, 0, 0, SHOW_S),
            new LinkReport(0, 0, 0));
    return """
        GET %s HTTP/1.1\r
        host: site\r
        upgrade: websocket\r
        connection: upgrade\r
        sec-websocket-key: AAAAAAAAAAAAAAAAAAAAAA==\r
        sec-websocket-version: 13\r
        \r
        """
        .formatted(ViewerCodec.target(tickets.get((int) (dial % tickets.size())), hello));
  }

  /** The upgrade's answer, and then a whole frame, which is short. */
  private static boolean welcomed(ByteBuf answer) {
    int frame = ByteBufUtil.indexOf(END_OF_HEAD, answer) + END_OF_HEAD.readableBytes();
    if (frame < END_OF_HEAD.readableBytes() || answer.writerIndex() < frame + 4) {
      return false;
    }
    boolean extended = answer.getByte(frame + 1) == 126;
    int start = frame + (extended ? 4 : 2);
    int length = extended ? answer.getUnsignedShort(frame + 2) : answer.getByte(frame + 1);
    return answer.writerIndex() >= start + length
        && SiteCodec.decode(answer.nioBuffer(start, length)) instanceof SiteMessage.Welcome;
  }
}
