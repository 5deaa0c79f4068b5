package com.lumendome.system.cluster;

import com.lumendome.player.headset.Transport;
import java.io.ByteArrayOutputStream;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** An application's own transport, over the JDK's WebSocket client. */
public final class JdkTransport implements Transport {
  private final HttpClient client;
  private final List<String> urls = new CopyOnWriteArrayList<>();

  public JdkTransport(Path authority) throws Exception {
    KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    try (InputStream pem = Files.newInputStream(authority)) {
      store.setCertificateEntry(
          "cluster", CertificateFactory.getInstance("X.509").generateCertificate(pem));
    }
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(store);
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(null, trust.getTrustManagers(), null);
    client = HttpClient.newBuilder().sslContext(tls).build();
  }

  @Override
  public Socket open(String url, Listener listener) {
    Link link = new Link(listener);
    urls.add(url);
    client
        .newWebSocketBuilder()
        .buildAsync(URI.create(url), link)
        .exceptionally(
            error -> {
              listener.closed(error.toString());
              return null;
            });
    return link;
  }

  public boolean hasDialedWith(String ticket) {
    return urls.stream().anyMatch(url -> url.contains(ticket));
  }

  private static final class Link implements Socket, WebSocket.Listener {
    private final Listener listener;
    private final ByteArrayOutputStream parts = new ByteArrayOutputStream();
    private final CompletableFuture<WebSocket> opened = new CompletableFuture<>();
    private CompletableFuture<WebSocket> lastSend = opened;

    Link(Listener listener) {
      this.listener = listener;
    }

    @Override
    public void send(byte[] message) {
      lastSend = lastSend.thenCompose(socket -> socket.sendBinary(ByteBuffer.wrap(message), true));
    }

    @Override
    public void close() {
      opened.thenAccept(WebSocket::abort);
    }

    @Override
    public void onOpen(WebSocket socket) {
      opened.complete(socket);
      socket.request(1);
    }

    @Override
    public CompletionStage<?> onBinary(WebSocket socket, ByteBuffer data, boolean last) {
      byte[] part = new byte[data.remaining()];
      data.get(part);
      parts.writeBytes(part);
      if (last) {
        listener.received(ByteBuffer.wrap(parts.toByteArray()));
        parts.reset();
      }
      socket.request(1);
      return null;
    }

    @Override
    public CompletionStage<?> onClose(WebSocket socket, int status, String reason) {
      listener.closed("closed");
      return null;
    }

    @Override
    public void onError(WebSocket socket, Throwable error) {
      listener.closed(error.toString());
    }
  }
}
