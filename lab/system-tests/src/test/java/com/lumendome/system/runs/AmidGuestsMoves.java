package com.lumendome.system.runs;

import static org.awaitility.Awaitility.await;

import com.lumendome.config.ClusterFile;
import com.lumendome.lab.run.RunListener;
import com.lumendome.lab.scenario.Fault;
import com.lumendome.node.NodeStatus;
import com.lumendome.transport.client.OperatorClient;
import java.nio.file.Path;
import java.time.Duration;
import tools.jackson.databind.JsonNode;

/** Holds a site's fault back until a guest has come there, and its seat has yet to follow it. */
final class AmidGuestsMoves implements RunListener {
  private volatile Path clusterFile;

  @Override
  public void ready(Path file) {
    clusterFile = file;
  }

  @Override
  public void fault(Fault fault) {
    try (OperatorClient operator =
        new OperatorClient(ClusterFile.read(clusterFile), Duration.ofSeconds(10))) {
      await(fault.target() + " has a guest without a seat")
          .atMost(Duration.ofSeconds(18))
          .pollInterval(Duration.ofMillis(2))
          .until(
              () -> operator.get(fault.target(), NodeStatus.PATH, JsonNode.class).path("detail"),
              site ->
                  site.path("seated").asInt() > 0
                      && site.path("seated").asInt() < site.path("viewers").asInt());
    }
  }

  @Override
  public void step(String what) {}

  @Override
  public void playing(long atUs, long durationUs, int viewers, double gbps) {}
}
