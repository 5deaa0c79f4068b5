package com.lumendome.edge.server.monitoring;

import com.lumendome.edge.cache.machine.port.HealthPort;
import com.lumendome.transport.FailingParts;

/** Passes the cache's failing sources and disk to the node's readiness, status, metrics and log. */
public record CacheHealth(FailingParts parts) implements HealthPort {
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
    parts.failsAndStopsNode(part, why);
  }

  @Override
  public void works(String part) {
    parts.works(part);
  }
}
