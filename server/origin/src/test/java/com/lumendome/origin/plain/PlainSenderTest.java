package com.lumendome.origin.plain;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.lumendome.config.Role;
import com.lumendome.node.Node;
import com.lumendome.origin.OriginRig;
import com.lumendome.origin.storage.ShowStorage.OpenRange;
import com.lumendome.origin.storage.StorageThreads;
import com.lumendome.transport.http.Access;
import com.lumendome.transport.http.ByteRange;
import com.lumendome.transport.http.HttpError;
import com.lumendome.transport.http.Request;
import com.lumendome.transport.http.Response;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PlainSenderTest {
  private static final Request.Caller GONE =
      new Request.Caller() {
        @Override
        public boolean hasHungUp() {
          return true;
        }
      };

  private final byte[] file = new byte[300_000];
  private OriginRig rig;
  private Node node;
  private PlainSender sender;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    new Random(1).nextBytes(file);
    rig = new OriginRig(folder);
    node = new Node(folder.resolve("cluster.yaml"), "origin1", Role.ORIGIN);
    sender =
        new PlainSender(
            node.own(new StorageThreads(64, node.metrics())),
            node.pacedLink(() -> Double.POSITIVE_INFINITY));
  }

  @AfterEach
  void stop() {
    node.close();
    rig.close();
  }

  private static Request from(Request.Caller caller) {
    return new Request(Map.of(), Map.of(), new DefaultHttpHeaders(), new byte[0], caller);
  }

  private OpenRange open(InputStream bytes) {
    return new OpenRange(ByteRange.of("", file.length), Channels.newChannel(bytes));
  }

  private Response send() {
    return sender.send(
        from(Request.Caller.NOBODY), "show", () -> open(new ByteArrayInputStream(file)));
  }

  @Test
  void justSoManyFilesAreUnderWayAndFailuresTakeNoRoom() throws IOException {
    for (int i = 0; i < 3; i++) {
      assertThatThrownBy(
              () -> sender.send(from(GONE), "show", () -> open(new ByteArrayInputStream(file))))
          .hasMessageContaining("hung up");
    }
    List<Response> underWay = Stream.generate(this::send).limit(PlainSender.MOST_FILES).toList();

    assertThatThrownBy(this::send)
        .isInstanceOfSatisfying(HttpError.class, it -> assertThat(it.status()).isEqualTo(503));
    underWay.getFirst().body().release();
    assertThat(send().status()).isEqualTo(200);
  }

  @Test
  void moreViewersThanReadsAllGetTheirLastByteThoughTheStorageStandsStill() throws Exception {
    int viewers = 40;
    CompletableFuture<Boolean> allOpen = new CompletableFuture<>();
    CompletableFuture<Boolean> storageGoesOn = new CompletableFuture<>();
    AtomicInteger opened = new AtomicInteger();
    node.routes()
        .get(
            "/film",
            Access.PUBLIC,
            request -> {
              InputStream slow =
                  new ByteArrayInputStream(file) {
                    @Override
                    public synchronized int read(byte[] into, int at, int most) {
                      storageGoesOn.join();
                      return super.read(into, at, most);
                    }
                  };
              Response answer = sender.send(request, "show", () -> open(slow));
              opened.incrementAndGet();
              allOpen.join();
              return answer;
            });
    node.start();
    try (ExecutorService players = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<byte[]>> files =
          Stream.generate(
                  () ->
                      players.submit(
                          () -> rig.operator.call("origin1", "GET", "/film", new byte[0])))
              .limit(viewers)
              .toList();
      await().atMost(OriginRig.WAIT).until(() -> opened.get() == viewers);
      allOpen.complete(true);
      storageGoesOn.completeOnTimeout(true, 4, TimeUnit.SECONDS);

      for (Future<byte[]> each : files) {
        assertThat(each.get()).isEqualTo(file);
      }
    }
  }
}
