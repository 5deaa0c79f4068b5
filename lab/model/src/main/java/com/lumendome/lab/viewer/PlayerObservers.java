package com.lumendome.lab.viewer;

import com.lumendome.media.Digest;
import com.lumendome.media.Pose;
import com.lumendome.player.Frame;
import com.lumendome.player.Tile;
import com.lumendome.protocol.Ability;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.ViewerMessage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Tells several witnesses the same things. For them a connection is one attempt to be served: it
 * begins with an urgent dial or an ask, and ends when the socket closes or stands by. A standby
 * serves nobody, so a fault of its site must excuse nothing.
 */
final class PlayerObservers implements PlayerObserver {
  private final List<PlayerObserver> all;

  /** By the number that the caller gives. */
  private final Map<Integer, Socket> sockets = new HashMap<>();

  /** The one that was last looked up, which nearly every message is for. */
  private @Nullable Socket latest;

  private int attempts;

  /** A dial that has been answered, and ends unless the player asks there at once. */
  private @Nullable Socket answered;

  private long answeredAtUs;

  private static final class Socket {
    final int connection;
    final String site;

    /** The number that the witnesses know it by; -1 while it stands by. */
    int attempt = -1;

    boolean asks;

    Socket(int connection, String site) {
      this.connection = connection;
      this.site = site;
    }
  }

  PlayerObservers(List<PlayerObserver> all) {
    this.all = all;
  }

  void add(PlayerObserver witness) {
    all.add(witness);
  }

  @Override
  public void dialed(int connection, String site, Hello hello, long nowUs) {
    endAnswered();
    Socket socket = new Socket(connection, site);
    sockets.put(connection, socket);
    latest = socket;
    socket.asks = !hello.can(Ability.STANDBY);
    if (socket.asks || hello.counter() > 0) {
      begin(socket, hello, nowUs);
    }
  }

  @Override
  public void sent(int connection, ViewerMessage message, long nowUs) {
    Socket socket = socket(connection);
    if (message instanceof ViewerMessage.Start(Hello hello)) {
      socket.asks = true;
      answered = socket.equals(answered) ? null : answered;
      if (socket.attempt < 0) {
        begin(socket, hello, nowUs);
      }
    } else if (message instanceof ViewerMessage.Rest) {
      end(socket, nowUs);
    } else if (socket.attempt >= 0) {
      all.forEach(witness -> witness.sent(socket.attempt, message, nowUs));
    }
  }

  @Override
  public void arrived(int connection, SiteMessage message, long nowUs) {
    endAnswered();
    Socket socket = socket(connection);
    if (socket.attempt >= 0) {
      all.forEach(witness -> witness.arrived(socket.attempt, message, nowUs));
      if (message instanceof SiteMessage.Goodbye) {
        end(socket, nowUs);
      } else if (message instanceof SiteMessage.Ready && !socket.asks) {
        answered = socket;
        answeredAtUs = nowUs;
      }
    }
  }

  @Override
  public void sentLate(int connection, int bid, long lateUs) {
    Socket socket = sockets.get(connection);
    if (socket != null && socket.attempt >= 0) {
      all.forEach(witness -> witness.sentLate(socket.attempt, bid, lateUs));
    }
  }

  @Override
  public void readLate(long mostUs) {
    all.forEach(witness -> witness.readLate(mostUs));
  }

  @Override
  public void closed(int connection, long nowUs) {
    end(Objects.requireNonNull(sockets.remove(connection)), nowUs);
  }

  @Override
  public void baseReady(List<Tile> tiles, long nowUs) {
    all.forEach(witness -> witness.baseReady(tiles, nowUs));
  }

  @Override
  public void saved(Digest chunk, long nowUs) {
    all.forEach(witness -> witness.saved(chunk, nowUs));
  }

  @Override
  public void posed(Pose pose, long nowUs) {
    endAnswered();
    all.forEach(witness -> witness.posed(pose, nowUs));
  }

  @Override
  public void displayed(@Nullable Frame frame, Gaze gaze, long nowUs) {
    all.forEach(witness -> witness.displayed(frame, gaze, nowUs));
  }

  @Override
  public void placed(long positionUs, long nowUs) {
    all.forEach(witness -> witness.placed(positionUs, nowUs));
  }

  @Override
  public void paused(boolean paused, long nowUs) {
    all.forEach(witness -> witness.paused(paused, nowUs));
  }

  @Override
  public void left(long nowUs) {
    all.forEach(witness -> witness.left(nowUs));
  }

  private Socket socket(int connection) {
    if (latest == null || latest.connection != connection) {
      latest = Objects.requireNonNull(sockets.get(connection));
    }
    return latest;
  }

  private void begin(Socket socket, Hello hello, long nowUs) {
    socket.attempt = attempts++;
    all.forEach(witness -> witness.dialed(socket.attempt, socket.site, hello, nowUs));
  }

  private void end(Socket socket, long nowUs) {
    if (socket.attempt >= 0) {
      all.forEach(witness -> witness.closed(socket.attempt, nowUs));
      socket.attempt = -1;
    }
  }

  private void endAnswered() {
    if (answered != null) {
      end(answered, answeredAtUs);
      answered = null;
    }
  }
}
