package com.lumendome.tickets;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.awaitility.Awaitility.await;

import com.lumendome.config.Role;
import com.lumendome.node.Node;
import com.lumendome.node.TestCluster;
import com.lumendome.transport.http.Access;
import com.lumendome.transport.http.Response;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A site that starts is never ahead of an origin. */
class ClockExchangeTest {
  @TempDir Path folder;

  @Test
  void aSlowFirstRequestDoesNotPutAStartingSiteAhead() throws IOException {
    assertNeverAhead(request -> request == 1 ? 600 : 0);
  }

  @Test
  void aSecondRequestThatIsHeldUpDoesNotPutAStartingSiteAhead() throws IOException {
    assertNeverAhead(request -> request == 2 ? 600 : 0);
  }

  @Test
  void norDoRequestsThatAreAllHeldUp() throws IOException {
    assertNeverAhead(request -> request == 1 ? 900 : request % 2 == 0 ? 300 : 700);
  }

  /** A JVM's first handshake may take longer than the first round waits, so this one is warm. */
  @Test
  void theFirstRoundEndsWithATime() throws IOException {
    assertNeverAhead(request -> request == 2 ? 600 : 0, true);
  }

  @Test
  void aSiteThatOneOriginHasAnsweredDoesNotWaitForTheOther() throws IOException {
    try (TestCluster cluster = new TestCluster(folder);
        Node origin = new Node(cluster.path, "origin1", Role.ORIGIN);
        Node silent = new Node(cluster.path, "origin2", Role.ORIGIN);
        Node site = new Node(cluster.path, "s1", Role.EDGE);
        ClockExchange clocks = new ClockExchange(site, _ -> false)) {
      origin.routes().get(ClockExchange.PATH, Access.NODE, _ -> tell("origin1"));
      silent
          .routes()
          .get(
              ClockExchange.PATH,
              Access.NODE,
              _ -> {
                clocks.firstRound().join();
                return tell("origin2");
              });
      for (Node partner : List.of(origin, silent)) {
        partner.routes().get("/v1/warm", Access.NODE, _ -> Response.json(Map.of()));
        partner.start();
        site.client().get(partner.id(), "/v1/warm", 30_000).join();
      }
      site.start();

      // Had the round waited, its request would have run out of time, and the next is 2 s away.
      assertThat(clocks.firstRound()).succeedsWithin(Duration.ofSeconds(30));
      await().atMost(Duration.ofMillis(1_500)).until(() -> clocks.timeAt("origin2").isPresent());
    }
  }

  private static Response tell(String origin) {
    OriginClocks.Reading now = new OriginClocks.Reading(System.currentTimeMillis(), 0, 0L);
    return Response.json(new ClockExchange.Told(Map.of(origin, now), true));
  }

  private void assertNeverAhead(IntUnaryOperator heldMsOfRequest) throws IOException {
    assertNeverAhead(heldMsOfRequest, false);
  }

  private void assertNeverAhead(IntUnaryOperator heldMsOfRequest, boolean warm) throws IOException {
    try (TestCluster cluster = new TestCluster(folder);
        Node origin = new Node(cluster.path, "origin1", Role.ORIGIN);
        Node site = new Node(cluster.path, "s1", Role.EDGE);
        ClockExchange clocks = new ClockExchange(site, _ -> false)) {
      AtomicInteger requests = new AtomicInteger();
      origin
          .routes()
          .get(
              ClockExchange.PATH,
              Access.NODE,
              _ -> {
                int heldMs = heldMsOfRequest.applyAsInt(requests.incrementAndGet());
                await().pollDelay(Duration.ofMillis(heldMs)).until(() -> true);
                return tell("origin1");
              });
      origin.routes().get("/v1/warm", Access.NODE, _ -> Response.json(Map.of()));
      origin.start();
      if (warm) {
        site.client().get("origin1", "/v1/warm", 30_000).join();
      }
      site.start();
      if (warm) {
        assertThat(clocks.firstRound()).succeedsWithin(Duration.ofSeconds(30));
        assertThat(clocks.timeAt("origin1")).isPresent();
      }

      await()
          .atMost(Duration.ofSeconds(30))
          .pollInterval(Duration.ofMillis(5))
          .until(
              () -> {
                Optional<Instant> heard = clocks.timeAt("origin1");
                assertThat(clocks.likeliestTimeAt("origin1"))
                    .isBefore(Instant.now().plusMillis(100));
                return heard.isPresent() && requests.get() >= 4;
              });
    }
  }

  @Test
  void aSiteThatHasHeardNoOriginTimesShowingsByTheRegistrarsAndNotByItself() throws IOException {
    Duration behind = Duration.ofMinutes(1);
    try (TestCluster cluster = new TestCluster(folder);
        Node first = new Node(cluster.path, "registrar1", Role.REGISTRAR);
        Node second = new Node(cluster.path, "registrar2", Role.REGISTRAR);
        Node site = new Node(cluster.path, "s1", Role.EDGE);
        ClockExchange clocks = new ClockExchange(site, _ -> false)) {
      for (Node registrar : List.of(first, second)) {
        registrar
            .routes()
            .get(
                ClockExchange.PATH,
                Access.NODE,
                _ -> {
                  long wallMs = Instant.now().minus(behind).toEpochMilli();
                  OriginClocks.Reading now = new OriginClocks.Reading(wallMs, 0, 0L);
                  return Response.json(new ClockExchange.Told(Map.of(registrar.id(), now), true));
                });
        registrar.start();
      }
      site.start();
      await().atMost(Duration.ofSeconds(30)).until(() -> clocks.ofRegistrars().isPresent());

      assertThat(clocks.likeliestTimeAt("origin1"))
          .isCloseTo(Instant.now().minus(behind), within(Duration.ofSeconds(5)));
    }
  }
}
