package com.lumendome.lab.sim.network;

import com.lumendome.edge.site.link.LinkBudget;
import com.lumendome.edge.site.link.TcpState;
import com.lumendome.lab.sim.Host;
import com.lumendome.lab.sim.Outages.Way;
import com.lumendome.lab.sim.SiteProgram;
import com.lumendome.lab.viewer.Line;
import com.lumendome.lab.viewer.SimulatedViewer;
import com.lumendome.protocol.SiteCodec;
import com.lumendome.protocol.SiteMessage;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A path that loses nothing, and has no packets: what meets a cut arrives with the first
 * retransmission after it. It is cheap, and leaves the viewer's own link to the viewer.
 */
public final class FluidCarrier implements Carrier {
  private final SiteProgram edge;
  private final Host host;
  private final long delayUs;
  private final Delivery delivery;

  /** The viewer's link as TCP's acknowledgements show it. */
  private final Line acknowledged;

  public FluidCarrier(
      SiteProgram edge, Host host, double linkMbps, long delayUs, Delivery delivery) {
    this.edge = edge;
    this.host = host;
    this.delayUs = delayUs;
    this.delivery = delivery;
    acknowledged = new Line(linkMbps);
  }

  /** The viewer has already waited for the round trips of both handshakes. */
  @Override
  public long synAnsweredUs(long sentUs) {
    return sentUs;
  }

  @Override
  public long requestUs(long connectedUs) {
    return connectedUs + delayUs;
  }

  @Override
  public long upUs(long nowUs) {
    return nowUs + delayUs;
  }

  @Override
  public void send(List<SiteMessage> burst) {
    long[] arrivalsUs = new long[burst.size()];
    for (int i = 0; i < arrivalsUs.length; i++) {
      double wireBytes = Line.wireBytes(SiteCodec.size(burst.get(i)));
      arrivalsUs[i] = arrival(edge.carry(wireBytes, host.lane().nowUs() + Pipe.SEND_DELAY_US));
      acknowledged.carry(wireBytes, arrivalsUs[i]);
    }
    // One event hands over messages that are close in time. A cut can part them by seconds.
    int first = 0;
    for (int next = 1; next <= arrivalsUs.length; next++) {
      if (next == arrivalsUs.length || arrivalsUs[next] - arrivalsUs[first] > LinkBudget.TICK_US) {
        delivery.messages(burst.subList(first, next), Arrays.copyOfRange(arrivalsUs, first, next));
        first = next;
      }
    }
  }

  @Override
  public void close() {
    delivery.end(arrival(host.lane().nowUs() + Pipe.SEND_DELAY_US));
  }

  @Override
  public void reset() {}

  @Override
  public void probeAgain() {}

  @Override
  public boolean writable() {
    return acknowledged.backlogUs(host.lane().nowUs()) <= SimulatedViewer.MAX_BACKLOG_US;
  }

  @Override
  public @Nullable TcpState tcp() {
    return null;
  }

  private long arrival(long leftUs) {
    return host.outages().through(Way.TO_VIEWERS, leftUs) + delayUs;
  }
}
