package com.lumendome.edge.server.write;

import static com.lumendome.transport.MachineLoop.nowUs;

import com.lumendome.edge.site.link.TcpState;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Asks the kernel about one viewer's socket before each tick, from when bytes can have been
 * acknowledged until they all are. It runs on the socket's event loop, but for {@link #latest}.
 */
final class TcpWatch {
  /** A near and clear path is asked only whether it still is one. */
  private static final long NEAR_GAP_US = 500_000;

  /** A beat with its notices. On a path that has never lost anything, it is taken to arrive. */
  private static final int BEAT_BYTES = 1_400;

  private record Reading(TcpState state, long writtenBytes) {}

  private final Channel channel;
  private final WriteDispatcher outbox;
  private final TcpControl.Detour detour;
  private volatile @Nullable Reading reading;
  private long writtenBytes;
  private long restUntilUs = Long.MIN_VALUE;
  private long firstLookUs;
  private boolean watched;
  private boolean paced;

  /** In bytes a second; 0 until it is paced. */
  private int paceLimit;

  TcpWatch(Channel channel, WriteDispatcher outbox) {
    this.channel = channel;
    this.outbox = outbox;
    detour = outbox.tcp.nextDetour();
    outbox.tcp.start(channel);
    look();
  }

  /** Takes the total that the site has sent, some of which may not have been written yet. */
  @Nullable TcpState latest(long sentBytes) {
    Reading last = reading;
    if (last == null) {
      return null;
    }
    boolean whole = sentBytes == last.writtenBytes || last.state.nearAndClear();
    return whole ? last.state : last.state.plus(sentBytes - last.writtenBytes);
  }

  void written(int bytes) {
    writtenBytes += bytes;
    Reading last = reading;
    if (watched) {
      return;
    }
    if (last != null && bytes <= BEAT_BYTES && isCleanAndIdle(last.state)) {
      reading = new Reading(last.state, last.writtenBytes + bytes);
      return;
    }
    long nowUs = nowUs();
    if (nowUs >= restUntilUs) {
      watched = true;
      firstLookUs = nowUs + (last == null ? 0 : last.state.leastRoundTripUs());
      outbox.queueOf(channel.eventLoop()).watch(lookUs -> lookUs < firstLookUs || look());
    }
  }

  void probeAgain() {
    outbox.tcp.probeAgain(channel);
    read();
  }

  private boolean isCleanAndIdle(TcpState state) {
    return !paced && !state.near() && state.unreadableBytes() == 0;
  }

  /** Returns whether to look again. */
  private boolean look() {
    TcpState state = read();
    boolean near = state != null && state.nearAndClear();
    restUntilUs = near ? nowUs() + NEAR_GAP_US : restUntilUs;
    watched = watched && state != null && !near && state.unreadableBytes() > 0;
    if (!paced && channel.isActive() && outbox.tcp.needsPacing(channel, state, detour)) {
      paced = true;
      outbox.tcp.pace(channel);
    }
    int before = paceLimit;
    paceLimit = paced && channel.isActive() ? outbox.tcp.keepToTheLink(channel, before) : before;
    if (paceLimit != before) {
      read();
    }
    return watched;
  }

  private @Nullable TcpState read() {
    ChannelOutboundBuffer above = channel.unsafe().outboundBuffer();
    TcpState inSocket =
        above != null && channel.isActive() ? outbox.tcp.state(channel, paced, detour) : null;
    if (above == null || inSocket == null) {
      return null;
    }
    TcpState state = inSocket.plus(above.totalPendingWriteBytes() - above.currentProgress());
    reading = new Reading(state, writtenBytes);
    return state;
  }
}
