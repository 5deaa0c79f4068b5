package com.lumendome.system.runs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.lumendome.config.ClusterFile;
import com.lumendome.lab.run.RunListener;
import com.lumendome.lab.scenario.Fault;
import com.lumendome.node.NodeStatus;
import com.lumendome.transport.client.OperatorClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import tools.jackson.databind.JsonNode;

/**
 * Holds a site's fault back until its guests have seats. It must have guests within a round of the
 * fault's time, unless it says that it is short of CPU or of sources.
 */
final class OnceGuestsAreSeated implements RunListener {
  /** Steering moves a few viewers at a time, in rounds that are up to this far apart. */
  private static final Duration SETTLED = Duration.ofMillis(1_500);

  private static final Duration POLL = Duration.ofMillis(100);

  private final String sender;
  private volatile Path clusterFile;
  private int lastGuests;
  private int unexcusedLooks;

  OnceGuestsAreSeated(String sender) {
    this.sender = sender;
  }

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
          .pollInterval(POLL)
          .during(SETTLED)
          .until(
              () -> {
                boolean settled = isSettled(detail(operator, fault.target()));
                if (lastGuests == 0) {
                  requireAnExcuse(detail(operator, sender).at("/steering/partners/0"));
                }
                return settled;
              });
    }
  }

  private static JsonNode detail(OperatorClient operator, String site) throws IOException {
    return operator.get(site, NodeStatus.PATH, JsonNode.class).path("detail");
  }

  private void requireAnExcuse(JsonNode host) {
    unexcusedLooks =
        host.path("obstacle").asString("").startsWith("short_of") ? 0 : unexcusedLooks + 1;
    assertThat(POLL.multipliedBy(unexcusedLooks))
        .as("with no guest, and nothing in the way: %s", host)
        .isLessThanOrEqualTo(SETTLED);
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
