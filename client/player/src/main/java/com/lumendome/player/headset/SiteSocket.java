package com.lumendome.player.headset;

import com.lumendome.media.BadInputException;
import com.lumendome.player.Dialer;
import com.lumendome.protocol.SiteCodec;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.ViewerCodec;
import com.lumendome.protocol.ViewerMessage;
import java.nio.ByteBuffer;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** One connection: turns a transport's bytes into messages on the player's thread, and back. */
final class SiteSocket implements Dialer.Connection, Transport.Listener {
  /** Beyond this the transport waits, so that the site sees a player that falls behind. */
  private static final int MAX_UNREAD = 4;

  /** Hears a socket, on the player's thread. */
  interface Events {
    void received(SiteSocket socket, SiteMessage message);

    void closed(SiteSocket socket, String cause);
  }

  private final Executor playerThread;
  private final Events events;
  private final Semaphore room = new Semaphore(MAX_UNREAD);
  private volatile boolean open = true;
  private Transport.@Nullable Socket socket;
  private boolean secure;

  SiteSocket(Executor playerThread, Events events) {
    this.playerThread = playerThread;
    this.events = events;
  }

  void connect(Transport transport, String url) {
    secure = url.startsWith("wss:");
    try {
      socket = transport.open(url, this);
    } catch (IllegalArgumentException e) {
      closed("the address is not usable"); // The exception's own text may hold the ticket.
    }
  }

  @Override
  public void send(ViewerMessage message) {
    if (socket != null) {
      socket.send(ViewerCodec.encode(message));
    }
  }

  @Override
  public void close() {
    open = false;
    room.release(); // The player's thread may never run again.
    if (socket != null) {
      socket.close();
    }
  }

  @Override
  public boolean isUnreached() {
    return socket != null && socket.isUnreached();
  }

  @Override
  public int recordBytes() {
    return secure ? Dialer.TLS_RECORD_BYTES : 0;
  }

  @Override
  public void received(ByteBuffer message) {
    if (open) {
      room.acquireUninterruptibly();
      playerThread.execute(() -> deliver(message));
    }
  }

  @Override
  public void closed(String cause) {
    playerThread.execute(() -> events.closed(this, cause));
  }

  private void deliver(ByteBuffer message) {
    room.release();
    try {
      events.received(this, SiteCodec.decode(message));
    } catch (BadInputException e) {
      events.closed(this, String.valueOf(e.getMessage()));
    }
  }
}
