package com.lumendome.node;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.lumendome.keys.Keys;
import com.lumendome.keys.Tls;
import com.lumendome.transport.http.Access;
import com.lumendome.transport.http.HttpConnection;
import com.lumendome.transport.http.RequestHeads;
import com.lumendome.transport.http.Response;
import com.lumendome.transport.http.Turns;
import com.lumendome.transport.peers.ClusterPort;
import com.lumendome.transport.peers.Network;
import com.lumendome.transport.peers.PeerLane;
import com.lumendome.transport.peers.PortBounds;
import com.lumendome.transport.peers.SocketPeers;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import javax.net.SocketFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Callers of the cluster port who each keep within its limits, and are many. */
class PortBoundsTest {
  private static final Duration WAIT = Duration.ofSeconds(20);
  private static final String HEALTH = "GET /health HTTP/1.1\r\n";

  private final List<Socket> sockets = new ArrayList<>();
  private final CompletableFuture<String> gate = new CompletableFuture<>();
  private TestCluster cluster;
  private Node node;

  @BeforeEach
  void prepare(@TempDir Path folder) throws IOException {
    cluster = new TestCluster(folder);
  }

  @AfterEach
  void stop() throws IOException {
    gate.complete("");
    hangUp();
    cluster.close();
  }

  @Test
  void aRequestMayHaveAHundredHeaderLines() throws IOException {
    startPlain();

    assertThat(status(send(HEALTH + "a:b\r\n".repeat(100) + "\r\n"))).isEqualTo("200");
    assertThat(status(send(HEALTH + "a:b\r\n".repeat(101) + "\r\n"))).isEqualTo("400");
  }

  @Test
  void unfinishedRequestsPastTheBoundAreClosed() throws IOException {
    startPlain();
    for (int i = 0; i < PortBounds.REQUEST_BYTES / RequestHeads.HEAP_BYTES + 10; i++) {
      send(HEALTH);
    }

    await().atMost(WAIT).until(() -> refused() == 10);
    assertThat(status(send(HEALTH + "\r\n"))).isEqualTo("200");
  }

  @Test
  void unfinishedBodiesCountByTheirBytes() throws IOException {
    startPlain();
    for (int i = 0; i < 80; i++) {
      send(HEALTH + credential() + "content-length: 1000001\r\n\r\n" + "x".repeat(1_000_000));
    }

    await().atMost(WAIT).until(() -> refused() >= 16);
  }

  @Test
  void aStrangersRequestsThatWaitBehindAnotherCountToo() throws IOException {
    start();
    for (int i = 0; i < 20; i++) {
      send("GET /held HTTP/1.1\r\n\r\n".repeat(100));
    }

    await().atMost(WAIT).until(() -> refused() >= 4);
  }

  @Test
  void thousandsWhoseNextRequestComesEarlyAreNotCutOff() throws IOException {
    start();
    PortBounds bounds = new PortBounds(Channel::close);
    List<EmbeddedChannel> players = Stream.generate(EmbeddedChannel::new).limit(5_000).toList();
    String request = "GET /held?" + "x".repeat(700) + " HTTP/1.1\r\nHost: x\r\n\r\n";
    for (EmbeddedChannel player : players) {
      HttpConnection.install(player.pipeline(), node.routes(), node::membership, bounds);
      player.writeInbound(Unpooled.copiedBuffer(request + request, US_ASCII));
    }

    assertThat(players.stream().filter(it -> !it.isOpen()).count()).isZero();
  }

  @Test
  void largeRequestsAreRefusedWhileOthersAreWorkedOn() throws IOException {
    startPlain();
    AtomicInteger begun = new AtomicInteger();
    node.routes()
        .post("/held", Access.OPERATOR, _ -> Response.text(begun.incrementAndGet() + gate.join()));
    String request =
        "POST /held HTTP/1.1\r\n%scontent-length: %s\r\n\r\n%s"
            .formatted(credential(), 1 << 20, "x".repeat(1 << 20));
    for (int i = 0; i < PortBounds.REQUEST_BYTES >> 20; i++) {
      send(request);
      int sent = i + 1;
      await().pollDelay(Duration.ZERO).atMost(WAIT).until(() -> begun.get() == sent);
    }

    assertThat(status(send(request))).isEqualTo("503");
    assertThat(status(send(HEALTH + credential() + "\r\n"))).isEqualTo("200");
    gate.complete("");
    await().atMost(WAIT).until(() -> status(send(request)).equals("200"));
  }

  @Test
  void aTurnIsHeldUntilItsAnswerIsWrittenAndNotByAFailure() throws IOException {
    startPlain();
    byte[] large = new byte[32 << 20];
    Turns one = new Turns(1, "fetches");
    node.routes()
        .get(
            "/{n}",
            Access.PUBLIC,
            one.around(r -> Response.bytes("a/b", r.pathInt("n") > 0 ? large : new byte[0])));

    assertThat(status(send("GET /bad HTTP/1.1\r\n\r\n"))).isEqualTo("400");
    assertThat(status(send("GET /1 HTTP/1.1\r\n\r\n"))).isEqualTo("200");
    assertThat(status(send("GET /0 HTTP/1.1\r\n\r\n"))).isEqualTo("503");
    hangUp();
    assertThat(status(send("GET /0 HTTP/1.1\r\n\r\n"))).isEqualTo("200");
  }

  @Test
  void largeAnswersAreRefusedWhileOthersWaitToBeRead() throws IOException {
    startPlain();
    byte[] large = new byte[PortBounds.ANSWER_BYTES / 2];
    node.routes().get("/large", Access.OPERATOR, _ -> Response.bytes("a/b", large));
    String request = "GET /large HTTP/1.1\r\n" + credential() + "\r\n";

    assertThat(status(send(request))).isEqualTo("200");
    assertThat(status(send(request))).isEqualTo("200");
    assertThat(status(send(request))).isEqualTo("503");
    assertThat(status(send(HEALTH + credential() + "\r\n"))).isEqualTo("200");
    hangUp();
    await().atMost(WAIT).until(() -> status(send(request)).equals("200"));
  }

  @Test
  void aFullPortClosesItsLongestIdleConnectionForANewOne() throws IOException {
    start();
    try (Network network = new Network(1, node::membership)) {
      SocketPeers peers = new SocketPeers(network, PeerLane.BULK, (_, _) -> {}, node.metrics());
      ClusterPort port =
          new ClusterPort(
              peers,
              peers,
              (pipeline, bounds) ->
                  HttpConnection.install(pipeline, node.routes(), node::membership, bounds),
              new SimpleMeterRegistry());
      List<EmbeddedChannel> channels = new ArrayList<>();
      for (int i = 0; i <= ClusterPort.MAX_CONNECTIONS; i++) {
        channels.add(new EmbeddedChannel());
        port.accept(channels.getLast());
        if (i == 0) {
          channels
              .getLast()
              .writeInbound(Unpooled.copiedBuffer("GET /held HTTP/1.1\r\n\r\n", US_ASCII));
        }
      }

      assertThat(channels).filteredOn(it -> !it.isOpen()).singleElement().isSameAs(channels.get(1));
    }
  }

  private void startPlain() throws IOException {
    cluster.turnTlsOff();
    start();
  }

  private void start() throws IOException {
    node = cluster.start("origin1");
    node.routes().get("/held", Access.PUBLIC, _ -> Response.text(gate.join()));
  }

  private String credential() {
    return "authorization: Bearer " + keys().operatorToken() + "\r\n";
  }

  private Keys keys() {
    return new Keys(cluster.file.settings().keys());
  }

  private Socket send(String text) throws IOException {
    SocketFactory factory =
        cluster.file.settings().tls()
            ? Tls.jdkClient(keys()).getSocketFactory()
            : SocketFactory.getDefault();
    Socket socket =
        factory.createSocket(
            InetAddress.getLoopbackAddress(), cluster.file.member("origin1").address().port());
    sockets.add(socket);
    socket.setSoTimeout((int) WAIT.toMillis());
    socket.getOutputStream().write(text.getBytes(US_ASCII));
    return socket;
  }

  private static String status(Socket socket) throws IOException {
    return new String(socket.getInputStream().readNBytes(12), US_ASCII).substring(9);
  }

  private double refused() {
    return node.metrics().get("lumen.cluster.connections.refused").counter().count();
  }

  private void hangUp() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }
}
