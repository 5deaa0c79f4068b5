package com.lumendome.system.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.Role;
import com.lumendome.keys.LocalCluster;
import com.lumendome.lab.run.os.Children;
import com.lumendome.node.Node;
import com.lumendome.node.NodeLauncher;
import com.lumendome.seats.Seat;
import com.lumendome.seats.SeatKeeper;
import com.lumendome.seats.SeatMap;
import com.lumendome.transport.MachineLoop;
import com.lumendome.transport.client.OperatorClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Registrars as processes, with TLS. */
@Timeout(120)
class RegistrarsIT {
  private static final Duration WAIT = Duration.ofSeconds(30);

  @TempDir Path folder;
  private ClusterFile cluster;

  private record Claim(Node site, Seat seat) {
    void await(LongFunction<Boolean> condition) throws InterruptedException {
      while (!site.loop().call(condition).join()) {
        Thread.sleep(10);
      }
    }

    void awaitSeat() throws InterruptedException {
      await(nowUs -> seat.covers(nowUs, nowUs + 25_000));
    }
  }

  @Test
  void aSeatNeedsAMajorityOutlivesRestartsAndFollowsTheNewestConnection() throws Exception {
    cluster = LocalCluster.create(file(), 2);
    try (Children children = new Children();
        Node first = new Node(file(), cluster.sites().get(0).id(), Role.EDGE);
        Node second = new Node(file(), cluster.sites().get(1).id(), Role.EDGE);
        OperatorClient operator = new OperatorClient(cluster, Duration.ofSeconds(20))) {
      Process one = start(children, "registrar1");
      start(children, "registrar2");
      Claim old = claim(first, 1);
      old.awaitSeat();

      one.destroyForcibly().waitFor();
      old.await(old.seat()::unreachable);
      start(children, "registrar1");
      old.awaitSeat();

      claim(second, 2).awaitSeat();
      assertThat(first.loop().call(nowUs -> old.seat().covers(nowUs, nowUs)).join()).isFalse();
      old.await(_ -> old.seat().supersededBy() == 2);
      await().atMost(WAIT).untilAsserted(() -> assertThat(operator.isReady("registrar1")).isTrue());
      await()
          .atMost(WAIT)
          .untilAsserted(
              () ->
                  assertThat(
                          new String(
                              operator.call("registrar2", "GET", "/metrics", new byte[0]), UTF_8))
                      .contains("lumen_registrar_seats 1.0")
                      .containsPattern(
                          "lumen_registrar_claims_total\\{outcome=\"superseded\"} [1-9]"));
    }
  }

  private Path file() {
    return folder.resolve("cluster.yaml");
  }

  private Process start(Children children, String id) {
    return children.start(
        new ProcessBuilder(NodeLauncher.command(cluster, file(), id))
            .redirectError(ProcessBuilder.Redirect.INHERIT));
  }

  private Claim claim(Node site, long counter) throws IOException {
    long nowUs = MachineLoop.nowUs();
    SeatKeeper keeper = new SeatKeeper(site.id(), 7, SeatMap.of(cluster), site.peers(), nowUs);
    Seat seat = keeper.claim("ann", counter, 0, nowUs);
    site.start();
    site.loop().start(keeper, 25_000);
    return new Claim(site, seat);
  }
}
