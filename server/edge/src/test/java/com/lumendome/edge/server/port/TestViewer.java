package com.lumendome.edge.server.port;

import com.lumendome.protocol.SiteCodec;
import com.lumendome.protocol.SiteMessage;
import java.io.ByteArrayOutputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.nio.ByteBuffer;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.LinkedBlockingQueue;

/** A connection through the JDK's own WebSocket client, which keeps what it receives. */
public final class TestViewer implements WebSocket.Listener {
  public final BlockingQueue<SiteMessage> received = new LinkedBlockingQueue<>();
  volatile boolean reading = true;
  public final WebSocket socket;
  private final ByteArrayOutputStream message = new ByteArrayOutputStream();

  public TestViewer(HttpClient http, URI uri) {
    socket = http.newWebSocketBuilder().buildAsync(uri, this).join();
  }

  @Override
  public CompletionStage<?> onBinary(WebSocket from, ByteBuffer data, boolean last) {
    byte[] part = new byte[data.remaining()];
    data.get(part);
    message.writeBytes(part);
    if (last) {
      received.add(SiteCodec.decode(ByteBuffer.wrap(message.toByteArray())));
      message.reset();
    }
    if (reading) {
      from.request(1);
    }
    return null;
  }

  /** Never answers, so that the port must end the connection by itself. */
  @Override
  public CompletionStage<?> onClose(WebSocket from, int status, String reason) {
    return new CompletableFuture<>();
  }
}
