package com.lumendome.lab.run.net;

import com.lumendome.config.Address;
import com.lumendome.lab.run.os.Children;
import com.lumendome.lab.run.os.Tool;
import com.lumendome.media.BadInputException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * One of a run's separate machines. Each of its nodes has a namespace, so that it can be shaped and
 * cut off alone, and the machine forwards the node's ports to it.
 *
 * <pre>
 *  other machines, and this one's crowd          node N
 *  HOST:cluster port -- lumencN ================ cluster
 *  HOST:viewer port --- lumenvN ========== [tbf] viewers    (sites only)
 * </pre>
 *
 * It needs root, and turns the machine's IP forwarding on.
 */
public final class MachineNetwork extends NamespaceNetwork {
  /** A site's link to its viewers. */
  public record Link(long bitsPerS, long queueUs) {}

  private static final String PREFIX = "lumen";

  /** From the range that is set aside for benchmarks, so it hides no real host. */
  private static final String CLUSTER_NETWORK = "198.18";

  private static final String VIEWERS_NETWORK = "198.19";
  private static final String GATEWAY = "198.18.255.254";

  /** A line needs no ARP, which a machine's {@code arp_ignore} may forbid between two networks. */
  private static final String BOTH_ENDS = "02:00:00:00:00:01";

  /** Also the tables of cuts, which a run that was killed may have left. */
  private static final String DELETE_TABLES =
      "nft list tables | grep ' " + PREFIX + "' | while read -r table; do nft delete $table; done";

  private final Map<String, NodeLocation> places;
  private final String address;
  private final int mtu;

  /**
   * Builds the network.
   *
   * @param host this machine, as the others know it
   * @param places of this machine's nodes
   * @param links of those that are sites
   */
  public MachineNetwork(
      String host, Map<String, NodeLocation> places, Map<String, Link> links, Children children)
      throws IOException {
    InetAddress own = InetAddress.getByName(host);
    NetworkInterface device = NetworkInterface.getByInetAddress(own);
    if (own.isLoopbackAddress() || device == null) {
      throw new BadInputException(
          "'%s' is %s here, which is not this machine's address on the network"
              .formatted(host, own.getHostAddress()));
    }
    this.places = places;
    address = own.getHostAddress();
    mtu = device.getMTU();
    List<String> nodes = List.copyOf(places.keySet());
    super(nodes, links::containsKey, PREFIX, children);
    StringBuilder forwards = new StringBuilder();
    for (String node : nodes) {
      forwards.append(lay(node, "cluster", CLUSTER_NETWORK, place(node).cluster()));
      Tool.run(launcher(node), "ip link set lo up\nip route add default via " + GATEWAY);
      Tool.run(launcher(node), KernelNetwork.TUNE_TCP);
      Link link = links.get(node);
      if (link != null) {
        forwards.append(lay(node, "viewers", VIEWERS_NETWORK, place(node).viewers()));
        shape(node, link);
      }
    }
    forward(forwards.toString());
  }

  /** Lays one line, and returns the rule that forwards a port along it. */
  private String lay(String node, String device, String network, Address outside) {
    Machine machine = machine(node);
    String near = PREFIX + device.charAt(0) + machine.number();
    String inside = NodeLocation.host(network, machine.number());
    Tool.run(
        List.of(),
        """
        ip link add %1$s up address %7$s arp off mtu %2$d type veth peer %3$s address %7$s mtu %2$d netns %4$d
        ip address add %5$s peer %6$s dev %1$s
        """
            .formatted(near, mtu, device, machine.holder().pid(), GATEWAY, inside, BOTH_ENDS));
    Tool.run(
        launcher(node),
        "ip link set %1$s up arp off\nip address add %2$s peer %3$s dev %1$s"
            .formatted(device, inside, GATEWAY));
    return "ip daddr %s tcp dport %d dnat to %s\n".formatted(address, outside.port(), inside);
  }

  /** The crowd on this machine gets ordinary packets, whatever the machines' network carries. */
  private void shape(String site, Link link) {
    String inside = NodeLocation.host(VIEWERS_NETWORK, machine(site).number());
    Tool.run(
        launcher(site),
        """
        ip rule add from %1$s lookup 2
        ip route add default via %2$s dev viewers table 2
        ip route add %3$s via %2$s dev viewers table 2 mtu 1500 advmss 1460
        tc qdisc add dev viewers root tbf rate %4$dbit burst %5$d latency %6$dus
        """
            .formatted(
                inside,
                GATEWAY,
                address,
                link.bitsPerS(),
                Math.max(link.bitsPerS() / 8_000, 8_192L + mtu),
                link.queueUs()));
  }

  private void forward(String forwards) {
    Tool.run(
        List.of(),
        """
        %s
        echo 1 >/proc/sys/net/ipv4/ip_forward
        nft -f - <<END
        table ip %s {
          chain nodes {
            %s
          }
          chain from_others { type nat hook prerouting priority -100; jump nodes; }
          chain from_here { type nat hook output priority -100; jump nodes; }
          chain from_nodes { type nat hook postrouting priority 100; ip saddr %s.0.0/16 snat to %s; }
        }
        END
        """
            .formatted(DELETE_TABLES, PREFIX, forwards, CLUSTER_NETWORK, address));
  }

  @Override
  public NodeLocation place(String node) {
    return Objects.requireNonNull(places.get(node), node);
  }

  @Override
  public Counters counters(String site) {
    return NearLinks.shaperCounters(launcher(site));
  }

  /** A namespace outlives its processes while it has sockets, and its lines would be in the way. */
  @Override
  public void close() {
    Tool.run(
        List.of(),
        DELETE_TABLES
            + "\nip -brief link | grep -o '^%s[cv][0-9]*' | xargs -r -n1 ip link delete"
                .formatted(PREFIX));
    super.close();
  }
}
