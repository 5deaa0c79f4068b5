package com.lumendome.node.tickets;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.lumendome.node.Node;
import com.lumendome.node.TestCluster;
import com.lumendome.node.config.Role;
import com.lumendome.node.http.Access;
import com.lumendome.node.http.Response;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClockExchangeTest {
  /** The origin's first answer tells a wrong time, by which it shows if it is taken. */
  @Test
  void aStartingSiteDoesNotGoByItsFirstExchange(@TempDir Path folder) throws Exception {
    try (TestCluster cluster = new TestCluster(folder);
        Node origin = new Node(cluster.path, "origin1", Role.ORIGIN);
        Node site = new Node(cluster.path, "s1", Role.EDGE);
        ClockExchange clocks = new ClockExchange(site, () -> 0, new OriginReleases())) {
      AtomicBoolean first = new AtomicBoolean(true);
      origin
          .routes()
          .get(
              ClockExchange.PATH,
              Access.NODE,
              _ -> {
                long nowMs = first.getAndSet(false) ? 0 : System.currentTimeMillis();
                return Response.json(
                    new ClockExchange.Told(
                        Map.of("origin1", new OriginClocks.Reading(nowMs, 0, 0L)), true));
              });
      origin.start();
      site.start();

      Optional<Instant> heard =
          await().atMost(Duration.ofSeconds(30)).until(clocks::slowest, Optional::isPresent);
      assertThat(heard.orElseThrow()).isAfter(Instant.now().minusSeconds(60));
    }
  }

  @Test
  void aSecondRequestThatIsHeldUpDoesNotPutAStartingSiteAhead(@TempDir Path folder)
      throws Exception {
    try (TestCluster cluster = new TestCluster(folder);
        Node origin = new Node(cluster.path, "origin1", Role.ORIGIN);
        Node site = new Node(cluster.path, "s1", Role.EDGE);
        ClockExchange clocks = new ClockExchange(site, () -> 0, new OriginReleases())) {
      AtomicInteger requests = new AtomicInteger();
      origin
          .routes()
          .get(
              ClockExchange.PATH,
              Access.NODE,
              _ -> {
                if (requests.incrementAndGet() == 2) {
                  await().pollDelay(Duration.ofMillis(600)).until(() -> true);
                }
                OriginClocks.Reading now =
                    new OriginClocks.Reading(System.currentTimeMillis(), 0, 0L);
                return Response.json(new ClockExchange.Told(Map.of("origin1", now), true));
              });
      origin.routes().get("/v1/warm", Access.NODE, _ -> Response.json(Map.of()));
      origin.start();
      // A JVM's first handshake may take longer than the first round waits.
      site.client().get("origin1", "/v1/warm", 30_000).join();
      site.start();

      clocks.firstRound().get(30, TimeUnit.SECONDS);
      assertThat(clocks.timeAt("origin1")).isPresent();
      assertThat(clocks.likeliestTimeAt("origin1")).isBefore(Instant.now().plusMillis(100));
    }
  }
}
