package com.lumendome.lab.plays;

import com.lumendome.edge.viewings.archive.FoundViewings;
import com.lumendome.edge.viewings.archive.ViewingQuery;
import com.lumendome.edge.viewings.archive.ViewingRecord;
import com.lumendome.media.Pose;
import com.lumendome.player.Dialer;
import com.lumendome.player.Player;
import com.lumendome.player.PlayerConfig;
import com.lumendome.player.PlayerListener;
import com.lumendome.player.Randomness;
import com.lumendome.player.decode.DecoderLimits;
import com.lumendome.player.predict.CalibratedPredictor;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.SiteMessage;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** A real player at two {@link RecordingSite}s, in virtual time, and all that it has drawn. */
final class Sitting implements Dialer, PlayerListener {
  static final long OPENED_MS = 1_800_000_000_000L;

  private static final int STEP_MS = 50;

  long wallMs = OPENED_MS;
  final List<RecordingSite> sites =
      List.of(new RecordingSite("s0", () -> wallMs), new RecordingSite("s1", () -> wallMs));

  private final List<RecordingSite.Socket> sockets = new ArrayList<>();
  private final BitSet drawnMs = new BitSet();
  private final Player player;

  /** The player's clock, which stands while it sleeps. */
  private long nowUs;

  private boolean linkIsDown;

  private record Draws(SplittableRandom random) implements Randomness {
    @Override
    public long nextLong() {
      return random.nextLong();
    }

    @Override
    public long nextLong(long least, long bound) {
      return random.nextLong(least, bound);
    }

    @Override
    public int nextInt(int least, int bound) {
      return random.nextInt(least, bound);
    }

    @Override
    public double nextDouble() {
      return random.nextDouble();
    }
  }

  Sitting(long seed) {
    PlayerConfig config =
        new PlayerConfig(
            "ticket",
            BareShow.CATALOG.manifest().id(),
            List.of("0", "1"),
            List.of(),
            0,
            false,
            true,
            DecoderLimits.DEFAULT,
            null,
            Set.of());
    Draws draws = new Draws(new SplittableRandom(seed));
    player = new Player(config, new CalibratedPredictor(), this, this, draws, 0, 1_000_000);
    player.tick(0);
  }

  @Override
  public Connection dial(String address, String ticket, Hello hello) {
    RecordingSite.Socket socket = sites.get(Integer.parseInt(address)).accept(hello);
    socket.severed = linkIsDown;
    sockets.add(socket);
    return socket;
  }

  void run(int ms) {
    for (int step = 0; step < ms / STEP_MS; step++) {
      long fromUs = player.positionUs(nowUs);
      boolean onScreen = player.frame(nowUs) != null;
      wallMs += STEP_MS;
      nowUs += STEP_MS * 1_000;
      if (onScreen || player.frame(nowUs) != null) {
        drawnMs.set((int) (fromUs / 1_000), (int) (player.positionUs(nowUs) / 1_000));
      }
      sites.forEach(RecordingSite::step);
      List.copyOf(sockets).forEach(this::deliver);
      player.pose(Pose.FRONT, nowUs);
    }
  }

  private void deliver(RecordingSite.Socket socket) {
    if (!socket.severed) {
      for (SiteMessage message : socket.toPlayer) {
        player.receive(socket, message, nowUs);
      }
      socket.toPlayer.clear();
    }
    if (socket.over && !linkIsDown) {
      sockets.remove(socket);
      player.closed(socket, nowUs);
    }
  }

  void seek(int toMs) {
    player.seek(toMs * 1_000L, nowUs, nowUs);
  }

  void pause(int ms) {
    player.pause(nowUs);
    run(ms);
    player.resume(nowUs);
  }

  /** The viewer's own link carries nothing meanwhile. */
  void dropOut(Runnable meanwhile) {
    linkIsDown = true;
    sockets.forEach(socket -> socket.severed = true);
    meanwhile.run();
    linkIsDown = false;
  }

  void sleep(long ms) {
    dropOut(
        () -> {
          for (int tenth = 0; tenth < 10; tenth++) {
            wallMs += ms / 10;
            sites.forEach(RecordingSite::step);
          }
        });
  }

  void replaceTicket() {
    player.replaceTicket("another", nowUs);
  }

  void leave() {
    player.leave(nowUs);
    for (int ms = 0; ms < 2_000 && !player.hasLeft(); ms += STEP_MS) {
      run(STEP_MS);
    }
    player.close();
    run(STEP_MS);
  }

  /** Those whose middle was on screen. */
  List<Integer> drawnSeconds() {
    return drawnMs.stream().filter(ms -> ms % 1_000 == 499).map(ms -> ms / 1_000).boxed().toList();
  }

  /** From the lines that the sites have for that span alone. */
  List<ViewingRecord> records(long sinceMs) {
    ViewingQuery span = new ViewingQuery("", "", sinceMs, Long.MAX_VALUE);
    Stream<ViewingRecord> lines = sites.stream().flatMap(RecordingSite::lines);
    return FoundViewings.join(lines.filter(span::matches).toList()).stream()
        .filter(it -> !it.end().equals("refused"))
        .toList();
  }
}
