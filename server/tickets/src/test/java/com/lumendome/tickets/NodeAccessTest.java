package com.lumendome.tickets;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.lumendome.config.Role;
import com.lumendome.control.ControlLog;
import com.lumendome.control.history.LogPosition;
import com.lumendome.node.Node;
import com.lumendome.node.TestCluster;
import com.lumendome.state.MemoryLog;
import com.lumendome.state.access.AccessState;
import com.lumendome.state.access.KeyLedger;
import com.lumendome.transport.http.Access;
import com.lumendome.transport.http.Response;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeAccessTest {
  private static final Duration WAIT = Duration.ofSeconds(30);
  private static final Duration SLOW_BY = Duration.ofDays(730);

  @Test
  void anOriginWithASlowClockKeepsKeysByTheRegistrarsTimeThoughItHearsThatLate(@TempDir Path folder)
      throws IOException {
    MemoryLog log = new MemoryLog();
    KeyLedger keys = log.part(AccessState.KIND).keys();
    try (TestCluster cluster = new TestCluster(folder);
        Node origin = new Node(cluster.path, "origin1", Role.ORIGIN)) {
      NodeAccess access = new NodeAccess(origin, rebuilt(log));
      AtomicInteger rounds = new AtomicInteger();
      access.keepAfterRestore(() -> List.of("1-0000000a"), () -> "1-0000000a");
      access.keepChecking(rounds::incrementAndGet);
      origin.start();
      await().atMost(WAIT).until(() -> rounds.get() >= 2);
      Instant trueTime = Instant.now().plus(SLOW_BY);

      for (String id : List.of("registrar1", "registrar2")) {
        cluster.start(id).routes().get(ClockExchange.PATH, Access.NODE, _ -> timeAt(id));
      }

      await().atMost(WAIT).until(() -> keys.hasAccountedFor("origin1", 1));
      assertThat(Instant.ofEpochSecond(keys.unknownSales().getFirst().untilS()))
          .isAfter(trueTime.plus(Duration.ofDays(372)));
    }
  }

  private static Response timeAt(String registrar) {
    long wallMs = Instant.now().plus(SLOW_BY).toEpochMilli();
    return Response.json(
        new ClockExchange.Told(Map.of(registrar, new OriginClocks.Reading(wallMs, 0, 0L)), true));
  }

  private static ControlLog rebuilt(MemoryLog log) {
    return (ControlLog)
        Proxy.newProxyInstance(
            ControlLog.class.getClassLoader(),
            new Class<?>[] {ControlLog.class},
            (_, method, arguments) ->
                method.getName().equals("index")
                    ? LogPosition.GENERATION + log.index()
                    : method.invoke(log, arguments));
  }
}
