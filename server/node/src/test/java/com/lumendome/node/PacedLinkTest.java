package com.lumendome.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.lumendome.transport.client.NodeClient;
import com.lumendome.transport.http.Access;
import com.lumendome.transport.http.HttpError;
import com.lumendome.transport.http.PacedLink;
import com.lumendome.transport.http.Response;
import com.lumendome.transport.pacing.SourceLoad;
import com.lumendome.transport.pacing.Urgency;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PacedLinkTest {
  private static final int BYTES_PER_SECOND = 100_000;
  private static final int PATIENT_MS = 20_000;

  @Test
  void behindALongAnswerABaseLayerOutwaitsItsTimeoutAndSharpTilesAreRefused(@TempDir Path folder)
      throws IOException {
    try (TestCluster cluster = new TestCluster(folder)) {
      Node server = cluster.start("origin1");
      NodeClient client = cluster.start("s1").client();
      PacedLink link = server.pacedLink(() -> BYTES_PER_SECOND);
      server
          .routes()
          .get(
              "/{bytes}",
              Access.NODE,
              request -> {
                byte[] body = new byte[request.pathInt("bytes")];
                return link.send(request, false, body.length, () -> Response.bytes("a/b", body));
              });
      long startNs = System.nanoTime();
      CompletableFuture<byte[]> first =
          client.fetch("origin1", "/450000", "", Urgency.AT_ONCE, false, PATIENT_MS);
      await()
          .until(
              () ->
                  SourceLoad.decode(client.get("origin1", PacedLink.LOAD_PATH, PATIENT_MS).join())
                          .backlogMs()
                      > 100);

      CompletableFuture<byte[]> sharp =
          client.fetch("origin1", "/5", "", Urgency.unstated(true), true, PATIENT_MS);
      assertThat(client.fetch("origin1", "/7", "", Urgency.AT_ONCE, false, 3_000).join())
          .hasSize(7);

      assertThat(first.join()).hasSize(450_000);
      assertThat(System.nanoTime() - startNs).isGreaterThan(4_400_000_000L);
      assertThatThrownBy(sharp::join)
          .cause()
          .isInstanceOfSatisfying(
              HttpError.class, error -> assertThat(error.status()).isEqualTo(429));
    }
  }
}
