package com.lumendome.cli;

import com.lumendome.edge.server.EdgeServer;
import com.lumendome.media.BadInputException;
import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.config.Member;
import com.lumendome.node.config.Role;
import com.lumendome.node.keys.FirstRegistrars;
import com.lumendome.node.keys.Keys;
import com.lumendome.node.keys.NodeTls;
import com.lumendome.node.keys.Privilege;
import com.lumendome.node.keys.TicketIssuer;
import com.lumendome.node.keys.Tickets;
import com.lumendome.node.keys.ViewerTls;
import com.lumendome.traces.server.TraceServer;
import java.io.IOException;
import java.time.InstantSource;
import java.util.List;

/** Reads of the cluster file and the keys all that a node reads as it starts. */
final class StartChecks {
  private StartChecks() {}

  /** Throws {@link BadInputException} with the first reason for which the node would not start. */
  static void check(ClusterFile cluster, Member node) throws IOException {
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
