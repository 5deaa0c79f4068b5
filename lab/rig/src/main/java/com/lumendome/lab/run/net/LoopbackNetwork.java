package com.lumendome.lab.run.net;

import com.lumendome.config.Address;
import com.lumendome.config.SiteMachines;
import com.lumendome.lab.run.os.Children;
import com.lumendome.lab.scenario.Fault;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Nodes on addresses 127.1.x.y, with a {@link Shaper} in front of each site. It needs no rights.
 *
 * <p>All nodes use the same two ports, and all shapers a third. The runner holds them on 127.0.0.1
 * for the whole run, so no other run is given them, even while a node is down.
 */
public final class LoopbackNetwork implements RunNetwork {
  private final ServerSocket clusterPort = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
  private final ServerSocket viewerPort = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
  private final ServerSocket shaperPort = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
  private final EventLoopGroup loops = new MultiThreadIoEventLoopGroup(EpollIoHandler.newFactory());
  private final Map<String, Shaper> shapers = new HashMap<>();
  private final Map<String, NodeLocation> places = new HashMap<>();

  /**
   * Starts the shapers.
   *
   * @param linkBitsPerS of each site's viewer link
   */
  public LoopbackNetwork(
      List<String> nodes,
      Map<String, Long> linkBitsPerS,
      Function<String, SiteMachines> machinesWith)
      throws IOException {
    Map<String, Shaper.Link> links = new HashMap<>();
    for (String node : nodes) {
      String host = NodeLocation.host("127.1", places.size());
      Address edge = new Address(host, viewerPort.getLocalPort());
      Long bitsPerS = linkBitsPerS.get(node);
      if (bitsPerS != null) {
        Shaper.Link link =
            links.computeIfAbsent(machinesWith.apply(node).site(), _ -> new Shaper.Link(bitsPerS));
        shapers.put(node, new Shaper(edge.resolve(), shaperPort.getLocalPort(), link, loops));
      }
      Address viewers = bitsPerS == null ? edge : new Address(host, shaper(node).port());
      places.put(
          node, new NodeLocation(new Address(host, clusterPort.getLocalPort()), viewers, edge));
    }
  }

  /** Only traffic to viewers passes through the runner, so only that can be cut. */
  public static boolean canProduce(Fault fault) {
    return !(fault instanceof Fault.Isolate isolate && isolate.from().cluster());
  }

  @Override
  public NodeLocation place(String node) {
    return Objects.requireNonNull(places.get(node), node);
  }

  @Override
  public List<String> launcher(String node) {
    return List.of();
  }

  /** A killed process would have its connections reset, so it stays frozen until it is replaced. */
  @Override
  public void powerOff(String node, Process process) {
    Children.signal(process, "STOP");
  }

  @Override
  public void powerOn(String node, Process process) {
    process.destroyForcibly().onExit().join();
  }

  @Override
  public Runnable isolate(Fault.Isolate fault) {
    return shaper(fault.target()).cut(fault.direction());
  }

  @Override
  public Counters counters(String site) {
    return shaper(site).counters();
  }

  @Override
  public void close() {
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    try (clusterPort;
        viewerPort;
        shaperPort) {
      shapers.clear();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Shaper shaper(String site) {
    return Objects.requireNonNull(shapers.get(site), site);
  }
}
