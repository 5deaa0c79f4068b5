package com.lumendome.origin.plain;

import static com.lumendome.origin.plain.TestRendition.SEGMENT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.lumendome.config.Role;
import com.lumendome.media.Digest;
import com.lumendome.node.Node;
import com.lumendome.origin.OriginRig;
import com.lumendome.origin.storage.FolderStorage;
import com.lumendome.origin.storage.ShowStorage;
import com.lumendome.origin.storage.ShowStorage.OpenRange;
import com.lumendome.origin.storage.StorageThreads;
import com.lumendome.origin.storage.StoredCopy;
import com.lumendome.transport.http.Access;
import com.lumendome.transport.http.ByteRange;
import com.lumendome.transport.http.HttpError;
import com.lumendome.transport.http.Request;
import com.lumendome.transport.http.Response;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Proxy;
import java.nio.channels.Channels;
import java.nio.channels.ReadableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlainSenderTest {
  private static final Request.Caller GONE =
      new Request.Caller() {
        @Override
        public boolean hasHungUp() {
          return true;
        }
      };

  private static final String SHOW = Digest.ZERO.toString();

  private final Random random = new Random(1);
  private byte[] file;
  private Path stored;
  private PlainFolder rendition;
  private OriginRig rig;
  private Node node;
  private PlainSender sender;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    rig = new OriginRig(folder);
    stored = Files.createDirectories(rig.shows.resolve(SHOW)).resolve("plain/" + SEGMENT);
    rendition = new PlainFolder(new StoredCopy(new FolderStorage(rig.shows), SHOW));
    file = Objects.requireNonNull(TestRendition.write(rendition.copy(), random, true).get(SEGMENT));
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

  private Response send() {
    return sender.send(from(Request.Caller.NOBODY), rendition, SEGMENT);
  }

  /** A storage whose files pass through a filter once they are open. */
  private PlainFolder readBy(UnaryOperator<InputStream> filter) {
    ShowStorage storage =
        (ShowStorage)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ShowStorage.class},
                (_, method, arguments) -> {
                  Object result = method.invoke(rendition.copy().storage(), arguments);
                  return result instanceof OpenRange(ByteRange range, ReadableByteChannel bytes)
                      ? new OpenRange(
                          range, Channels.newChannel(filter.apply(Channels.newInputStream(bytes))))
                      : result;
                });
    return new PlainFolder(new StoredCopy(storage, SHOW));
  }

  /** Serves the file as if its request had these headers. */
  private void serve(HttpHeaders headers) throws IOException {
    Request request = new Request(Map.of(), Map.of(), headers, new byte[0]);
    node.routes().get("/film", Access.PUBLIC, _ -> sender.send(request, rendition, SEGMENT));
    node.start();
  }

  private byte[] fetch() throws IOException {
    return rig.operator.call("origin1", "GET", "/film", new byte[0]);
  }

  @Test
  void anyRangeIsRightAndIsOnlyOfTheBytesThatItsTagNames() throws IOException {
    HttpHeaders headers = new DefaultHttpHeaders();
    serve(headers);
    String tag = '"' + Digest.of(file).toString() + '"';
    Response whole = send();
    whole.body().release();
    assertThat(whole.headers()).containsEntry("etag", tag).containsEntry("accept-ranges", "bytes");
    List<Integer> edges = List.of(0, 1, 65_535, 65_536, 65_537, 200_000, 262_144, file.length);
    for (int from : edges) {
      for (int until : edges.stream().filter(it -> it > from).toList()) {
        headers.set("range", ByteRange.asking(from, until - from)).set("if-range", tag);
        assertThat(fetch()).isEqualTo(Arrays.copyOfRange(file, from, until));
      }
    }

    headers.set("if-range", "\"another\"");
    assertThat(fetch()).isEqualTo(file);
    headers.set("if-none-match", tag);
    Request again = new Request(Map.of(), Map.of(), headers, new byte[0]);
    assertThat(sender.send(again, rendition, SEGMENT).status()).isEqualTo(304);
  }

  @ParameterizedTest
  @CsvSource({
    "0, false, false", "100, false, false", "299999, false, false", "100, true, false",
    "300000, true, false", "0, true, true", "299999, true, true", "300000, true, true"
  })
  void aDamagedFileIsNotServedUntilItIsMended(int length, boolean withSums, boolean servedBefore)
      throws IOException {
    TestRendition.write(rendition.copy(), new Random(1), withSums);
    serve(new DefaultHttpHeaders());
    if (servedBefore) {
      assertThat(fetch()).isEqualTo(file);
    }
    byte[] damaged = file.clone();
    damaged[damaged.length - 1] ^= 1;
    Files.write(stored, Arrays.copyOf(damaged, length));

    assertThatThrownBy(this::fetch).isInstanceOfAny(IOException.class, HttpError.class);
    assertThatThrownBy(this::send)
        .isInstanceOfSatisfying(HttpError.class, it -> assertThat(it.status()).isEqualTo(503));

    Files.write(stored, file);
    await().atMost(OriginRig.WAIT).ignoreExceptions().until(() -> Arrays.equals(fetch(), file));
  }

  @Test
  void justSoManyFilesAreUnderWayAndFailuresTakeNoRoom() throws IOException {
    for (int i = 0; i < 3; i++) {
      assertThatThrownBy(() -> sender.send(from(GONE), rendition, SEGMENT))
          .hasMessageContaining("hung up");
    }
    List<Response> underWay = Stream.generate(this::send).limit(PlainSender.MOST_FILES).toList();

    assertThatThrownBy(this::send)
        .isInstanceOfSatisfying(HttpError.class, it -> assertThat(it.status()).isEqualTo(503));
    underWay.getFirst().body().release();
    Response next = send();
    assertThat(next.status()).isEqualTo(200);
    next.body().release();
    for (Response each : underWay.subList(1, underWay.size())) {
      each.body().release();
    }
  }

  @Test
  void moreViewersThanReadsAllGetTheirLastByteThoughTheStorageStandsStill() throws Exception {
    int viewers = 40;
    CompletableFuture<Boolean> allOpen = new CompletableFuture<>();
    CompletableFuture<Boolean> storageGoesOn = new CompletableFuture<>();
    AtomicInteger opened = new AtomicInteger();
    send().body().release();
    PlainFolder slow =
        readBy(
            bytes ->
                new FilterInputStream(bytes) {
                  @Override
                  public int read(byte[] into, int at, int most) throws IOException {
                    storageGoesOn.join();
                    return super.read(into, at, most);
                  }
                });
    node.routes()
        .get(
            "/film",
            Access.PUBLIC,
            request -> {
              Response answer = sender.send(request, slow, SEGMENT);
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
