package com.lumendome.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.transport.client.HttpPool;
import com.lumendome.transport.client.NodeClient;
import com.lumendome.transport.http.Access;
import com.lumendome.transport.http.Response;
import com.lumendome.transport.pacing.Urgency;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** More requests at once than a client opens connections for. */
class PipeliningTest {
  private static final int PATIENT_MS = 20_000;
  private static final int MANY = 3 * HttpPool.USUAL_MOST;

  private final CompletableFuture<String> gate = new CompletableFuture<>();
  private TestCluster cluster;
  private Node server;
  private NodeClient client;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    cluster = new TestCluster(folder);
    server = cluster.start("origin1");
    client = cluster.start("s1").client();
    server
        .routes()
        .get("/held/{text}", Access.NODE, r -> Response.text(gate.join() + r.path("text")))
        .get("/free", Access.NODE, _ -> Response.text("free"));
  }

  @AfterEach
  void stop() {
    gate.complete("");
    cluster.close();
  }

  @Test
  void eachGetsItsOwnAnswerOverABoundedNumberOfConnections() {
    List<CompletableFuture<byte[]>> answers =
        IntStream.range(0, MANY)
            .mapToObj(n -> client.get("origin1", "/held/" + n, PATIENT_MS))
            .toList();

    gate.complete("");

    for (int n = 0; n < MANY; n++) {
      assertThat(answers.get(n).join()).asString().isEqualTo(n + "\n");
    }
    assertThat(server.metrics().get("lumen.cluster.connections").gauge().value())
        .isLessThanOrEqualTo(HttpPool.USUAL_MOST);
  }

  @Test
  void nothingWaitsBehindBulkRequests() {
    IntStream.range(0, MANY).forEach(n -> getBulk("/held/" + n));

    assertThat(
            IntStream.range(0, MANY)
                .mapToObj(_ -> client.get("origin1", "/free", PATIENT_MS))
                .toList())
        .allSatisfy(answer -> assertThat(answer.join()).asString().isEqualTo("free\n"));
  }

  @Test
  void bulkRequestsDoNotPileUpOnOneConnectionWhileTheRestAreBusy() {
    IntStream.range(0, MANY).forEach(n -> client.get("origin1", "/held/" + n, PATIENT_MS));
    getBulk("/held/bulk");

    assertThat(getBulk("/free").join()).asString().isEqualTo("free\n");
  }

  @Test
  void everyRequestEndsWhenItsConnectionStallsAndTheNextOnesSucceed() {
    assertThat(
            IntStream.range(0, MANY)
                .mapToObj(n -> client.get("origin1", "/held/" + n, 300))
                .toList())
        .allSatisfy(answer -> assertThat(answer).failsWithin(Duration.ofMillis(PATIENT_MS)));
    gate.complete("");

    assertThat(client.get("origin1", "/free", PATIENT_MS).join()).asString().isEqualTo("free\n");
  }

  private CompletableFuture<byte[]> getBulk(String path) {
    return client.fetch("origin1", path, "", Urgency.unstated(true), true, PATIENT_MS);
  }
}
