package com.lumendome.node.control;

import com.lumendome.node.Node;

/** Runs the control log on a node's sockets and disk. */
public final class ControlServer {
  private ControlServer() {}

  /** For an origin or a site, once, before {@link Node#start}. The node closes it. */
  public static ControlLog follow(Node node) {
    return new MemoryLog();
  }
}
