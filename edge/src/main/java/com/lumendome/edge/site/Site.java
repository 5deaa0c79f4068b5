package com.lumendome.edge.site;

import com.lumendome.auction.Allocator;
import com.lumendome.media.Digest;
import com.lumendome.node.PeerMachine;
import com.lumendome.node.Peers;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.SiteMessage.Goodbye;
import com.lumendome.protocol.SiteMessage.Reason;
import com.lumendome.protocol.SiteMessage.Standing;
import com.lumendome.protocol.SiteMessage.Welcome;
import com.lumendome.protocol.ViewerMessage;
import com.lumendome.protocol.ViewerMessage.Bid;
import com.lumendome.protocol.ViewerMessage.Upload;
import com.lumendome.seats.SeatKeeper;
import com.lumendome.traces.TraceRelay;
import java.util.List;
import java.util.Map;

/** An edge site. One thread owns it, and hands it the time, viewers' messages and peers'. */
public final class Site implements PeerMachine {
  /** How often the site clears, and how long a grant lasts. */
  public static final long TICK_US = 25_000;

  /** Players bid twice a second, even when paused. */
  private static final long IDLE_US = 4_000_000;

  /** A drain asks this many more viewers to leave in each tick: 400 a second. */
  private static final int DRAIN_STEP = 10;

  /**
   * What a site works with.
   *
   * @param allocator this site's own
   */
  public record Ports(Library library, Peers peers, SiteLog log, Allocator allocator) {}

  private final SiteConfig config;
  private final Ports ports;
  private final LinkBudget budget;
  private final Admission admission;
  private final SeatKeeper seats;
  private final TraceRelay relay;
  private final TraceDesk traces;
  private final Neighborhood neighborhood;
  private final Roster roster;
  private final Clearing clearing;
  private final Dispatch dispatch;
  private final Strain strain;
  private final SiteMeter meter = new SiteMeter();
  private boolean draining;
  private boolean cutOff;
  private int seated;
  private long refused;

  public Site(SiteConfig config, Ports ports, long nowUs) {
    this.config = config;
    this.ports = ports;
    budget = new LinkBudget(config.wireBytesPerSecond());
    admission = new Admission(config, budget);
    seats = new SeatKeeper(config.id(), config.incarnation(), config.seats(), ports.peers(), nowUs);
    relay = new TraceRelay(config.traceGroups(), ports.peers());
    traces = new TraceDesk(relay);
    neighborhood = new Neighborhood(config.neighbors(), ports.peers(), nowUs);
    roster = new Roster(seats, ports.allocator());
    clearing = new Clearing(budget, ports.allocator(), config.byteScale());
    dispatch = new Dispatch(budget, ports.log(), neighborhood, traces);
    strain = new Strain(nowUs);
  }

  /** Takes a connection whose ticket is valid. If it is refused, the session has already ended. */
  public Session open(ViewerLink link, String viewer, Digest show, Hello hello, long nowUs) {
    Session session = new Session(viewer, show, hello, link, budget, config.byteScale(), nowUs);
    Session other = roster.of(viewer);
    if (other != null && other.outranks(hello)) {
      roster.dismiss(session, superseded(other.hello.counter()));
    } else if (other != null) {
      roster.dismiss(other, superseded(hello.counter()));
      roster.add(session);
    } else if (admission.admits(hello.need(), roster.size(), draining)) {
      roster.add(session);
      ports.log().admitted(viewer, admission.room(roster.size()) < 0, roster.size(), nowUs);
    } else {
      refused++;
      session.outbox.sendNow(neighborhood.message());
      roster.dismiss(session, Goodbye.of(Reason.FULL, "site " + config.id() + " has no room"));
    }
    return session;
  }

  public void receive(Session session, ViewerMessage message, long nowUs) {
    if (!session.open) {
      return;
    }
    switch (message) {
      case Upload(byte[] chunk) ->
          traces.upload(session, roster.allowances(session, nowUs).uploads(), chunk, nowUs);
      case Bid bid when bid.number() <= session.bidNumber() ->
          roster.dismiss(session, Goodbye.of(Reason.BAD_MESSAGE, "bid numbers must rise"));
      case Bid bid -> {
        if (session.seat == null) {
          session.seat =
              seats.claim(session.viewer, session.hello.counter(), session.hello.nonce(), nowUs);
        }
        session.take(bid, nowUs);
      }
    }
  }

  /** The connection has ended. */
  public void closed(Session session) {
    roster.end(session);
  }

  /** Adds a message to the viewer's next burst. */
  public void send(Session session, SiteMessage message) {
    session.outbox.addNotice(message);
  }

  /** From now on, turns newcomers away and asks its viewers, a few at a time, to move. */
  public void drain() {
    draining = true;
  }

  /** Ends a drain. Viewers that have not moved yet may stay. */
  public void undrain() {
    draining = false;
    roster.sessions().forEach(session -> session.askedToLeave = false);
  }

  /** Replaces the neighbors' addresses, by site id. */
  public void neighbors(Map<String, String> addresses) {
    neighborhood.change(addresses);
  }

  @Override
  public void receive(String from, byte[] message, long nowUs) {
    if (config.seats().isRegistrar(from)) {
      seats.receive(from, message, nowUs);
    } else if (relay.isStore(from)) {
      relay.receive(from, message, nowUs);
    } else if (Neighborhood.isGossip(message)) {
      int room = draining || cutOff ? 0 : admission.room(roster.size());
      neighborhood.receive(from, message, room, nowUs);
    }
  }

  /** One clearing. Call it every {@link #TICK_US}, at a fixed rate, with a fresh clock reading. */
  @Override
  public void tick(long nowUs) {
    seats.tick(nowUs);
    relay.tick(nowUs);
    neighborhood.tick(cutOff, nowUs);
    if (!budget.open(nowUs)) {
      return;
    }
    strain.tick(nowUs);
    reviewSessions(nowUs);
    List<Stream> streams = roster.streams();
    clearing.run(streams, nowUs);
    meter.record(budget);
    dispatch.run(streams, nowUs);
  }

  public SiteStatus status() {
    List<Stream> streams = roster.streams();
    return new SiteStatus(
        config.id(),
        roster.size(),
        seated,
        config.capacity(),
        draining,
        budget.bytesPerSecond(),
        meter.baseRate(),
        meter.grantedRate(),
        ports.allocator().price(),
        clearing.baseMisses(),
        refused,
        clearing.droppedTiles(),
        strain.shortTicks(),
        Heatmaps.gaze(streams),
        Heatmaps.levels(streams));
  }

  private void reviewSessions(long nowUs) {
    int toAsk = draining ? DRAIN_STEP : 0;
    int unreachable = 0;
    int slowJoins = 0;
    boolean shortOfCpu = strain.shortOfCpu();
    seated = 0;
    for (Session session : roster.sessions()) {
      session.checkSeat(budget, nowUs);
      seated += session.standing == Standing.SEATED ? 1 : 0;
      unreachable += session.standing == Standing.CUT_OFF ? 1 : 0;
      slowJoins += session.arrival.slow(nowUs) ? 1 : 0;
      if (toAsk > 0 && !session.askedToLeave) {
        toAsk--;
        session.askedToLeave = true;
        session.outbox.prompt();
      }
      if (session.seat != null && session.seat.supersededBy() >= 0) {
        roster.dismiss(session, superseded(session.seat.supersededBy()));
      } else if (session.clock.silentUs(nowUs) > IDLE_US) {
        roster.dismiss(session, Goodbye.of(Reason.IDLE, "nothing was heard for 4 s"));
      } else if (session.stream == null) {
        welcome(session, nowUs);
      }
      if (session.open && session.stream != null) {
        session.stream.startTick(shortOfCpu, nowUs);
      }
    }
    cutOff = unreachable > seated;
    strain.joins(slowJoins, roster.size());
  }

  private void welcome(Session session, long nowUs) {
    Library.Show show = ports.library().show(session.show);
    if (show != null) {
      session.outbox.sendNow(
          new Welcome(config.id(), config.incarnation(), show.catalog().manifest()));
      roster.startStream(session, show, budget, nowUs);
    } else if (ports.library().unknown(session.show)) {
      roster.dismiss(
          session, Goodbye.of(Reason.UNKNOWN_SHOW, "the origins have no show " + session.show));
    }
  }

  private static Goodbye superseded(long counter) {
    return new Goodbye(Reason.SUPERSEDED, counter, "this viewer has a newer connection");
  }
}
