package com.lumendome.player.headset;

import com.lumendome.protocol.SiteCodec;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ProtocolException;
import java.net.Socket;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.SocketFactory;

/** The TCP sockets of one dial, with three things that OkHttp has no setting for. */
final class DialSockets extends SocketFactory {
  /** OkHttp would gather a message of any length. This leaves room for framing and TLS. */
  private static final long MAX_UNDELIVERED_BYTES = 2L * SiteCodec.MAX_MESSAGE_BYTES;

  private final AtomicLong undeliveredBytes = new AtomicLong();
  private volatile boolean answered;

  void messageEnded() {
    undeliveredBytes.set(0);
  }

  boolean isAnswered() {
    return answered;
  }

  /** The answer was a proxy's demand for a password, after which it may hang up. */
  void challenged() {
    answered = false;
  }

  @Override
  public Socket createSocket() throws IOException {
    // A site that is too busy for a handshake hangs up, and must not be called again at once.
    if (answered) {
      throw new ProtocolException("the site has already answered this dial");
    }
    Socket socket = new Bounded();
    socket.setTcpNoDelay(true);
    return socket;
  }

  @Override
  public Socket createSocket(String host, int port) {
    throw unused();
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress from, int fromPort) {
    throw unused();
  }

  @Override
  public Socket createSocket(InetAddress host, int port) {
    throw unused();
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress from, int fromPort) {
    throw unused();
  }

  private static UnsupportedOperationException unused() {
    return new UnsupportedOperationException("OkHttp connects its sockets itself");
  }

  private final class Bounded extends Socket {
    @Override
    public InputStream getInputStream() throws IOException {
      answered = true;
      return new FilterInputStream(super.getInputStream()) {
        @Override
        public int read(byte[] into, int offset, int length) throws IOException {
          int count = super.read(into, offset, length);
          if (undeliveredBytes.addAndGet(count) > MAX_UNDELIVERED_BYTES) {
            throw new ProtocolException("the site sent an oversized message");
          }
          return count;
        }
      };
    }
  }
}
