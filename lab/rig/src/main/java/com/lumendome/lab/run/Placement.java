package com.lumendome.lab.run;

import com.lumendome.config.Address;
import com.lumendome.lab.run.net.NodeLocation;
import com.lumendome.media.BadInputException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Deals a scenario's nodes to machines in turn, so that with three machines or more the members of
 * a group are apart.
 *
 * @param pinned the machine of each node that is not dealt
 * @param firstPort each node on a machine takes the next two
 */
public record Placement(List<String> hosts, Map<String, String> pinned, int firstPort) {
  Map<String, NodeLocation> places(List<String> nodes) {
    for (String node : pinned.keySet()) {
      if (!nodes.contains(node)) {
        throw new BadInputException("the scenario has no node '" + node + "' to place");
      }
    }
    Map<String, Integer> portsTaken = new HashMap<>();
    Map<String, NodeLocation> places = new HashMap<>();
    int dealt = 0;
    for (String node : nodes) {
      String host = pinned.containsKey(node) ? pinned.get(node) : hosts.get(dealt++ % hosts.size());
      int port = firstPort + portsTaken.merge(host, 2, Integer::sum) - 2;
      Address cluster = Address.parse(host + ":" + port);
      places.put(node, location(cluster, new Address(cluster.host(), port + 1)));
    }
    return places;
  }

  static NodeLocation location(Address cluster, Address viewers) {
    return new NodeLocation(cluster, listen(cluster), viewers, listen(viewers));
  }

  /** A machine's own name often resolves to a loopback address there, so it cannot bind that. */
  private static Address listen(Address address) {
    return address.isLoopback() ? address : new Address("0.0.0.0", address.port());
  }
}
