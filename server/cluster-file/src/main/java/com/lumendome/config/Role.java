package com.lumendome.config;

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

  /** Origins and sites do. */
  public boolean servesShows() {
    return this == EDGE || this == ORIGIN;
  }
}
