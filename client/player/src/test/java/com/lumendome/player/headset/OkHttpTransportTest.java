package com.lumendome.player.headset;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Proxy;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import okhttp3.Dispatcher;
import okhttp3.OkHttpClient;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Against a site that the test plays by hand, on loopback. */
@SuppressWarnings("AddressSelection") // They are numeric.
@Tag("wiring")
class OkHttpTransportTest implements Transport.Listener {
  private final ServerSocket site = new ServerSocket(0, 8, InetAddress.getByName("127.0.0.1"));
  private final String port = ":" + site.getLocalPort();
  private final BlockingQueue<String> heard = new LinkedBlockingQueue<>();

  OkHttpTransportTest() throws IOException {
    site.setSoTimeout(60_000);
  }

  @AfterEach
  void stop() throws IOException {
    site.close();
  }

  @Test
  void triesEveryAddressOfAName() throws Exception {
    List<InetAddress> addresses =
        List.of(InetAddress.getByName("127.0.0.2"), site.getInetAddress());
    new OkHttpTransport(new OkHttpClient.Builder().dns(_ -> addresses).build())
        .open("ws://localhost" + port, this);
    try (Socket socket = winner()) {
      upgrade(socket).write(new byte[] {(byte) 0x82, 3, 1, 2, 3});
      assertThat(heard.poll(60, SECONDS)).isEqualTo("3 bytes");
    }
  }

  @Test
  void aNameIsNotDialedTwiceAtAnAddressThatTakesConnectionsAndSaysNothing() throws Exception {
    try (ServerSocket frozen =
        new ServerSocket(site.getLocalPort(), 8, InetAddress.getByName("127.0.0.2"))) {
      List<InetAddress> addresses = List.of(frozen.getInetAddress(), site.getInetAddress());
      Transport transport =
          new OkHttpTransport(new OkHttpClient.Builder().dns(_ -> addresses).build());
      Transport.Socket first = transport.open("ws://localhost" + port, this);
      transport.open("ws://localhost" + port, this);
      try (Socket socket = winner()) {
        upgrade(socket).write(new byte[] {(byte) 0x82, 1, 1});
        assertThat(heard.poll(60, SECONDS)).isEqualTo("1 bytes");
      } finally {
        first.close();
      }
    }
  }

  @Test
  void aDialIsUnreachedUntilTcpHasConnected() throws Exception {
    CompletableFuture<List<InetAddress>> lookup = new CompletableFuture<>();
    Transport.Socket dial =
        new OkHttpTransport(new OkHttpClient.Builder().dns(_ -> lookup.join()).build())
            .open("ws://localhost" + port, this);
    assertThat(dial.isUnreached()).isTrue();

    lookup.complete(List.of(site.getInetAddress()));
    try (Socket socket = winner()) {
      readKey(socket);
      assertThat(dial.isUnreached()).isFalse();
    }
  }

  @Test
  void aSocketThatHasHadAnErrorPageIsNotKeptForTheNextDial() throws Exception {
    OkHttpTransport.trusting(null).open("ws://127.0.0.1" + port, this);
    try (Socket socket = winner()) {
      readKey(socket);
      String answer = "HTTP/1.1 502 Bad Gateway\r\nContent-Length: 0\r\n\r\n";
      socket.getOutputStream().write(answer.getBytes(US_ASCII));
      socket.setSoTimeout(60_000);
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void aProxyThatHangsUpAfterAskingForAPasswordIsCalledAgain() throws Exception {
    OkHttpClient proxied =
        new OkHttpClient.Builder()
            .proxy(new Proxy(Proxy.Type.HTTP, site.getLocalSocketAddress()))
            .proxyAuthenticator(
                (_, challenge) ->
                    "Basic".equals(challenge.header("Proxy-Authenticate"))
                        ? challenge
                            .request()
                            .newBuilder()
                            .header("Proxy-Authorization", "secret")
                            .build()
                        : null)
            .build();
    new OkHttpTransport(proxied).open("wss://127.0.0.1:1", this);
    try (Socket socket = winner()) {
      assertThat(readHead(socket)).noneMatch(line -> line.contains("secret"));
      String answer =
          "HTTP/1.1 407 Who\r\nProxy-Authenticate: Basic\r\nConnection: close\r\nContent-Length: 0\r\n\r\n";
      socket.getOutputStream().write(answer.getBytes(US_ASCII));
    }
    try (Socket socket = winner()) {
      assertThat(readHead(socket)).contains("Proxy-Authorization: secret");
    }
  }

  @Test
  void aSiteThatHangsUpBeforeTlsIsNotCalledAgain() throws Exception {
    OkHttpTransport.trusting(null).open("wss://127.0.0.1" + port, this);
    winner().close();
    assertThat(heard.poll(60, SECONDS)).contains("Exception");
    site.setSoTimeout(1);
    assertThatThrownBy(this::winner).isInstanceOf(SocketTimeoutException.class);
  }

  @Test
  void aMessageBeyondTheLimitEndsTheConnection() throws Exception {
    OkHttpTransport.trusting(null).open("ws://127.0.0.1" + port, this);
    try (Socket socket = winner()) {
      OutputStream out = upgrade(socket);
      out.write(ByteBuffer.allocate(10).putShort((short) 0x827f).putLong(1L << 30).array());
      assertThatThrownBy(() -> out.write(new byte[64 << 20])).isInstanceOf(IOException.class);
      assertThat(heard.poll(60, SECONDS)).contains("oversized");
    }
  }

  @Test
  void aConnectionThatTheSiteClosesBeforeAnythingWasSentIsReleased() throws Exception {
    OkHttpTransport transport = new OkHttpTransport(new OkHttpClient());
    Transport.Socket refused = transport.open("ws://127.0.0.1" + port, this);
    try (Socket socket = winner()) {
      upgrade(socket).write(new byte[] {(byte) 0x88, 0});
      assertThat(heard.poll(60, SECONDS)).contains("closed the connection");
      refused.close();
      await().atMost(20, SECONDS).until(() -> transport.connections() == 0);
    }
  }

  @Test
  void theTicketFollowsNoRedirect() throws Exception {
    OkHttpTransport.trusting(null).open("ws://127.0.0.1" + port + "/?ticket=secret", this);
    try (Socket socket = winner()) {
      readKey(socket);
      String answer = "HTTP/1.1 307 Moved\r\nLocation: /other\r\nContent-Length: 0\r\n\r\n";
      socket.getOutputStream().write(answer.getBytes(US_ASCII));
      assertThat(heard.poll(60, SECONDS)).contains("HTTP 307").doesNotContain("secret");
    }
  }

  @Test
  void theApplicationsInterceptorsDoNotSeeTheTicket() throws Exception {
    OkHttpClient logging =
        new OkHttpClient.Builder()
            .addInterceptor(
                chain -> {
                  heard.add(chain.request().url().toString());
                  return chain.proceed(chain.request());
                })
            .build();
    new OkHttpTransport(logging).open("ws://127.0.0.1" + port + "/?ticket=secret", this);
    try (Socket socket = winner()) {
      upgrade(socket).write(new byte[] {(byte) 0x82, 1, 1});
      assertThat(heard.poll(60, SECONDS)).isEqualTo("1 bytes");
    }
  }

  @Test
  void oneTransportHoldsMoreSocketsThanOkHttpRunsCalls() throws Exception {
    Transport transport = OkHttpTransport.trusting(null);
    List<Socket> open = new ArrayList<>();
    try {
      while (open.size() <= new Dispatcher().getMaxRequests()) {
        transport.open("ws://127.0.0.1" + port, this);
        open.add(winner());
        upgrade(open.getLast()).write(new byte[] {(byte) 0x82, 1, 1});
        assertThat(heard.poll(60, SECONDS)).isEqualTo("1 bytes");
      }
    } finally {
      for (Socket socket : open) {
        socket.close();
      }
    }
  }

  @Override
  public void received(ByteBuffer message) {
    heard.add(message.remaining() + " bytes");
  }

  @Override
  public void closed(String cause) {
    heard.add(cause);
  }

  /** On a slow machine several attempts may connect. Only one speaks; its first byte is read. */
  private Socket winner() throws IOException {
    while (true) {
      Socket socket = site.accept();
      try {
        if (socket.getInputStream().read() >= 0) {
          return socket;
        }
      } catch (SocketException reset) {
        // It has lost the race.
      }
      socket.close();
    }
  }

  private static OutputStream upgrade(Socket socket) throws Exception {
    byte[] key = (readKey(socket) + "258EAFA5-E914-47DA-95CA-C5AB0DC85B11").getBytes(US_ASCII);
    String answer =
        "HTTP/1.1 101 OK\r\nConnection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Accept: "
            + Base64.getEncoder().encodeToString(MessageDigest.getInstance("SHA-1").digest(key))
            + "\r\n\r\n";
    socket.getOutputStream().write(answer.getBytes(US_ASCII));
    return socket.getOutputStream();
  }

  private static List<String> readHead(Socket socket) throws IOException {
    return new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII))
        .lines()
        .takeWhile(line -> !line.isEmpty())
        .toList();
  }

  private static String readKey(Socket socket) throws IOException {
    return readHead(socket).stream()
        .filter(line -> line.startsWith("Sec-WebSocket-Key: "))
        .map(line -> line.split(" ", 2)[1])
        .toList()
        .getFirst();
  }
}
