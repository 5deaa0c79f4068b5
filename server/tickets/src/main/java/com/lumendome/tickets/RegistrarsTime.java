package com.lumendome.tickets;

import com.lumendome.config.ClusterFile;
import com.lumendome.control.LogUnavailableException;
import com.lumendome.transport.client.NodePoll;
import com.lumendome.transport.client.OperatorClient;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** The cluster's time, for a command whose change depends on it. Its own clock may be wrong. */
public final class RegistrarsTime {
  private RegistrarsTime() {}

  /** Call it once the log has been read. It waits long only if the quick answers are too few. */
  public static Instant now(ClusterFile cluster) {
    return ask(cluster, Duration.ofSeconds(1))
        .or(() -> ask(cluster, Duration.ofSeconds(10)))
        .orElseThrow(() -> new LogUnavailableException("the registrars do not tell the time"));
  }

  private static Optional<Instant> ask(ClusterFile cluster, Duration patience) {
    try (OperatorClient client = new OperatorClient(cluster, patience)) {
      List<Long> leadsMs =
          NodePoll.ask(cluster.registrarGroups().getFirst(), id -> leadMs(client, id)).stream()
              .map(NodePoll.Answer::value)
              .filter(Objects::nonNull)
              .toList();
      return SteadyClock.middle(leadsMs, 0).stream().mapToObj(Instant.now()::plusMillis).findAny();
    }
  }

  private static long leadMs(OperatorClient client, String registrar) throws IOException {
    ClockExchange.Told told = client.get(registrar, ClockExchange.PATH, ClockExchange.Told.class);
    return Objects.requireNonNull(told.clocks().get(registrar)).nowMs()
        - System.currentTimeMillis();
  }
}
