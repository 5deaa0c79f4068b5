package com.lumendome.system.cluster;

import com.lumendome.config.Role;
import com.lumendome.node.Node;
import com.lumendome.seats.RegistrarServer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Two registrars in this process, which hold the control log. */
public final class LogMajority implements AutoCloseable {
  private final List<Node> nodes = new ArrayList<>();

  public LogMajority(Path clusterFile) throws IOException {
    for (String id : List.of("registrar1", "registrar2")) {
      Node node = new Node(clusterFile, id, Role.REGISTRAR);
      nodes.add(node);
      RegistrarServer.start(node);
    }
  }

  @Override
  public void close() {
    nodes.forEach(Node::close);
    nodes.clear();
  }
}
