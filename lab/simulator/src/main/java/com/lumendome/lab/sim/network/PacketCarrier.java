package com.lumendome.lab.sim.network;

import static com.lumendome.lab.link.AccessLink.LOST;

import com.lumendome.edge.site.link.TcpState;
import com.lumendome.lab.link.AccessLink;
import com.lumendome.lab.sim.Host;
import com.lumendome.lab.sim.Outages.Way;
import com.lumendome.lab.sim.SiteProgram;
import com.lumendome.player.Dialer;
import com.lumendome.protocol.SiteCodec;
import com.lumendome.protocol.SiteMessage;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A path on which each packet meets the site's queue, the round trip and the viewer's own link. */
public final class PacketCarrier implements Carrier, TcpSender.Route {
  private static final int WEBSOCKET_HEAD_BYTES = 4;
  private static final int TLS_RECORD_BYTES = 22;

  /** As an edge sets TCP_NOTSENT_LOWAT. */
  private static final int UNSENT_BYTES = 160 * 1_024;

  /** The viewer's side gives up after as many. */
  private static final int MAX_TRIES = 8;

  /** The way down the viewer's link; see {@link AccessLink#down}. */
  public interface Downlink {
    long down(double wireBytes, long atUs);
  }

  private final SiteProgram edge;
  private final Host host;
  private final long oneWayUs;
  private final Delivery delivery;
  private final TcpSender sender;

  // Two copies of the viewer's link, since each lane needs its own.
  private final AccessLink atSite;
  private final AccessLink atViewer;

  private final Downlink downlink;

  private long unwrittenBytes;
  private int sentInLife = -1;

  /** Without a {@code shared} downlink, the connection has the link's queue to itself. */
  public PacketCarrier(
      SiteProgram edge,
      Host host,
      Supplier<AccessLink> links,
      @Nullable Downlink shared,
      long oneWayUs,
      Delivery delivery) {
    this.edge = edge;
    this.host = host;
    this.oneWayUs = oneWayUs;
    this.delivery = delivery;
    atSite = links.get();
    atViewer = links.get();
    downlink = shared == null ? atSite::down : shared;
    sender = new TcpSender(host, this, 2 * oneWayUs, atSite.batchUs(), edge.wireBytesPerSecond());
  }

  @Override
  public long synAnsweredUs(long sentUs) {
    return answered(sentUs) ? sentUs + 2 * oneWayUs : LOST;
  }

  /** The handshake of TLS 1.3 comes before the WebSocket request. */
  @Override
  public long requestUs(long connectedUs) {
    long helloUs = connectedUs;
    for (int tries = 0; tries < MAX_TRIES && !answered(helloUs); tries++) {
      helloUs += timeoutUs() << tries;
    }
    return upUs(helloUs + 2 * oneWayUs);
  }

  @Override
  public long upUs(long nowUs) {
    long tryUs = nowUs;
    for (int tries = 0; tries < MAX_TRIES && !atViewer.up(tryUs); tries++) {
      // The first is a probe, which does not double the timeout.
      tryUs += timeoutUs() << Math.max(0, tries - 1);
    }
    return tryUs + oneWayUs;
  }

  @Override
  public void send(List<SiteMessage> burst) {
    int bytes = burst.stream().mapToInt(SiteCodec::size).sum();
    unwrittenBytes += bytes;
    sentInLife = host.life();
    host.later(
        turnToWrite(bytes),
        () -> {
          write(burst, TLS_RECORD_BYTES + bytes + burst.size() * WEBSOCKET_HEAD_BYTES);
          unwrittenBytes -= bytes;
          sender.push();
        });
  }

  /** Records are modelled only with batches, where two that arrive together look like gigabits. */
  @Override
  public int recordBytes() {
    return atViewer.batchUs() == 0 ? 0 : Dialer.TLS_RECORD_BYTES;
  }

  /** A message can be read once the record in which it ends is whole. */
  private void write(List<SiteMessage> burst, int burstBytes) {
    int record = Math.max(1, recordBytes());
    int endsAt = TLS_RECORD_BYTES;
    int written = 0;
    for (SiteMessage message : burst) {
      endsAt += SiteCodec.size(message) + WEBSOCKET_HEAD_BYTES;
      int readableAt = Math.min(burstBytes, Math.ceilDiv(endsAt, record) * record);
      sender.write(
          readableAt - written, atUs -> delivery.messages(List.of(message), new long[] {atUs}));
      written = readableAt;
    }
  }

  @Override
  public void close() {
    if (sentInLife != host.life()) {
      // A machine that has restarted has none of its old bytes, and only a reset to send.
      sender.abort();
      delivery.end(host.lane().nowUs() + oneWayUs);
      return;
    }
    host.later(
        turnToWrite(0),
        () -> {
          sender.write(TLS_RECORD_BYTES, delivery::end);
          sender.push();
        });
  }

  @Override
  public void probeAgain() {
    sender.restartBbr();
  }

  @Override
  public void reset() {
    sender.abort();
  }

  @Override
  public boolean writable() {
    return sender.unsentBytes() <= UNSENT_BYTES;
  }

  @Override
  public TcpState tcp() {
    return sender.state().plus(unwrittenBytes);
  }

  @Override
  public long down(int wireBytes, long nowUs) {
    long leftUs = edge.offer(wireBytes, nowUs);
    if (leftUs == LOST || host.outages().cut(Way.TO_VIEWERS, leftUs)) {
      return LOST;
    }
    return downlink.down(wireBytes, leftUs + oneWayUs);
  }

  @Override
  public long back(long atUs) {
    boolean crosses = atSite.up(atUs) && !host.outages().cut(Way.FROM_VIEWERS, atUs + oneWayUs);
    return crosses ? atUs + oneWayUs : LOST;
  }

  private long turnToWrite(int bytes) {
    return edge.plan().place(bytes, sender.state(), host.lane().nowUs() + Pipe.SEND_DELAY_US);
  }

  private boolean answered(long sentUs) {
    return atViewer.up(sentUs) && atViewer.up(sentUs + 2 * oneWayUs);
  }

  private long timeoutUs() {
    return TcpSender.LEAST_TIMEOUT_US + 2 * oneWayUs;
  }
}
