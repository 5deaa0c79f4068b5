package com.lumendome.lab.plays;

import com.lumendome.edge.viewings.ViewingTap;
import com.lumendome.edge.viewings.Viewings;
import com.lumendome.edge.viewings.archive.ViewingRecord;
import com.lumendome.player.Dialer;
import com.lumendome.protocol.Ability;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.Playhead;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.SiteMessage.Beat;
import com.lumendome.protocol.SiteMessage.Goodbye;
import com.lumendome.protocol.SiteMessage.Pace;
import com.lumendome.protocol.SiteMessage.PartsWanted;
import com.lumendome.protocol.SiteMessage.Ready;
import com.lumendome.protocol.SiteMessage.Reason;
import com.lumendome.protocol.SiteMessage.ReportTaken;
import com.lumendome.protocol.SiteMessage.Slowness;
import com.lumendome.protocol.SiteMessage.Standing;
import com.lumendome.protocol.SiteMessage.Welcome;
import com.lumendome.protocol.ViewerCodec;
import com.lumendome.protocol.ViewerMessage;
import com.lumendome.protocol.ViewerMessage.Bid;
import com.lumendome.protocol.ViewerMessage.Report;
import com.lumendome.protocol.ViewerMessage.Rest;
import com.lumendome.protocol.ViewerMessage.Start;
import com.lumendome.protocol.ViewerMessage.Want;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A site that sends the base layer at once, and keeps real records, which it saves every 5 s. */
final class RecordingSite {
  private static final long SAVE_MS = 5_000;
  private static final long IDLE_MS = 4_000;
  private static final int AHEAD_S = 10;

  private final String id;
  private final LongSupplier wallMs;
  private final List<ViewingRecord> ended = new ArrayList<>();
  private final List<Socket> sockets = new ArrayList<>();
  private List<ViewingRecord> saved = List.of();
  private long savedMs;

  /** Null while it is down. */
  private @Nullable Viewings viewings;

  boolean asksForParts = true;
  boolean shortOfCpu;
  boolean refusesTicket;

  final class Socket implements Dialer.Connection {
    final List<SiteMessage> toPlayer = new ArrayList<>();

    /** Nothing passes any more, and neither end is told. */
    boolean severed;

    /** The site's end has closed. */
    boolean over;

    private final List<ViewerMessage> toSite = new ArrayList<>();
    private Hello hello;
    private boolean hungUp;
    private boolean dismissed;
    private boolean asked;
    private long heardMs = wallMs.getAsLong();
    private @Nullable ViewingTap tap;

    /** Null on a standby. */
    private @Nullable Playhead playhead;

    private int next;

    private Socket(Hello hello) {
      this.hello = hello;
    }

    @Override
    public void send(ViewerMessage message) {
      if (!hungUp) {
        toSite.add(ViewerCodec.decode(ByteBuffer.wrap(ViewerCodec.encode(message))));
      }
    }

    @Override
    public void close() {
      hungUp = true;
    }

    private void step(Viewings records) {
      if (!severed) {
        ViewingTap listener = tap;
        if (listener == null) {
          listener = records.tap("ann", BareShow.CATALOG.manifest().id(), hello);
          tap = listener;
          begin(hello);
        }
        for (ViewerMessage message : toSite) {
          listener.received(message);
          answer(message);
        }
        toSite.clear();
        serve(listener);
      }
      over = severed ? wallMs.getAsLong() - heardMs >= IDLE_MS : hungUp;
      if (over && tap != null) {
        tap.closed();
      }
    }

    private void begin(Hello latest) {
      hello = latest;
      asked = false;
      playhead = null;
      if (latest.can(Ability.STANDBY)) {
        toPlayer.add(ready());
      } else if (!refusesTicket) {
        toPlayer.add(shortOfCpu ? new Pace(Slowness.SHORT_OF_CPU, 0, 200) : Pace.USUAL);
        toPlayer.add(new Welcome(id, 1, BareShow.CATALOG.manifest()));
        follow(latest.playhead());
      }
    }

    private void answer(ViewerMessage message) {
      heardMs = wallMs.getAsLong();
      switch (message) {
        case Start start -> begin(start.hello());
        case Want want -> follow(want.playhead());
        case Report report -> toPlayer.add(new ReportTaken(report.number()));
        case Bid bid -> {
          follow(bid.playhead());
          if (!asked && asksForParts && hello.can(Ability.PARTS)) {
            toPlayer.add(new PartsWanted(wallMs.getAsLong()));
          }
          if (!asked) {
            toPlayer.add(new ReportTaken(0));
          }
          asked = true;
        }
        case Rest _, ViewerMessage.Ask _ -> {
          playhead = message instanceof Rest ? null : playhead;
          toPlayer.add(ready());
        }
        default -> {}
      }
    }

    private void follow(Playhead latest) {
      boolean sought = playhead == null || playhead.epoch() != latest.epoch();
      next = sought ? latest.baseFrom() : Math.max(next, latest.baseFrom());
      playhead = latest;
    }

    private void serve(ViewingTap listener) {
      if (refusesTicket && !dismissed) {
        dismissed = true;
        Goodbye goodbye = Goodbye.of(Reason.BAD_TICKET, "refunded");
        listener.told(goodbye);
        toPlayer.add(goodbye);
      } else if (!dismissed && playhead != null) {
        toPlayer.add(new Beat(wallMs.getAsLong() * 1_000, 0, 0, Standing.SEATED, false));
        while (next < Math.min(BareShow.SECONDS, playhead.segment() + AHEAD_S)) {
          toPlayer.addAll(BareShow.baseLayer(next++));
        }
      }
    }

    private Ready ready() {
      return new Ready(100, List.of(id));
    }
  }

  RecordingSite(String id, LongSupplier wallMs) {
    this.id = id;
    this.wallMs = wallMs;
    start();
  }

  void start() {
    if (viewings == null) {
      viewings =
          new Viewings(
              id,
              _ -> "encore",
              () -> Instant.ofEpochMilli(wallMs.getAsLong()),
              () -> wallMs.getAsLong() * 1_000,
              new CompositeMeterRegistry());
    }
  }

  void crash() {
    viewings = null;
    saved.forEach(line -> ended.add(line.cutShort()));
    saved = List.of();
    sockets.forEach(socket -> socket.over = true);
    sockets.clear();
  }

  Socket accept(Hello hello) {
    Socket socket = new Socket(hello);
    socket.over = viewings == null;
    if (!socket.over) {
      sockets.add(socket);
    }
    return socket;
  }

  void step() {
    Viewings records = viewings;
    if (records != null) {
      sockets.forEach(socket -> socket.step(records));
      sockets.removeIf(socket -> socket.over);
      ended.addAll(records.takeEnded());
      if (wallMs.getAsLong() - savedMs >= SAVE_MS) {
        savedMs = wallMs.getAsLong();
        saved = records.records();
      }
    }
  }

  Stream<ViewingRecord> lines() {
    return Stream.concat(
        ended.stream(), viewings == null ? Stream.empty() : viewings.records().stream());
  }
}
