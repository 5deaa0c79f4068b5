package com.lumendome.transport.http;

import com.lumendome.keys.Privilege;
import org.jspecify.annotations.Nullable;

/**
 * Who may call a route. A credential comes as a bearer token, or as the password of basic
 * authentication. Nodes in the cluster file are known by their certificates.
 */
public enum Access {
  PUBLIC(true, null),
  OPERATOR(false, Privilege.OPERATOR),
  METRICS(false, Privilege.METRICS),
  TICKETS(false, Privilege.TICKETS),
  REPORTS(false, Privilege.REPORTS),
  /** What an origin asks on behalf of a storefront. */
  ORIGIN_OR_OPERATOR(false, Privilege.OPERATOR),
  /** The same, for what names viewers. Without TLS an origin passes its caller's credential on. */
  CERTIFIED_ORIGIN_OR_REPORTS(false, Privilege.REPORTS),
  NODE(true, null),
  REGISTRAR(false, null),
  /** Any node, and also a trace store that has left the cluster file but has its certificate. */
  NODE_OR_FORMER_STORE(true, null),
  /** Any node that has a certificate of the cluster, whatever the map says. */
  CERTIFIED(true, null),
  NODE_OR_OPERATOR(true, Privilege.OPERATOR),
  NODE_OR_METRICS(true, Privilege.METRICS),
  NODE_OR_TICKETS(true, Privilege.TICKETS);

  final boolean forNodes;

  /** Null if no credential helps. */
  final @Nullable Privilege needed;

  Access(boolean forNodes, @Nullable Privilege needed) {
    this.forNodes = forNodes;
    this.needed = needed;
  }
}
