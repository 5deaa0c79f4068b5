package com.lumendome.lab.sim;

import com.lumendome.lab.scenario.Scenario;
import com.lumendome.lab.viewer.Line;
import com.lumendome.node.fill.SendQueue;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The link of one start of an origin, as TCP shares it. Answers take turns at a queue as long as a
 * real run's, and wait in their sockets while it is full. So every answer under way slows every
 * other, and one whose site has hung up takes no further turn. No packet is lost.
 */
final class OriginUplink {
  private static final long QUEUE_US = Scenario.Site.USUAL_QUEUE_US;

  /** One connection's turn: ten packets, or on a wide link what it carries in a millisecond. */
  private static final int LEAST_TURN_BYTES = 14_480;

  /** Where an answer goes. Every call comes on the origin's lane. */
  interface Receiver {
    int connections();

    boolean hasHungUp();

    /** A part of the answer, but not the last, is about to leave. */
    void progress();
  }

  private record Transfer(Receiver to, long leftBytes, Runnable left) {}

  private final Queue<Transfer> waiting = new ArrayDeque<>();
  private final Host host;
  private final Line line;
  private final double turnBytes;
  private final double mbps;
  private long sentBytes;
  private boolean asleep;

  OriginUplink(Host host, double mbps) {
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
    if (bytes == 0) {
      host.runAt(carry(0), left);
    } else {
      waiting.add(new Transfer(to, bytes, left));
      takeTurns();
    }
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
      takeTurn(waiting.remove());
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
    if (transfer.to().hasHungUp()) {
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
      waiting.add(new Transfer(transfer.to(), transfer.leftBytes() - bytes, transfer.left()));
    }
  }

  private long carry(long bytes) {
    sentBytes += bytes;
    return line.carry(Line.wireBytes((int) bytes), host.lane().nowUs());
  }
}
