package com.lumendome.cli.cluster;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.DataFolder;
import com.lumendome.config.Member;
import com.lumendome.config.Role;
import com.lumendome.edge.server.EdgeServer;
import com.lumendome.keys.FirstRegistrars;
import com.lumendome.keys.Keys;
import com.lumendome.keys.NodeTls;
import com.lumendome.keys.Privilege;
import com.lumendome.keys.TicketIssuer;
import com.lumendome.keys.Tickets;
import com.lumendome.keys.ViewerTls;
import com.lumendome.media.BadInputException;
import com.lumendome.node.Node;
import com.lumendome.traces.server.TraceServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;

/** Reads of the cluster file and the keys all that a node reads as it starts. */
public final class StartChecks {
  private StartChecks() {}

  /** For a running node, which would start again with {@code next}. */
  public static void checkRestart(Node running, ClusterFile next) throws IOException {
    Member node = next.member(running.id(), running.membership().self().role());
    check(next, node);
    if (ownsFolder(node) && !isSame(running.dataFolder(), next.dataFolder(node.id()))) {
      DataFolder.checkOwner(next, node.id());
    } else if (node.role() == Role.TRACES) {
      List<String> before = groupOf(node.id(), running.cluster());
      List<String> after = groupOf(node.id(), next);
      if (before.stream().filter(after::contains).count() < 2) {
        throw new BadInputException(
            ("%s runs in the group %s, but the cluster file puts it in %s. Replace one store of a"
                    + " group at a time. If it has never been ready, restart it on its machine")
                .formatted(node.id(), String.join(",", before), String.join(",", after)));
      }
    }
  }

  private static List<String> groupOf(String store, ClusterFile cluster) {
    return cluster.traceIds().stream().filter(ids -> ids.contains(store)).findAny().orElseThrow();
  }

  /** On the operator's machine, where the folders of other machines' nodes cannot be seen. */
  static void checkFromAfar(ClusterFile cluster, Member node) throws IOException {
    check(cluster, node);
    if (ownsFolder(node) && node.address().isLoopback()) {
      DataFolder.checkOwner(cluster, node.id());
    }
  }

  private static boolean ownsFolder(Member node) {
    return node.role() == Role.EDGE || node.role() == Role.TRACES;
  }

  private static boolean isSame(Path held, Path next) throws IOException {
    return Files.exists(held) && Files.exists(next) && Files.isSameFile(held, next);
  }

  /** Throws {@link BadInputException} with the first reason for which the node would not start. */
  private static void check(ClusterFile cluster, Member node) throws IOException {
    Keys keys = new Keys(cluster.settings().keys());
    for (Privilege privilege : Privilege.values()) {
      keys.tokenDigests(privilege);
    }
    new Tickets(keys, InstantSource.system());
    if (cluster.settings().tls()) {
      NodeTls.read(keys, node);
    }
    if (node.role() == Role.EDGE) {
      FirstRegistrars.check(cluster);
      EdgeServer.check(cluster, node.id());
      if (cluster.settings().tls()) {
        ViewerTls.read(keys, node);
      }
    }
    if (node.role() == Role.ORIGIN) {
      new TicketIssuer(keys, InstantSource.system());
      cluster.settings().store().s3().ifPresent(_ -> keys.storeKey());
    }
    for (List<Member> group : cluster.traceGroups()) {
      if (group.contains(node)) {
        TraceServer.checkApart(group);
      }
    }
  }
}
