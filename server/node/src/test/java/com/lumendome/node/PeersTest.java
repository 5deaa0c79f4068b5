package com.lumendome.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.Role;
import com.lumendome.keys.Identity;
import com.lumendome.keys.KeyMaker;
import com.lumendome.keys.Keys;
import com.lumendome.keys.LocalCluster;
import com.lumendome.keys.Tls;
import com.lumendome.transport.peers.PeerLane;
import com.lumendome.transport.peers.SocketPeers;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.time.InstantSource;
import java.util.List;
import java.util.stream.IntStream;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509KeyManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class PeersTest {
  private static final byte[] GREETING_AND_MESSAGE = {0, 0, 0, 2, 's', '1', 0, 0, 0, 1, '!'};

  @TempDir Path folder;
  private TestCluster cluster;

  @BeforeEach
  void makeCluster() throws IOException {
    cluster = new TestCluster(folder);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void messagesArriveWholeAndInOrderWithTheirSender() throws IOException {
    Node site = cluster.start("s1");
    Inbox inbox = Inbox.on(cluster.start("registrar1"));
    reach(site, "registrar1", inbox, "hello");
    String largest = "x".repeat(SocketPeers.MAX_MESSAGE_BYTES);

    List<String> texts =
        IntStream.range(0, 500).mapToObj(i -> i == 7 ? largest : i == 9 ? "" : "m" + i).toList();
    texts.forEach(text -> site.peers().send("registrar1", text.getBytes(UTF_8)));

    await().until(() -> inbox.heard.contains("s1: m499"));
    assertThat(inbox.heard.stream().filter(line -> !line.equals("s1: hello")).toList())
        .isEqualTo(texts.stream().map(text -> "s1: " + text).toList());
  }

  @Test
  void aReplyUsesTheConnectionThatTheRequestCameOn() throws IOException {
    Node registrar = cluster.start("registrar1");
    try (Node notListening = new Node(cluster.path, "s1", Role.EDGE)) {
      Inbox replies = Inbox.on(notListening);
      reach(notListening, "registrar1", Inbox.on(registrar), "request");
      reach(registrar, "s1", replies, "reply");
    }
  }

  @Test
  void aProcessThatHangsUpLeavesItsIdToTheOneThatListens() throws IOException {
    Node registrar = cluster.start("registrar1");
    try (Node notListening = new Node(cluster.path, "s1", Role.EDGE)) {
      reach(notListening, "registrar1", Inbox.on(registrar), "request");
      Inbox listening = Inbox.on(cluster.start("s1"));
      notListening.hangUpOnPeers();
      reach(registrar, "s1", listening, "reply");
    }
  }

  @Test
  void aRestartedPeerIsReachedAgain() throws IOException {
    Node site = cluster.start("s1");
    Node first = cluster.start("registrar1");
    reach(site, "registrar1", Inbox.on(first), "before");
    first.close();
    site.peers().send("registrar1", new byte[1]);
    reach(site, "registrar1", Inbox.on(cluster.start("registrar1")), "after");
  }

  @Test
  void aPeerThatNeverReadsCostsABoundedQueue() throws IOException {
    cluster.turnTlsOff();
    Node site = cluster.start("s1");
    int port = cluster.file.member("traces1").address().port();
    try (ServerSocket _ = new ServerSocket(port, 50, InetAddress.getLoopbackAddress())) {
      byte[] megabyte = new byte[1 << 20];
      for (int i = 0; i < 200; i++) {
        site.peers().send("traces1", megabyte);
      }
      assertThat(count(site, "lumen.peer.dropped")).isGreaterThan(140);
    }
  }

  @ParameterizedTest
  @EnumSource
  void aCallerWithoutACertificateIsNotHeard(PeerLane lane) throws IOException {
    Node registrar = cluster.start("registrar1");
    Inbox inbox = Inbox.on(registrar, lane);
    int port = cluster.file.member("registrar1").address().port();
    try (Socket socket =
        Tls.jdkClient(registrar.keys())
            .getSocketFactory()
            .createSocket(InetAddress.getLoopbackAddress(), port)) {
      socket.getOutputStream().write(opening(lane));
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
    assertThat(count(registrar, "lumen.peer.strangers")).isPositive();
    assertThat(inbox.heard).isEmpty();
  }

  @Test
  void aNodeAtAnotherNodesAddressIsSentNothing() throws IOException {
    Node site = cluster.start("s1");
    Path swapped = folder.resolve("swapped.yaml");
    Files.writeString(
        swapped,
        Files.readString(cluster.path)
            .replace("registrar1", "swap")
            .replace("registrar2", "registrar1")
            .replace("swap,", "registrar2,"));
    try (Node wrong = new Node(swapped, "registrar2", Role.REGISTRAR)) {
      wrong.start();
      Inbox inbox = Inbox.on(wrong);
      site.peers().send("registrar1", "for registrar1".getBytes(UTF_8));
      await().until(() -> count(site, "lumen.peer.dropped") == 1);
      assertThat(inbox.heard).isEmpty();
    }
  }

  @ParameterizedTest
  @EnumSource
  void aCertificateCountsOnlyForItsOwnIdAndCluster(PeerLane lane, @TempDir Path otherFolder)
      throws Exception {
    Inbox inbox = Inbox.on(cluster.start("registrar1"), lane);
    Keys own = new Keys(cluster.file.settings().keys());
    Keys foreign = new Keys(new TestCluster(otherFolder).file.settings().keys());

    assertThatThrownBy(
            () -> {
              try (Socket socket = speakAsS1(lane, foreign.identity("s1"))) {
                socket.getInputStream().read();
              }
            })
        .isInstanceOf(IOException.class)
        .isNotInstanceOf(SocketTimeoutException.class);
    try (Socket socket = speakAsS1(lane, own.identity("s2"))) {
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
    try (Socket _ = speakAsS1(lane, own.identity("s1"))) {
      await().until(() -> !inbox.heard.isEmpty());
    }
    assertThat(inbox.heard).containsExactly("s1: !");
  }

  @Test
  void aSiteIsAddedAndRemovedWithoutARestart() throws IOException {
    Node registrar = cluster.start("registrar1");
    Inbox inbox = Inbox.on(registrar);
    ClusterFile twoSites = cluster.file;

    cluster.save(LocalCluster.of(twoSites.settings(), 3, cluster.firstPort));
    Node added = cluster.start("s3");
    reach(added, "registrar1", inbox, "new here");

    cluster.save(twoSites);
    await().until(() -> registrar.cluster().find("s3").isEmpty());
    double strangers = count(registrar, "lumen.peer.strangers");
    added.peers().send("registrar1", "removed".getBytes(UTF_8));
    await().until(() -> count(registrar, "lumen.peer.strangers") > strangers);
    assertThat(inbox.heard).doesNotContain("s3: removed");
  }

  @Test
  void aNewCertificateIsTakenUpWhileOldConnectionsGoOn() throws IOException {
    Node registrar = cluster.start("registrar1");
    Inbox inbox = Inbox.on(registrar);
    Node site = cluster.start("s1");
    reach(site, "registrar1", inbox, "before");
    Object before = registrar.membership();

    new KeyMaker(cluster.file, InstantSource.system()).issue(cluster.file.member("registrar1"));
    await().until(() -> !registrar.membership().equals(before));

    site.peers().send("registrar1", "sent once".getBytes(UTF_8));
    await().until(() -> inbox.heard.contains("s1: sent once"));
    reach(cluster.start("s2"), "registrar1", inbox, "new connection");
  }

  /** Greets registrar1 as s1, and shows this certificate whether or not its issuer is asked for. */
  private Socket speakAsS1(PeerLane lane, Identity identity) throws Exception {
    Keys keys = new Keys(cluster.file.settings().keys());
    KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
    trusted.load(null, null);
    trusted.setCertificateEntry("ca", keys.authorities().getFirst());
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(trusted);
    Object keyManager =
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {X509KeyManager.class},
            (_, method, _) ->
                switch (method.getName()) {
                  case "getCertificateChain" -> identity.chain().toArray(X509Certificate[]::new);
                  case "getPrivateKey" -> identity.key();
                  default -> "the only alias";
                });
    SSLContext context = SSLContext.getInstance("TLSv1.3");
    context.init(new KeyManager[] {(KeyManager) keyManager}, trust.getTrustManagers(), null);
    int port = cluster.file.member("registrar1").address().port();
    Socket socket = context.getSocketFactory().createSocket(InetAddress.getLoopbackAddress(), port);
    socket.setSoTimeout(20_000);
    socket.getOutputStream().write(opening(lane));
    return socket;
  }

  private static byte[] opening(PeerLane lane) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    if (lane == PeerLane.BULK) {
      bytes.write(1);
    }
    bytes.writeBytes(GREETING_AND_MESSAGE);
    return bytes.toByteArray();
  }

  /** Repeats a message until it is heard, as the protocols do. */
  private static void reach(Node from, String to, Inbox inbox, String text) {
    await()
        .until(
            () -> {
              from.peers().send(to, text.getBytes(UTF_8));
              return inbox.heard.contains(from.id() + ": " + text);
            });
  }

  private static double count(Node node, String counter) {
    return node.metrics().get(counter).counter().count();
  }
}
