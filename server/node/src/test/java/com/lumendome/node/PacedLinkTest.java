package com.lumendome.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.lumendome.transport.client.NodeClient;
import com.lumendome.transport.http.Access;
import com.lumendome.transport.http.HttpError;
import com.lumendome.transport.http.PacedLink;
import com.lumendome.transport.http.Request;
import com.lumendome.transport.http.Response;
import com.lumendome.transport.pacing.SourceLoad;
import com.lumendome.transport.pacing.Urgency;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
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
                return link.send(request, body.length, () -> Response.bytes("a/b", body));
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

  @Test
  void viewersShareTheLinkToTheirLastByteAndBaseLayersPassThem(@TempDir Path folder)
      throws IOException {
    try (TestCluster cluster = new TestCluster(folder)) {
      Node server = cluster.start("origin1");
      NodeClient site = cluster.start("s1").client();
      PacedLink link = server.pacedLink(() -> BYTES_PER_SECOND);
      CompletableFuture<Boolean> begun = new CompletableFuture<>();
      server
          .routes()
          .get("/base", Access.NODE, r -> link.send(r, 7, () -> Response.text("base")))
          .get(
              "/film",
              Access.PUBLIC,
              request -> {
                begun.complete(true);
                return link.share(request, Response.bytes("a/b", new byte[150_000]));
              });
      List<CompletableFuture<byte[]>> viewers =
          Stream.of(
                  cluster.start("origin2"),
                  cluster.start("registrar1"),
                  cluster.start("registrar2"))
              .map(node -> node.client().get("origin1", "/film", PATIENT_MS))
              .toList();
      begun.join();

      site.fetch("origin1", "/base", "", Urgency.AT_ONCE, false, PATIENT_MS).join();
      assertThat(viewers).noneMatch(CompletableFuture::isDone);
      assertThat(viewers).allMatch(file -> file.join().length == 150_000);
    }
  }

  @Test
  void aViewerIsRefusedOnlyWhileEightSecondsAreOwed(@TempDir Path folder) throws IOException {
    try (TestCluster cluster = new TestCluster(folder)) {
      PacedLink link = cluster.start("origin1").pacedLink(() -> BYTES_PER_SECOND);
      Request request = new Request(Map.of(), Map.of(), new DefaultHttpHeaders(), new byte[0]);
      Response second = Response.bytes("a/b", new byte[BYTES_PER_SECOND]);
      List<Response> taken = Stream.generate(() -> link.share(request, second)).limit(8).toList();

      assertThat(taken).allMatch(answer -> answer.status() == 200);
      assertThat(link.share(request, second).status()).isEqualTo(503);
      taken.getFirst().body().release();
      assertThat(link.share(request, second).status()).isEqualTo(200);
    }
  }
}
