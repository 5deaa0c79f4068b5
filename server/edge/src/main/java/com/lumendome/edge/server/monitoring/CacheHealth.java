package com.lumendome.edge.server.monitoring;

import com.lumendome.edge.cache.machine.port.HealthPort;
import com.lumendome.transport.FailingParts;
import org.jspecify.annotations.Nullable;

/** Passes the cache's failing sources and disk to the node's readiness, status, metrics and log. */
public final class CacheHealth implements HealthPort {
  private final FailingParts parts;

  /** The part that the site cannot do without, while it fails. */
  private volatile @Nullable String lacked;

  private volatile boolean othersDoBetter;

  /** Belongs to the thread that calls {@link #look}. */
  private int looks;

  public CacheHealth(FailingParts parts) {
    this.parts = parts;
  }

  boolean lacksPart() {
    return lacked != null;
  }

  /**
   * A balancer needs some site, so this one stays ready unless another does better. That must last,
   * since a neighbor may be about to lack the same.
   */
  void look(boolean othersMayDoBetter) {
    looks = lacksPart() && othersMayDoBetter ? Math.min(looks + 1, SiteHealth.LASTING_LOOKS) : 0;
    othersDoBetter = looks == SiteHealth.LASTING_LOOKS;
  }

  @Override
  public void fails(String part, String why) {
    parts.fails(part, why);
  }

  @Override
  public void isSilent(String part, String why) {
    parts.isSilent(part, why);
  }

  @Override
  public void failsAndStopsSite(String part, String why) {
    lacked = part;
    if (othersDoBetter) {
      parts.failsAndStopsNode(part, why);
    } else {
      parts.fails(part, why);
    }
  }

  @Override
  public void works(String part) {
    if (part.equals(lacked)) {
      lacked = null;
    }
    parts.works(part);
  }
}
