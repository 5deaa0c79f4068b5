package com.lumendome.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.media.BadInputException;
import com.lumendome.transport.client.BundleReader;
import com.lumendome.transport.client.Bundler;
import com.lumendome.transport.client.NodeClient;
import com.lumendome.transport.http.Access;
import com.lumendome.transport.http.Bundle;
import com.lumendome.transport.http.BundleRoute;
import com.lumendome.transport.http.Response;
import com.lumendome.transport.http.Routes;
import com.lumendome.transport.pacing.Urgency;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Fetches that are so many that they share requests. */
class BundleTest {
  private static final int PATIENT_MS = 20_000;
  private static final Duration PATIENCE = Duration.ofMillis(PATIENT_MS);

  private final CompletableFuture<String> gate = new CompletableFuture<>();
  @TempDir Path folder;

  @Test
  void eachFetchHasItsOwnAnswerAndNoneWaitsForAnother() throws IOException {
    try (TestCluster cluster = new TestCluster(folder)) {
      BundleRoute.addTo(serve(cluster));
      List<Bundler.Order> orders =
          orders("/held", "/bytes/700000", "/none", "/bytes/0", "/cut", "/secret", "/bytes/300001");
      send(cluster, orders);

      assertThat(orders.get(1).body().join()).isEqualTo(bytes(700_000));
      assertFails(orders.get(2), "no such path");
      assertThat(orders.get(3).body().join()).isEqualTo(bytes(0));
      assertFails(orders.get(4), "cut short");
      assertFails(orders.get(5), "only what any node may ask for");
      assertThat(orders.get(6).body().join()).isEqualTo(bytes(300_001));
      assertThat(orders.getFirst().body()).isNotDone();

      gate.complete("late");
      assertThat(UTF_8.decode(orders.getFirst().body().join()).toString()).isEqualTo("late\n");
    }
  }

  @Test
  void whatIsUnansweredFailsWithItsConnection() throws IOException {
    try (TestCluster cluster = new TestCluster(folder)) {
      Node origin = cluster.start("origin1");
      BundleRoute.addTo(addRoutes(origin.routes()));
      List<Bundler.Order> orders = orders("/held", "/bytes/5");
      send(cluster, orders);
      orders.getLast().body().join();
      origin.close();

      assertFails(orders.getFirst(), "closed the connection after 1 of 2 answers");
      gate.complete("");
    }
  }

  @Test
  void framesMayBeCutAnywhere() throws IOException {
    ByteBuf frames = Unpooled.buffer();
    new Bundle.Frame(1, 200, 3, 2).write(frames).writeBytes("ab".getBytes(UTF_8));
    new Bundle.Frame(0, Bundle.NEWS, 0, 0).write(frames);
    new Bundle.Frame(1, 200, 3, 1).write(frames).writeByte('c');
    new Bundle.Frame(0, 200, 0, 0).write(frames);
    List<Bundler.Order> orders = orders("/a", "/b");
    BundleReader reader = reader(orders);
    while (frames.isReadable()) {
      reader.take(frames.readSlice(1));
    }

    assertThat(orders)
        .map(order -> UTF_8.decode(order.body().resultNow()).toString())
        .containsExactly("", "abc");
  }

  @ParameterizedTest
  @CsvSource({"1, 200, 1, 1", "0, 200, 1, 2", "0, 200, 1, -1", "0, 200, -1, 0", "0, 102, 0, 1"})
  void aMalformedFrameIsRefused(int line, int status, int bodyBytes, int length) {
    ByteBuf frame = new Bundle.Frame(line, status, bodyBytes, length).write(Unpooled.buffer());

    assertThatThrownBy(() -> reader(orders("/a")).take(frame)).isInstanceOf(IOException.class);
  }

  @Test
  void aRequestOfTooManyLinesOrTooFewFieldsIsRefused() {
    assertThat(Bundle.decode("/\t\t\n".repeat(Bundle.MOST_FETCHES).getBytes(UTF_8)))
        .hasSize(Bundle.MOST_FETCHES);
    for (String text : List.of("/\t\t\n".repeat(Bundle.MOST_FETCHES + 1), "/\t\n")) {
      assertThatThrownBy(() -> Bundle.decode(text.getBytes(UTF_8)))
          .isInstanceOf(BadInputException.class);
    }
  }

  @ParameterizedTest
  @CsvSource({"380, 1", "420, 2", "2100, 10", "50000, 32"})
  void bundlesGrowWithTheRateOfFetches(int fetchesASecond, int size) {
    List<Integer> sizes = new ArrayList<>();
    List<Runnable> flushes = new ArrayList<>();
    Bundler bundler = new Bundler(orders -> sizes.add(orders.size()), flushes::add);
    for (long n = 0; n < 5L * fetchesASecond; n++) {
      bundler.add(orders("/a").getFirst(), n * 1_000_000 / fetchesASecond);
    }
    assertThat(sizes.getLast()).isEqualTo(size);

    flushes.forEach(Runnable::run);
    assertThat(sizes.stream().mapToInt(it -> it).sum()).isEqualTo(5 * fetchesASecond);
  }

  private static BundleReader reader(List<Bundler.Order> orders) {
    BundleReader reader = new BundleReader(orders);
    reader.begin(200, -1);
    return reader;
  }

  private static void assertFails(Bundler.Order order, String cause) {
    assertThat(order.body()).failsWithin(PATIENCE).withThrowableThat().withMessageContaining(cause);
  }

  private Routes serve(TestCluster cluster) throws IOException {
    return addRoutes(cluster.start("origin1").routes());
  }

  private Routes addRoutes(Routes routes) {
    Response.Body cut =
        out -> {
          out.write(1);
          throw new IOException("the disk broke");
        };
    return routes
        .get("/held", Access.NODE, _ -> Response.text(gate.join()))
        .get("/bytes/{count}", Access.NODE, r -> Response.ranged(r, bytes(r.pathInt("count"))))
        .get("/cut", Access.NODE, _ -> new Response(200, Map.of(), 2, cut))
        .get("/secret", Access.OPERATOR, _ -> Response.text("secret"));
  }

  private static void send(TestCluster cluster, List<Bundler.Order> orders) throws IOException {
    cluster.start("s1").client().sendAll(new NodeClient.Kind("origin1", true, PATIENT_MS), orders);
  }

  private static List<Bundler.Order> orders(String... paths) {
    return Arrays.stream(paths)
        .map(path -> new Bundle.Line(path, Urgency.AT_ONCE.header(), ""))
        .map(line -> new Bundler.Order(line, ByteBuffer::allocate, new CompletableFuture<>()))
        .toList();
  }

  private static ByteBuffer bytes(int count) {
    byte[] bytes = new byte[count];
    new SplittableRandom(count).nextBytes(bytes);
    return ByteBuffer.wrap(bytes);
  }
}
