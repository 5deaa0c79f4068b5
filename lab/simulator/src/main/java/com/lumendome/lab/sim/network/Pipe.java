package com.lumendome.lab.sim.network;

import static com.lumendome.lab.link.AccessLink.LOST;

import com.lumendome.edge.site.Site;
import com.lumendome.edge.site.link.TcpState;
import com.lumendome.edge.site.link.UnreadMedia;
import com.lumendome.edge.site.link.ViewerLink;
import com.lumendome.edge.site.session.Session;
import com.lumendome.lab.sim.EdgeCpu;
import com.lumendome.lab.sim.Host;
import com.lumendome.lab.sim.Outages;
import com.lumendome.lab.sim.Outages.Way;
import com.lumendome.lab.sim.SiteProgram;
import com.lumendome.lab.sim.ViewerAction;
import com.lumendome.lab.viewer.Line;
import com.lumendome.lab.viewer.Sockets;
import com.lumendome.media.Digest;
import com.lumendome.player.Dialer;
import com.lumendome.protocol.Ability;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.SiteCodec;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.ViewerMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One TCP connection between a viewer and a site. Its {@link Carrier} says when things arrive. Each
 * end belongs to its own lane.
 */
public final class Pipe {
  /** Linux sends an unanswered SYN again after this long, which then doubles. */
  private static final long SYN_TIMEOUT_US = 1_000_000;

  /** These take over 15 s, and a player has given up by then. */
  private static final int MAX_SYNS = 5 * Dialer.ATTEMPTS;

  /** From a site's decision until its first byte leaves: a clearing, and a change of thread. */
  static final long SEND_DELAY_US = 3_000;

  private final Caller caller;
  private final Sockets.Receiver receiver;
  private final SiteProgram edge;
  private final Host host;
  private final long delayUs;
  private final SiteEnd siteEnd;
  private final Carrier carrier;

  /**
   * The viewer, as the network sees it.
   *
   * @param near its nearest site, as its ticket would say
   * @param showingAtUs when its showing starts, if its player asks
   * @param deafness when it does not read its sockets
   * @param wake tells it that its sockets had news
   */
  public record Caller(
      String viewer,
      String near,
      Digest show,
      long showingAtUs,
      Lane lane,
      List<ViewerAction> deafness,
      Runnable wake) {}

  public Pipe(
      Caller caller,
      Sockets.Receiver receiver,
      SiteProgram edge,
      Host host,
      long delayUs,
      Function<Carrier.Delivery, Carrier> carriers) {
    this.caller = caller;
    this.receiver = receiver;
    this.edge = edge;
    this.host = host;
    this.delayUs = delayUs;
    siteEnd = new SiteEnd();
    carrier = carriers.apply(siteEnd);
  }

  /** On the viewer's lane. */
  public Dialer.Connection dial(Hello hello) {
    Lane lane = caller.lane();
    long connectedUs = LOST;
    for (int syn = 0; syn < MAX_SYNS && connectedUs == LOST; syn++) {
      long sentUs = lane.nowUs() + synUs(syn);
      connectedUs = host.outages().accepts(sentUs + delayUs) ? carrier.synAnsweredUs(sentUs) : LOST;
    }
    if (connectedUs != LOST) {
      lane.post(
          host.lane(),
          carrier.requestUs(connectedUs),
          () -> siteEnd.accept(hello, TcpSender.LEAST_TIMEOUT_US));
    }
    return new ViewerEnd(connectedUs);
  }

  /** When a dial that has had no answer sends this SYN, counting those of all its attempts. */
  private static long synUs(int syn) {
    long repeatUs = SYN_TIMEOUT_US * ((1L << (syn / Dialer.ATTEMPTS)) - 1);
    return repeatUs + 1_000L * Dialer.ATTEMPT_GAP_MS * (syn % Dialer.ATTEMPTS);
  }

  private final class ViewerEnd implements Dialer.Connection {
    private final long connectedUs;
    private long lastArrivalUs = Long.MIN_VALUE;

    ViewerEnd(long connectedUs) {
      this.connectedUs = connectedUs;
    }

    @Override
    public boolean isUnreached() {
      return connectedUs == LOST || caller.lane().nowUs() < connectedUs;
    }

    @Override
    public int recordBytes() {
      return carrier.recordBytes();
    }

    @Override
    public void send(ViewerMessage message) {
      up(() -> siteEnd.receive(message));
    }

    @Override
    public void close() {
      up(siteEnd::hungUp);
    }

    private void up(Runnable arrival) {
      long atUs = host.outages().through(Way.FROM_VIEWERS, carrier.upUs(caller.lane().nowUs()));
      lastArrivalUs = Math.max(lastArrivalUs, atUs);
      caller.lane().post(host.lane(), lastArrivalUs, arrival);
    }
  }

  /** A burst whose turn has come. It may have to wait for the disk. */
  private record Held(
      List<SiteMessage> burst, Consumer<List<SiteMessage>> write, long leavesAtUs) {}

  private final class SiteEnd implements ViewerLink, Carrier.Delivery {
    private final List<Runnable> unread = new ArrayList<>();
    private final List<ViewerAction> deafness = List.copyOf(caller.deafness());
    private @Nullable Site site;
    private @Nullable Session session;
    private int life;
    private boolean closed;
    private boolean repeating;
    private int unwritten;
    private final UnreadMedia unreadMedia = new UnreadMedia();
    private final Queue<Held> held = new ArrayDeque<>(1);
    private long lastArrivalUs = Long.MIN_VALUE;

    /** A request that meets a fault after TCP has connected is repeated, with backoff. */
    void accept(Hello hello, long timeoutUs) {
      long nowUs = host.lane().nowUs();
      Outages outages = host.outages();
      if (closed) {
        return;
      }
      if (!host.up()
          || outages.cut(Way.FROM_VIEWERS, nowUs)
          || outages.cut(Way.TO_VIEWERS, nowUs)) {
        host.lane().at(nowUs + timeoutUs, () -> accept(hello, 2 * timeoutUs));
        return;
      }
      life = host.life();
      host.run(() -> shakeHands(hello, nowUs));
    }

    /** An edge signs nothing for a viewer that has given up while it queued. */
    private void shakeHands(Hello hello, long cameUs) {
      EdgeCpu cpu = edge.cpu();
      cpu.viewerCame();
      cpu.handshaking.run(
          cpu.costs.acceptUs(),
          () -> {
            long queuedUs = host.lane().nowUs() - cameUs;
            if (!closed && edge.portRule().turnsAway(queuedUs)) {
              closed = true;
              carrier.close();
            } else if (!closed) {
              cpu.handshaking.runNext(cpu.costs.handshakeUs(), () -> open(hello, queuedUs));
            }
          });
    }

    private void open(Hello hello, long queuedUs) {
      if (hello.can(Ability.ROUTE)) {
        send(List.of(edge.direct(caller.near(), caller.show())));
        close();
      } else if (!closed) {
        site = edge.site();
        site.callerWaited(queuedUs, host.clockUs());
        session = site.open(this, caller.viewer(), caller.show(), hello, host.clockUs());
        if (hello.can(Ability.SHOWING)) {
          site.send(
              session,
              new SiteMessage.ShowingStart(
                  host.clockUs() + caller.showingAtUs() - host.lane().nowUs()));
        }
      }
    }

    /** One read takes all that has come while the socket waited for its turn. */
    private void read(Runnable then) {
      host.run(
          () -> {
            unread.add(then);
            if (unread.size() == 1) {
              edge.cpu().serving.run(edge.cpu().costs.messageUs(), this::readAll);
            }
          });
    }

    private void readAll() {
      List<Runnable> messages = List.copyOf(unread);
      unread.clear();
      messages.forEach(Runnable::run);
    }

    void receive(ViewerMessage message) {
      if (life == host.life()) {
        read(
            () -> {
              if (!closed && site != null && session != null) {
                site.receive(session, message, host.clockUs());
              }
            });
      } else if (!repeating) {
        repeating = true;
        meetLaterLife(TcpSender.LEAST_TIMEOUT_US + 2 * delayUs);
      }
    }

    /**
     * A machine that has restarted resets what it does not know. Until then the viewer's TCP
     * repeats its oldest segment, with backoff, and sends nothing newer.
     */
    private void meetLaterLife(long timeoutUs) {
      long nowUs = host.lane().nowUs();
      if (host.up() && host.outages().accepts(nowUs)) {
        close();
      } else if (!closed) {
        host.lane().at(nowUs + timeoutUs, () -> meetLaterLife(2 * timeoutUs));
      }
    }

    void hungUp() {
      carrier.reset();
      if (site == null || life != host.life()) {
        closed = true;
        return;
      }
      read(
          () -> {
            closed = true;
            if (site != null && session != null) {
              site.closed(session);
              session = null;
            }
          });
    }

    @Override
    public void probeAgain() {
      carrier.probeAgain();
    }

    @Override
    public boolean writable() {
      // As on an edge, a burst may wait behind that of the last tick.
      return unwritten <= 1 && carrier.writable() && unreadMedia.isEmpty();
    }

    @Override
    public List<SiteMessage> takeBack() {
      return unwritten == 0 ? unreadMedia.takeBack() : List.of();
    }

    @Override
    public @Nullable TcpState tcp() {
      return carrier.tcp();
    }

    @Override
    public void send(List<SiteMessage> burst) {
      if (!closed && !burst.isEmpty()) {
        write(burst, carrier::send);
      }
    }

    @Override
    public void close() {
      if (!closed) {
        closed = true;
        write(List.of(), _ -> carrier.close());
      }
    }

    private void write(List<SiteMessage> burst, Consumer<List<SiteMessage>> write) {
      EdgeCpu cpu = edge.cpu();
      // A close counts as a byte, so that it waits behind the bursts.
      int size = 0;
      for (int i = 0; i < burst.size(); i++) {
        size += SiteCodec.size(burst.get(i));
      }
      double bytes = Math.max(1, Line.wireBytes(size));
      unwritten++;
      cpu.serving.run(
          cpu.costs.burstUs() + cpu.costs.byteUs() * bytes,
          () -> {
            held.add(new Held(burst, write, host.lane().nowUs() + UnreadMedia.PATIENCE_US));
            if (held.size() == 1) {
              writeHeld(0);
            }
          });
    }

    /** A disk that takes no time answers at this very instant, so the first wait is none. */
    private void writeHeld(long waitUs) {
      long nowUs = host.lane().nowUs();
      for (Held next = held.peek(); next != null; next = held.peek()) {
        if (nowUs < next.leavesAtUs() && UnreadMedia.isReading(next.burst())) {
          host.later(nowUs + waitUs, () -> host.run(() -> writeHeld(UnreadMedia.LOOK_US)));
          return;
        }
        held.remove();
        unwritten--;
        unreadMedia.write(next.burst(), next.write());
      }
    }

    @Override
    public void messages(List<SiteMessage> messages, long[] arrivalsUs) {
      long[] readUs = new long[arrivalsUs.length];
      Arrays.setAll(readUs, i -> readUs(arrivalsUs[i]));
      down(
          readUs[0],
          () -> {
            for (int i = 0; i < readUs.length; i++) {
              receiver.received(messages.get(i), readUs[i]);
            }
          });
    }

    @Override
    public void end(long arrivalUs) {
      long atUs = readUs(arrivalUs);
      down(atUs, () -> receiver.closed(atUs));
      host.later(atUs, this::hungUp);
    }

    /** When what arrives at this time is read from the viewer's socket. */
    private long readUs(long arrivalUs) {
      long atUs = arrivalUs;
      for (ViewerAction deaf : deafness) {
        atUs = atUs >= deaf.atUs() ? Math.max(atUs, deaf.untilUs()) : atUs;
      }
      lastArrivalUs = Math.max(lastArrivalUs, atUs);
      return lastArrivalUs;
    }

    /** Nothing leaves a machine that has died in the meantime. */
    private void down(long atUs, Runnable delivery) {
      if (!host.outages().diesBetween(host.lane().nowUs(), atUs - delayUs)) {
        host.lane()
            .post(
                caller.lane(),
                atUs,
                () -> {
                  delivery.run();
                  caller.wake().run();
                });
      }
    }
  }
}
