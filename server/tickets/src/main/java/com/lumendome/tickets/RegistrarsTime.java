package com.lumendome.tickets;

import com.lumendome.config.ClusterFile;
import com.lumendome.transport.client.NodePoll;
import com.lumendome.transport.client.OperatorClient;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;

/** The cluster's time, for a command whose change depends on it. Its own clock may be wrong. */
public final class RegistrarsTime {
  private RegistrarsTime() {}

  /** Without the registrars it is this machine's, but then no change can be committed. */
  public static Instant now(ClusterFile cluster) {
    try (OperatorClient client = new OperatorClient(cluster, Duration.ofSeconds(1))) {
      List<Long> leadsMs =
          NodePoll.ask(cluster.registrarGroups().getFirst(), id -> leadMs(client, id)).stream()
              .map(NodePoll.Answer::value)
              .filter(Objects::nonNull)
              .toList();
      return Instant.now().plusMillis(SteadyClock.middle(leadsMs, 0).orElse(0));
    }
  }

  private static long leadMs(OperatorClient client, String registrar) throws IOException {
    ClockExchange.Told told = client.get(registrar, ClockExchange.PATH, ClockExchange.Told.class);
    return Objects.requireNonNull(told.clocks().get(registrar)).nowMs()
        - System.currentTimeMillis();
  }
}
