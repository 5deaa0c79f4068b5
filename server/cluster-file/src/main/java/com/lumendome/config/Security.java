package com.lumendome.config;

/** How connections are protected. */
public enum Security {
  /** TLS everywhere, with certificates on both ends between nodes. */
  TLS,
  /** No TLS. Allowed only if every address is on loopback. */
  PLAIN,
  /** No TLS on any address, so anyone who can connect passes for a node. For benchmarks. */
  INSECURE
}
