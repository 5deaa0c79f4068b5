package com.lumendome.cli;

import com.lumendome.media.Bytes;
import com.lumendome.media.Pose;
import com.lumendome.player.Dialer;
import com.lumendome.player.Player;
import com.lumendome.player.PlayerConfig;
import com.lumendome.player.PlayerListener;
import com.lumendome.player.Randomness;
import com.lumendome.player.predict.CalibratedPredictor;
import com.lumendome.protocol.Ability;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.SiteCodec;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.ViewerMessage;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Records, in virtual time, every byte that {@link MoodySites} say to the Java player, and what the
 * player does about its connections. {@code replay-conversation.js} plays it to the browser's.
 */
final class Conversation implements Dialer {
  static final int STEP_MS = 20;
  static final int LENGTH_MS = 30_000;

  /** The browser's player always starts so long after it was opened. */
  private static final long START_US = 600_000;

  /** A message in Base64, or null for the end of the connection. Sockets count from 0. */
  record Said(int atMs, int socket, @Nullable String message) {}

  final List<Said> said = new ArrayList<>();

  /** Such as "3360 dial 1 wss://b DISPLACED standby", where the first word is the time. */
  final List<String> deeds = new ArrayList<>();

  private final MoodySites sites;
  private final List<Line> lines = new ArrayList<>();
  private final Player player;
  private int nowMs;

  /** One connection, as both ends see it. */
  private final class Line implements Connection, MoodySites.Wire {
    final int number = lines.size();
    final MoodySites.Session session;
    boolean open = true;

    Line(String address, Hello hello) {
      session = sites.accept(address, hello, this, nowMs);
    }

    @Override
    public void send(ViewerMessage message) {
      switch (message) {
        case ViewerMessage.Start start -> did("start", " " + plea(start.hello()));
        case ViewerMessage.Rest _ -> did("rest", "");
        case ViewerMessage.Ask _ -> did("ask", "");
        default -> {}
      }
      session.hear(message, nowMs);
    }

    @Override
    public void close() {
      if (open) {
        open = false;
        did("close", "");
      }
    }

    @Override
    public int recordBytes() {
      return TLS_RECORD_BYTES;
    }

    @Override
    public void say(SiteMessage message) {
      if (open) {
        ByteBuffer bytes = ByteBuffer.allocate(SiteCodec.MAX_HEAD_BYTES);
        SiteCodec.encodeHead(message, bytes);
        if (message instanceof SiteMessage.Piece piece) {
          bytes.put(((Bytes) piece.payload()).buffer().duplicate());
        }
        byte[] sent = Arrays.copyOf(bytes.array(), bytes.position());
        said.add(new Said(nowMs, number, Base64.getEncoder().encodeToString(sent)));
        player.receive(this, SiteCodec.decode(ByteBuffer.wrap(sent)), nowMs * 1_000L);
        player.tick(nowMs * 1_000L); // The two need not agree on which messages cannot wait.
      }
    }

    @Override
    public void reset() {
      if (open) {
        open = false;
        said.add(new Said(nowMs, number, null));
        player.closed(this, nowMs * 1_000L);
      }
    }

    void did(String what, String more) {
      deeds.add(nowMs + " " + what + " " + number + more);
    }
  }

  /** The players draw in different orders, so every draw of both is the middle of its range. */
  private static final class Middles implements Randomness {
    @Override
    public long nextLong() {
      return 1;
    }

    @Override
    public long nextLong(long least, long bound) {
      return (least + bound) / 2;
    }

    @Override
    public int nextInt(int least, int bound) {
      return (least + bound) / 2;
    }

    @Override
    public double nextDouble() {
      return 0.5;
    }
  }

  Conversation(MoodySites sites) {
    this.sites = sites;
    PlayerConfig config =
        new PlayerConfig("ticket", MoodySites.SHOW, MoodySites.HOME_REGION, 5, true, false);
    player =
        new Player(
            config,
            new CalibratedPredictor(),
            this,
            new PlayerListener() {},
            new Middles(),
            0,
            START_US);
    String playing = "";
    for (; nowMs < LENGTH_MS; nowMs += STEP_MS) {
      for (Line line : List.copyOf(lines)) {
        line.session.step(player.stats().positionUs(), nowMs);
      }
      player.pose(Pose.FRONT, nowMs * 1_000L);
      if (!playing.equals(player.stats().site())) {
        playing = player.stats().site();
        deeds.add(nowMs + " plays at " + playing);
      }
    }
  }

  @Override
  public Connection dial(String address, String ticket, Hello hello) {
    Line line = new Line(address, hello);
    lines.add(line);
    line.did("dial", " " + address + " " + plea(hello));
    return line;
  }

  private static String plea(Hello hello) {
    return hello.need()
        + Stream.of(Ability.INVITED, Ability.STANDBY, Ability.STEER)
            .filter(hello::can)
            .map(ability -> " " + ability)
            .reduce("", String::concat);
  }
}
