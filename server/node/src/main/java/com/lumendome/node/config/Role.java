package com.lumendome.node.config;

import java.util.Locale;

/** What a node does. */
public enum Role {
  ORIGIN,
  REGISTRAR,
  TRACES,
  EDGE;

  /** The subcommand that runs a node of this role, and the role's name in certificates. */
  public String command() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Whether the cluster's map lists such nodes. Only the cluster file lists the others. */
  public boolean isOnTheMap() {
    return this == EDGE || this == ORIGIN;
  }
}
