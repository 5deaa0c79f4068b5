package com.lumendome.lab.sim.network;

import static com.lumendome.lab.link.AccessLink.LOST;
import static com.lumendome.lab.sim.network.BbrModel.SEGMENT_BYTES;

import com.lumendome.edge.site.link.TcpState;
import com.lumendome.lab.sim.Host;
import java.util.ArrayDeque;
import java.util.function.LongConsumer;

/**
 * The site's direction of a TCP connection, packet by packet: pacing, selective acknowledgements, a
 * probe for a lost tail, and timeouts. A path keeps packets in order, so the fate of each is known
 * as it leaves, and the receiver needs no events of its own. It lives on the site's lane.
 */
final class TcpSender {
  private static final long NEVER = Long.MAX_VALUE;
  private static final int HEADER_BYTES = 66;

  /** Linux adds at least this to the round trip for a timeout. */
  static final long LEAST_TIMEOUT_US = 200_000;

  /** A paced sender lets this much go at once. */
  private static final long BATCH_US = 1_000;

  /** Linux gives up after 15 timeouts. A site has closed the connection long before. */
  private static final int MAX_TIMEOUTS = 8;

  /** Where packets go. Times may be {@code LOST}. */
  interface Route {
    /** When a packet that leaves now arrives. */
    long down(int wireBytes, long nowUs);

    /** When an acknowledgement that leaves the viewer at this time arrives. */
    long back(long atUs);
  }

  private static final class Segment {
    final long endsAt;
    final int bytes;
    boolean arrived;

    Segment(long endsAt, int bytes) {
      this.endsAt = endsAt;
      this.bytes = bytes;
    }
  }

  /** One sending of a segment, and the sender's state at that time. */
  private record Flight(
      long number,
      Segment segment,
      long sentUs,
      long deliveredBefore,
      long deliveredAtUs,
      long firstSentUs,
      boolean starved) {}

  private record Ack(long atUs, long flight) {}

  private record Message(long endsAt, LongConsumer arrival) {}

  private final Host host;
  private final Route route;
  private final long roundTripUs;
  private final double maxBytesPerSecond;
  private final ArrayDeque<Message> messages = new ArrayDeque<>();
  private final ArrayDeque<Segment> unreceived = new ArrayDeque<>();
  private final ArrayDeque<Segment> lost = new ArrayDeque<>();
  private final ArrayDeque<Flight> flights = new ArrayDeque<>();
  private final ArrayDeque<Ack> acks = new ArrayDeque<>();
  private BbrModel bbr;
  private long writtenBytes;
  private long sentBytes;
  private long resentBytes;
  private long flightCount;
  private long delivered;
  private long deliveredAtUs;
  private long firstSentUs;
  private long starvedUntilDelivered = 1;
  private long recoverAtByte;
  private long smoothRoundTripUs;
  private double deliveryBytesPerSecond;
  private double paceAtUs = Double.NEGATIVE_INFINITY;
  private long timerUs = NEVER;
  private long wakeUs = NEVER;
  private boolean probed;
  private int timeouts;

  TcpSender(Host host, Route route, long roundTripUs, long batchUs, double maxBytesPerSecond) {
    this.maxBytesPerSecond = maxBytesPerSecond;
    this.host = host;
    this.route = route;
    this.roundTripUs = roundTripUs;
    smoothRoundTripUs = roundTripUs;
    bbr = new BbrModel(roundTripUs, batchUs);
  }

  /** Adds a message. {@code arrival} is told, ahead of time, when the viewer can read it. */
  void write(int bytes, LongConsumer arrival) {
    if (unsentBytes() == 0 && lost.isEmpty() && flights.size() < bbr.window()) {
      starvedUntilDelivered = delivered + flights.size() + 1;
    }
    writtenBytes += bytes;
    messages.add(new Message(writtenBytes, arrival));
  }

  /** Sends what may leave now, and sees to the rest. */
  void push() {
    long nowUs = host.lane().nowUs();
    while (!acks.isEmpty() && acks.getFirst().atUs <= nowUs) {
      acknowledge(acks.removeFirst());
    }
    if (timerUs <= nowUs) {
      expire(nowUs);
    }
    while (maySend() && paceAtUs <= nowUs + BATCH_US) {
      sendNext(nowUs);
    }
    long nextUs = Math.min(timerUs, acks.isEmpty() ? NEVER : acks.getFirst().atUs + BATCH_US);
    wakeAt(maySend() ? Math.min(nextUs, (long) paceAtUs) : nextUs);
  }

  /** Drops what has not been sent, as a socket does that is reset. */
  void abort() {
    timeouts = MAX_TIMEOUTS;
    timerUs = NEVER;
    acks.clear();
  }

  long unsentBytes() {
    return writtenBytes - sentBytes;
  }

  /** What an edge learns when it asks. Like the edge, it then chooses BBR if the path needs it. */
  TcpState state() {
    if (!bbr.paces() && reading().needsPacing(maxBytesPerSecond, reading().resentBytes() > 0)) {
      restartBbr();
    }
    return reading();
  }

  private TcpState reading() {
    long pending = unsentBytes();
    for (Flight flight : flights) {
      pending += flight.segment.bytes;
    }
    pending += (long) lost.size() * SEGMENT_BYTES;
    return new TcpState(
        writtenBytes - readableBytes(),
        pending,
        resentBytes,
        smoothRoundTripUs,
        roundTripUs,
        recoverAtByte > 0,
        bytesPerUs() * 1e6,
        (long) bbr.window() * SEGMENT_BYTES,
        deliveryBytesPerSecond);
  }

  void restartBbr() {
    bbr = bbr.restarted(smoothRoundTripUs, delivered);
  }

  private double bytesPerUs() {
    double pace = bbr.segmentsPerUs() * SEGMENT_BYTES;
    return bbr.paces() ? Math.min(maxBytesPerSecond / 1e6, pace) : pace;
  }

  private long readableBytes() {
    long bytes = sentBytes;
    for (Flight flight : flights) {
      bytes = Math.min(bytes, flight.segment.endsAt - flight.segment.bytes);
    }
    for (Segment segment : lost) {
      bytes = Math.min(bytes, segment.endsAt - segment.bytes);
    }
    return bytes;
  }

  private boolean maySend() {
    return timeouts < MAX_TIMEOUTS
        && flights.size() < bbr.window()
        && (!lost.isEmpty() || unsentBytes() > 0);
  }

  private void wakeAt(long atUs) {
    if (atUs < wakeUs) {
      wakeUs = atUs;
      host.later(
          atUs,
          () -> {
            if (wakeUs == atUs) {
              wakeUs = NEVER;
              push();
            }
          });
    }
  }

  private void sendNext(long nowUs) {
    Segment segment = lost.poll();
    boolean fresh = segment == null;
    if (segment == null) {
      int bytes = (int) Math.min(SEGMENT_BYTES, unsentBytes());
      sentBytes += bytes;
      segment = new Segment(sentBytes, bytes);
      unreceived.add(segment);
    } else {
      resentBytes += segment.bytes;
    }
    send(segment, nowUs);
    if (fresh || timerUs == NEVER) {
      setTimer(nowUs);
    }
  }

  private void send(Segment segment, long nowUs) {
    if (flights.isEmpty()) {
      firstSentUs = nowUs;
      deliveredAtUs = nowUs;
    }
    boolean starved = delivered < starvedUntilDelivered;
    flights.add(
        new Flight(++flightCount, segment, nowUs, delivered, deliveredAtUs, firstSentUs, starved));
    paceAtUs = Math.max(paceAtUs, (double) nowUs) + segment.bytes / bytesPerUs();
    long arrivalUs = route.down(segment.bytes + HEADER_BYTES, nowUs);
    if (arrivalUs != LOST) {
      receive(segment, arrivalUs);
      long ackUs = route.back(arrivalUs);
      if (ackUs != LOST) {
        acks.add(new Ack(ackUs, flightCount));
      }
    }
  }

  private void receive(Segment segment, long atUs) {
    segment.arrived = true;
    while (!unreceived.isEmpty() && unreceived.getFirst().arrived) {
      long endsAt = unreceived.removeFirst().endsAt;
      while (!messages.isEmpty() && messages.getFirst().endsAt <= endsAt) {
        messages.removeFirst().arrival.accept(atUs);
      }
    }
  }

  /** It tells of all that was sent before its own packet: what has not arrived by then is lost. */
  private void acknowledge(Ack ack) {
    Flight newest = null;
    int acked = 0;
    boolean loss = false;
    while (!flights.isEmpty() && flights.getFirst().number <= ack.flight) {
      newest = flights.removeFirst();
      if (newest.segment.arrived) {
        acked++;
      } else {
        loss = true;
        lost.add(newest.segment);
      }
    }
    if (timeouts > 0) {
      lost.removeIf(segment -> segment.arrived);
    }
    if (newest == null) {
      return;
    }
    delivered += acked;
    long intervalUs = Math.max(ack.atUs - newest.deliveredAtUs, newest.sentUs - newest.firstSentUs);
    deliveredAtUs = ack.atUs;
    firstSentUs = newest.sentUs;
    smoothRoundTripUs += (ack.atUs - newest.sentUs - smoothRoundTripUs) / 8;
    double seen =
        (delivered - newest.deliveredBefore)
            * SEGMENT_BYTES
            * 1e6
            / Math.max(roundTripUs, intervalUs);
    deliveryBytesPerSecond = newest.starved ? Math.max(deliveryBytesPerSecond, seen) : seen;
    timeouts = 0;
    probed = false;
    bbr.acknowledged(
        new BbrModel.Sample(
            acked,
            delivered,
            newest.deliveredBefore,
            Math.max(roundTripUs, intervalUs),
            newest.starved,
            flights.size()),
        ack.atUs);
    if (recovered()) {
      recoverAtByte = 0;
      bbr.recovered();
    } else if (loss && recoverAtByte == 0) {
      recoverAtByte = sentBytes;
      bbr.enterRecovery(flights.size(), delivered);
    }
    setTimer(ack.atUs);
  }

  private boolean recovered() {
    return recoverAtByte > 0
        && lost.isEmpty()
        && flights.stream().allMatch(flight -> flight.segment.endsAt > recoverAtByte);
  }

  private boolean mayProbe() {
    return !probed && recoverAtByte == 0;
  }

  /** A lone packet's acknowledgement may be delayed, so its probe waits longer. */
  private void setTimer(long nowUs) {
    long timeoutUs = (smoothRoundTripUs + LEAST_TIMEOUT_US) << timeouts;
    if (flights.isEmpty()) {
      timerUs = NEVER;
    } else {
      boolean early = mayProbe() && flights.size() > 1;
      timerUs = nowUs + (early ? Math.min(timeoutUs, 2 * smoothRoundTripUs + 2_000) : timeoutUs);
    }
  }

  private void expire(long nowUs) {
    if (mayProbe()) {
      probed = true;
      Segment last = flights.removeLast().segment;
      resentBytes += last.bytes;
      send(last, nowUs);
      setTimer(nowUs);
      return;
    }
    bbr.timedOut(recoverAtByte > 0);
    recoverAtByte = sentBytes;
    timeouts++;
    timerUs = NEVER;
    while (!flights.isEmpty()) {
      lost.addFirst(flights.removeLast().segment);
    }
  }
}
