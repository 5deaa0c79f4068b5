package com.lumendome.transport.client;

import com.lumendome.config.Address;
import com.lumendome.config.ClusterFile;
import com.lumendome.config.Member;
import com.lumendome.config.Role;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.UnknownHostException;
import java.util.stream.Stream;

/** Tells a node that is stopped from one that is only silent, as far as connections can. */
public final class ClosedPorts {
  private static final int PROBE_MS = 1_000;

  private ClosedPorts() {}

  /**
   * Whether all of the node's addresses refuse connections. A firewall can refuse the cluster's
   * while a site serves on, so its viewers must be refused too. It can also refuse the operator on
   * both, and so a refusal counts only on this machine.
   */
  public static boolean ofNode(ClusterFile cluster, String node) {
    Member member = cluster.member(node);
    return isUnused(member.address())
        && (member.role() != Role.EDGE || isUnused(cluster.site(node).viewerAddress()));
  }

  private static boolean isUnused(Address address) {
    try {
      return Stream.of(InetAddress.getAllByName(address.host()))
          .allMatch(
              host ->
                  host.isLoopbackAddress() && refuses(new InetSocketAddress(host, address.port())));
    } catch (UnknownHostException e) {
      return false;
    }
  }

  private static boolean refuses(InetSocketAddress address) {
    try (Socket probe = new Socket(Proxy.NO_PROXY)) {
      probe.connect(address, PROBE_MS);
      return false;
    } catch (IOException e) {
      return e instanceof ConnectException;
    }
  }
}
