package com.lumendome.lab.viewer;

import com.lumendome.lab.scenario.Scenario;
import com.lumendome.player.Dialer;
import com.lumendome.player.predict.Predictor;
import com.lumendome.protocol.ConnectionCost;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.SiteCodec;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.ViewerMessage;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A viewer's own link, between its player and its sockets. What comes down waits for the link's
 * rate, which all of the viewer's connections share, and for half a round trip. What goes up is
 * small, and waits only for the other half.
 */
final class EmulatedViewerLink implements Dialer {
  /** A player suspects nothing for this long after a good beat. It allows 350 ms for the next. */
  private static final long CALM_US = 300_000;

  /** A site that has heard no bid for this long may have missed one. */
  private static final long UNHEARD_US = Predictor.LONGEST_BID_GAP_US + 200_000;

  private final Stage stage;
  private final Sockets sockets;
  private final PlayerObserver witness;
  private final Line down;
  private final Scenario.Viewer viewer;
  private final ArrayDeque<Arrival> arrivals = new ArrayDeque<>();
  private final PriorityQueue<Departure> departures =
      new PriorityQueue<>(
          Comparator.comparingLong(Departure::atUs).thenComparingLong(Departure::number));

  /** When each arrival is due that the player may answer at once. Media can wait for a frame. */
  private final ArrayDeque<Arrival> urgent = new ArrayDeque<>(2);

  // The heads of the queues. They are asked for at every step, and each visit is a cache miss.
  private long nextUrgentUs = Long.MAX_VALUE;
  private long nextDepartureUs = Long.MAX_VALUE;

  private long calmUntilUs = Long.MIN_VALUE;
  private long bidDelayUs;
  private long departureCount;
  private int connectionCount;
  private long nowUs;

  /**
   * A message, or with none the end of its connection.
   *
   * @param unreadUs for a beat, see {@link Sockets#unreadUs}
   */
  record Arrival(long atUs, Connection connection, @Nullable SiteMessage message, long unreadUs) {}

  private record Departure(long atUs, long number, LongConsumer action) {}

  EmulatedViewerLink(Stage stage, Scenario.Viewer viewer, Sockets sockets, PlayerObserver witness) {
    this.stage = stage;
    this.sockets = sockets;
    this.witness = witness;
    boolean included = sockets.includeOwnLink();
    down = new Line(included ? Double.POSITIVE_INFINITY : stage.scenario().scaledMbps(viewer));
    this.viewer = viewer;
  }

  /** Sets the time at which the player's next calls happen. */
  void at(long nowUs) {
    this.nowUs = nowUs;
  }

  @Override
  public Connection dial(String address, String ticket, Hello hello) {
    String site = stage.siteAt().apply(address);
    long roundTripUs = sockets.includeOwnLink() ? 0 : stage.scenario().roundTripUs(viewer, site);
    long delayUs = Math.max(0, roundTripUs / 2 - stage.networkDelayUs());
    Connection connection = new Connection(connectionCount++, delayUs);
    witness.dialed(connection.number, site, hello, nowUs);
    depart(
        ConnectionCost.HANDSHAKE_ROUND_TRIPS * roundTripUs + delayUs,
        _ -> {
          if (connection.open) {
            connection.socket = sockets.dial(address, ticket, hello, connection);
          }
        });
    return connection;
  }

  /** The next arrival on an open connection that is due by {@code untilUs}, if there is one. */
  @Nullable Arrival poll(long untilUs) {
    while (nextUrgentUs <= untilUs) {
      urgent.removeFirst();
      nextUrgentUs = urgent.isEmpty() ? Long.MAX_VALUE : urgent.getFirst().atUs();
    }
    while (!arrivals.isEmpty() && arrivals.getFirst().atUs() <= untilUs) {
      Arrival arrival = arrivals.removeFirst();
      if (arrival.connection().open) {
        return arrival;
      }
    }
    return null;
  }

  /** Hands the sockets all that is due by {@code untilUs}. */
  void release(long untilUs) {
    while (nextDepartureUs <= untilUs) {
      Departure due = departures.remove();
      nextDepartureUs = departures.isEmpty() ? Long.MAX_VALUE : departures.element().atUs();
      due.action().accept(untilUs - due.atUs());
    }
  }

  long nextUrgentUs() {
    return nextUrgentUs;
  }

  /** Until then, the site that is bid at has given the player no reason to look for another. */
  long calmUntilUs() {
    return calmUntilUs;
  }

  /** How long a bid waits before it is handed to its socket. */
  long bidDelayUs() {
    return bidDelayUs;
  }

  long nextDepartureUs() {
    return nextDepartureUs;
  }

  long backlogUs(long nowUs) {
    return down.backlogUs(nowUs);
  }

  /** Nearly always at the end, but a message from a nearer site overtakes a farther one's. */
  private static void addInOrder(ArrayDeque<Arrival> queue, Arrival arrival) {
    if (queue.isEmpty() || queue.getLast().atUs() <= arrival.atUs()) {
      queue.add(arrival);
      return;
    }
    ArrayDeque<Arrival> later = new ArrayDeque<>();
    while (!queue.isEmpty() && queue.getLast().atUs() > arrival.atUs()) {
      later.addFirst(queue.removeLast());
    }
    queue.add(arrival);
    queue.addAll(later);
  }

  /** The action is told how late it is run. */
  private void depart(long afterUs, LongConsumer action) {
    departures.add(new Departure(nowUs + afterUs, departureCount++, action));
    nextDepartureUs = Math.min(nextDepartureUs, nowUs + afterUs);
  }

  private void hurry(Arrival arrival) {
    addInOrder(urgent, arrival);
    nextUrgentUs = Math.min(nextUrgentUs, arrival.atUs());
  }

  /** What the player holds, and what the socket under it reports to. */
  final class Connection implements Dialer.Connection, Sockets.Receiver {
    final int number;
    private final long delayUs;
    private Dialer.@Nullable Connection socket;
    private boolean open = true;
    private boolean hasBid;

    private Connection(int number, long delayUs) {
      this.number = number;
      this.delayUs = delayUs;
    }

    @Override
    public void send(ViewerMessage message) {
      Dialer.Connection to = socket;
      if (open && to != null) {
        hasBid |= message instanceof ViewerMessage.Bid;
        hasBid &= !(message instanceof ViewerMessage.Rest);
        witness.sent(number, message, nowUs);
        depart(
            delayUs,
            lateUs -> {
              to.send(message);
              if (message instanceof ViewerMessage.Bid bid) {
                witness.sentLate(number, bid.number(), lateUs);
              }
            });
      }
    }

    @Override
    public void close() {
      if (open) {
        open = false;
        witness.closed(number, nowUs);
        Dialer.Connection ending = socket;
        if (ending != null) {
          depart(delayUs, _ -> ending.close());
        }
      }
    }

    @Override
    public boolean isUnreached() {
      return socket != null && socket.isUnreached();
    }

    /** An emulated link times each message by itself, whatever record it came in. */
    @Override
    public int recordBytes() {
      return socket != null && sockets.includeOwnLink() ? socket.recordBytes() : 0;
    }

    @Override
    public void received(SiteMessage message, long nowUs) {
      arrive(message, Line.wireBytes(SiteCodec.size(message)), nowUs);
    }

    @Override
    public void closed(long nowUs) {
      arrive(null, 0, nowUs);
    }

    private void arrive(@Nullable SiteMessage message, double wireBytes, long atUs) {
      if (!open) {
        return;
      }
      long unreadUs = message instanceof SiteMessage.Beat ? sockets.unreadUs() : 0;
      Arrival arrival = new Arrival(down.carry(wireBytes, atUs) + delayUs, this, message, unreadUs);
      addInOrder(arrivals, arrival);
      switch (message) {
        case SiteMessage.Welcome _, SiteMessage.Goodbye _ -> hurry(arrival);
        case SiteMessage.MoveTo _, SiteMessage.Ready _, SiteMessage.Directions _ -> hurry(arrival);
        // The first base layer makes the player leave its old site, and bid here.
        case SiteMessage.BasePiece _ when !hasBid -> hurry(arrival);
        case SiteMessage.Beat beat when hasBid -> {
          boolean good =
              beat.standing() == SiteMessage.Standing.SEATED
                  && !beat.leave()
                  && beat.siteUs() - beat.echoAtUs() < UNHEARD_US;
          calmUntilUs = good ? arrival.atUs() + CALM_US : Math.min(calmUntilUs, arrival.atUs());
          bidDelayUs = delayUs;
        }
        case null -> hurry(arrival);
        default -> {}
      }
    }
  }
}
