package com.lumendome.lab.run.net;

import com.lumendome.config.Address;
import com.lumendome.lab.run.os.Children;
import com.lumendome.lab.run.os.Tool;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A network namespace for each node, joined at the runner's own, which the crowds share.
 *
 * <pre>
 *  runner and crowds                     node N
 *  bridge ---- cN ====================== cluster
 *              vN ====================== viewers    (sites only)
 * </pre>
 *
 * {@link ViewerLinks} lays the line from {@code vN} to {@code viewers}. With {@link OriginPaths},
 * that from an origin's {@code cluster} to its {@code cN} runs through this process.
 */
public final class KernelNetwork extends NamespaceNetwork {
  /** A Linux bridge has 1,023 ports. */
  public static final int MAX_NODES = 1_000;

  private static final String CROWD_ADDRESS = "10.2.255.254";

  /** Reno, since BBR's pacing timers cost a sender of thousands of flows several cores. */
  static final String TUNE_TCP =
      """
      cd /proc/sys/net
      echo reno >ipv4/tcp_congestion_control
      echo 0 >ipv4/tcp_slow_start_after_idle
      echo 1 >ipv4/tcp_orphan_retries
      echo 10000 65000 >ipv4/ip_local_port_range
      """;

  private final ViewerLinks viewerLinks;
  private final @Nullable OriginPaths originPaths;

  /**
   * Builds the network. The process must be in a namespace of its own: see {@link OwnNamespace}.
   *
   * @param sites those of the nodes that have viewers
   * @param originPaths null if the origins are next door
   */
  public KernelNetwork(
      List<String> nodes,
      Set<String> sites,
      ViewerLinks viewerLinks,
      @Nullable OriginPaths originPaths,
      Children children) {
    this.viewerLinks = viewerLinks;
    this.originPaths = originPaths;
    OwnNamespace.requireEmpty();
    super(nodes, sites::contains, "", children);
    wireHub(nodes);
    nodes.parallelStream().forEach(this::wire);
  }

  private void wireHub(List<String> nodes) {
    StringBuilder links =
        new StringBuilder(
            """
            link set lo up
            address add %s/32 dev lo
            route add local %s dev lo
            link add name hub up type bridge
            address add 10.1.255.254/16 dev hub
            """
                .formatted(CROWD_ADDRESS, PacketPaths.VIEWERS_NETWORK));
    for (String node : nodes) {
      Machine machine = machine(node);
      long pid = machine.holder().pid();
      int n = machine.number();
      if (originPaths != null && originPaths.carries(node)) {
        originPaths.connect("o" + n, "c" + n);
        links.append(
            "link set c%d txqueuelen %d up master hub\n".formatted(n, TunDevice.QUEUE_PACKETS));
        links.append(
            "link set o%d txqueuelen %d netns %d name cluster\n"
                .formatted(n, TunDevice.QUEUE_PACKETS, pid));
      } else {
        links.append(
            "link add c%d up master hub type veth peer cluster netns %d\n".formatted(n, pid));
      }
      if (machine.site()) {
        links.append(viewerLinks.hubCommands(end(node)));
        links.append(
            "route add %s dev v%d src %s\n"
                .formatted(place(node).viewers().host(), n, CROWD_ADDRESS));
      }
    }
    Tool.run(
        List.of(),
        "ip -batch - <<END\n" + links + "END\n" + TUNE_TCP + PacketPaths.PLAIN_TIMESTAMPS);
  }

  private void wire(String node) {
    String script =
        """
        ip -batch - <<END
        link set lo up
        address add %s/16 dev cluster
        link set cluster up
        END
        """
            .formatted(place(node).cluster().host());
    if (machine(node).site()) {
      script +=
          """
          ip -batch - <<END
          link set viewers up
          address add %2$s peer %1$s dev viewers
          END
          """
              .formatted(CROWD_ADDRESS, place(node).viewers().host());
    }
    if (originPaths != null && originPaths.carries(node)) {
      script += "ip route replace 10.1.0.0/16 dev cluster congctl cubic\n";
    } else if (!machine(node).site()) {
      script += TUNE_TCP;
    }
    Tool.run(launcher(node), script);
    if (machine(node).site()) {
      viewerLinks.configure(end(node));
    }
  }

  private ViewerLinks.SiteEnd end(String site) {
    Machine machine = machine(site);
    return new ViewerLinks.SiteEnd(site, machine.number(), machine.holder().pid(), launcher(site));
  }

  @Override
  public NodeLocation place(String node) {
    int number = machine(node).number();
    Address viewers = new Address(NodeLocation.host("10.2", number), 7_443);
    return new NodeLocation(
        new Address(NodeLocation.host("10.1", number), 7_000), viewers, viewers);
  }

  @Override
  public Counters counters(String site) {
    return viewerLinks.counters(end(site));
  }

  @Override
  public @Nullable Double peakShare(String site) {
    return viewerLinks.peakShare(site);
  }

  @Override
  public void start(long zeroNs) {
    viewerLinks.start(zeroNs);
  }

  @Override
  public boolean includesOwnLinks() {
    return viewerLinks.includesOwnLinks();
  }

  @Override
  public String notes() {
    return viewerLinks.notes();
  }

  @Override
  public void close() {
    viewerLinks.close();
    if (originPaths != null) {
      originPaths.close();
    }
    super.close();
  }
}
