package com.lumendome.lab.sim;

import com.lumendome.lab.scenario.Scenario;
import com.lumendome.lab.viewer.Line;
import com.lumendome.transport.pacing.SendQueue;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;

/**
 * The link of one start of an origin, as TCP shares it. Answers take turns at a queue as long as a
 * real run's, and wait in their sockets while it is full. So every answer under way slows every
 * other, and one whose site has hung up takes no further turn.
 *
 * <p>Slow start doubles a window however full the path is. So when more are under way than the path
 * holds of such windows, the excess share of turns and pings is lost whole, and only TCP's timer
 * repairs that.
 */
public final class OriginUplink {
  private static final long QUEUE_US = Scenario.Site.USUAL_QUEUE_US;

  /** One connection's turn: ten packets, or on a wide link what it carries in a millisecond. */
  private static final int LEAST_TURN_BYTES = 14_480;

  /** What a connection has under way in its third round trip. An index or a stripe has one. */
  private static final int USUAL_WINDOW_BYTES = 4 * LEAST_TURN_BYTES;

  /** Linux adds at least this to the round trip, and doubles the sum with each loss in a row. */
  private static final long TIMEOUT_US = 200_000;

  /** Where an answer goes. Every call comes on the origin's lane. */
  public interface Receiver {
    int connections();

    boolean hasHungUp();

    /** A part of the answer, but not the last, is about to leave. */
    void progress();

    /** Packets of the answer have been lost, which slows its connections for later answers too. */
    void lost();
  }

  private record Transfer(Receiver to, long leftBytes, int losses, Runnable left) {
    long windowBytes() {
      return Math.min(leftBytes, USUAL_WINDOW_BYTES + (to.connections() - 1L) * LEAST_TURN_BYTES);
    }
  }

  private final Queue<Transfer> waiting = new ArrayDeque<>();
  private final Host host;
  private final Line line;
  private final double turnBytes;
  private final double mbps;
  private final long rttUs;
  private final SplittableRandom random;
  private long windowsBytes;
  private long sentBytes;
  private boolean asleep;

  OriginUplink(Host host, double mbps, long rttUs, SplittableRandom random) {
    this.rttUs = rttUs;
    this.random = random;
    this.host = host;
    this.mbps = mbps;
    line = new Line(mbps);
    turnBytes = Math.max(LEAST_TURN_BYTES, mbps * 1e3 / 8);
  }

  /** Of answers, without what the wire adds. */
  long sentBytes() {
    return sentBytes;
  }

  /** {@code left} runs when the last byte has left, and never if the receiver hangs up first. */
  void send(Receiver to, long bytes, Runnable left) {
    offer(new Transfer(to, bytes, 0, left));
  }

  private void offer(Transfer transfer) {
    if (transfer.leftBytes() > 0) {
      await(transfer);
      takeTurns();
    } else if (!loses(transfer)) {
      host.runAt(carry(0), transfer.left());
    }
  }

  private void await(Transfer transfer) {
    waiting.add(transfer);
    windowsBytes += transfer.windowBytes();
  }

  /** If so, it is offered again when its timer ends. */
  private boolean loses(Transfer transfer) {
    double pathBytes = (rttUs + QUEUE_US) * mbps / 8;
    if (windowsBytes <= pathBytes || random.nextDouble((double) windowsBytes) < pathBytes) {
      return false;
    }
    transfer.to().lost();
    host.runAt(
        host.lane().nowUs() + ((TIMEOUT_US + rttUs + QUEUE_US) << transfer.losses()),
        () ->
            offer(
                new Transfer(
                    transfer.to(), transfer.leftBytes(), transfer.losses() + 1, transfer.left())));
    return true;
  }

  /** The same for an answer that the origin hands over at a rate, which may be infinite. */
  void sendAt(double bytesPerSecond, Receiver to, long bytes, Runnable left) {
    long burstBytes = SendQueue.burstBytes(bytesPerSecond);
    if (bytes <= burstBytes) {
      send(to, bytes, left);
    } else {
      send(to, burstBytes, to::progress);
      host.runAt(
          host.lane().nowUs() + (long) (burstBytes * 1e6 / bytesPerSecond),
          () -> sendAt(bytesPerSecond, to, bytes - burstBytes, left));
    }
  }

  private void takeTurns() {
    long nowUs = host.lane().nowUs();
    while (!waiting.isEmpty() && line.backlogUs(nowUs) <= QUEUE_US) {
      Transfer next = waiting.remove();
      takeTurn(next);
      windowsBytes -= next.windowBytes();
    }
    if (!waiting.isEmpty() && !asleep) {
      asleep = true;
      host.runAt(
          nowUs + line.backlogUs(nowUs) - QUEUE_US,
          () -> {
            asleep = false;
            takeTurns();
          });
    }
  }

  private void takeTurn(Transfer transfer) {
    if (transfer.to().hasHungUp() || loses(transfer)) {
      return;
    }
    // Several connections get several turns, as far as the queue has room.
    double roomBytes = (QUEUE_US - line.backlogUs(host.lane().nowUs())) * mbps / 8;
    double mostBytes =
        Math.max(turnBytes, Math.min(roomBytes, turnBytes * transfer.to().connections()));
    long bytes = (long) Math.min((double) transfer.leftBytes(), mostBytes);
    long leftAtUs = carry(bytes);
    if (bytes == transfer.leftBytes()) {
      host.runAt(leftAtUs, transfer.left());
    } else {
      transfer.to().progress();
      await(new Transfer(transfer.to(), transfer.leftBytes() - bytes, 0, transfer.left()));
    }
  }

  private long carry(long bytes) {
    sentBytes += bytes;
    return line.carry(Line.wireBytes((int) bytes), host.lane().nowUs());
  }
}
