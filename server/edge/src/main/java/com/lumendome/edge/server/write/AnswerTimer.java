package com.lumendome.edge.server.write;

import static com.lumendome.transport.MachineLoop.nowUs;

import com.lumendome.edge.server.monitoring.Timings;
import com.lumendome.host.KernelClock;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.SiteMessage.Beat;
import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import java.util.List;

/**
 * Times one viewer's urgent bids, from their arrival at this machine until the answer is written.
 * Of several that wait at once, the first is timed. It runs on the socket's event loop.
 */
public final class AnswerTimer {
  private static final int NONE = 0;

  private final Channel channel;
  private final Timings timings;
  private int waitingBid = NONE;
  private long arrivedUs;

  AnswerTimer(Channel channel, Timings timings) {
    this.channel = channel;
    this.timings = timings;
  }

  /** The kernel knows how long the bid has lain unread, to a tick of its own clock. */
  public void urgentBidRead(int number) {
    if (waitingBid == NONE && channel.isActive()) {
      waitingBid = number;
      arrivedUs =
          nowUs()
              - KernelClock.ownDuration(
                  ((EpollSocketChannel) channel).tcpInfo().lastDataRecv() * 1_000);
    }
  }

  void written(List<SiteMessage> burst) {
    if (waitingBid != NONE && burst.getFirst() instanceof Beat beat && beat.echo() >= waitingBid) {
      waitingBid = NONE;
      timings.add(nowUs() - arrivedUs);
    }
  }
}
