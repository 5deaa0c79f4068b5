package com.lumendome.cli;

import static org.awaitility.Awaitility.await;

import com.lumendome.lab.run.RunListener;
import com.lumendome.lab.scenario.Fault;
import com.lumendome.node.NodeStatus;
import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.http.OperatorClient;
import java.nio.file.Path;
import java.time.Duration;
import tools.jackson.databind.JsonNode;

/** Holds a site's fault back until it has guests. A site that is short of CPU takes them late. */
final class OnceGuestsAreSeated implements RunListener {
  /** Steering moves a few viewers at a time, in rounds that are up to this far apart. */
  private static final Duration SETTLED = Duration.ofMillis(1_500);

  private volatile Path clusterFile;
  private int lastGuests;

  @Override
  public void ready(Path file) {
    clusterFile = file;
  }

  @Override
  public void fault(Fault fault) {
    try (OperatorClient operator =
        new OperatorClient(ClusterFile.read(clusterFile), Duration.ofSeconds(10))) {
      await(fault.target() + " has guests, and seats for them")
          .atMost(Duration.ofSeconds(18))
          .during(SETTLED)
          .until(
              () ->
                  isSettled(
                      operator
                          .get(fault.target(), NodeStatus.PATH, JsonNode.class)
                          .path("detail")));
    }
  }

  private boolean isSettled(JsonNode site) {
    int before = lastGuests;
    lastGuests = site.at("/steering/guests").asInt();
    return lastGuests > 0
        && lastGuests == before
        && site.path("seated").equals(site.path("viewers"));
  }

  @Override
  public void step(String what) {}

  @Override
  public void playing(long atUs, long durationUs, int viewers, double gbps) {}
}
