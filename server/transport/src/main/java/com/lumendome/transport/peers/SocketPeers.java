package com.lumendome.transport.peers;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.host.KernelClock;
import com.lumendome.machine.Peers;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.codec.LengthFieldPrepender;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.timeout.IdleStateHandler;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries messages between nodes over TCP. Either end may dial, and both then use the connection.
 * Any thread may send.
 *
 * <pre>
 * frame: length u32 | bytes
 * A connection of the bulk lane opens with the byte 1.
 * The dialer's first frame is its id, which must match its certificate.
 * </pre>
 */
public final class SocketPeers implements Peers {
  public static final int MAX_MESSAGE_BYTES = 4 << 20;

  /** What may wait for one peer. Past this, messages to it are dropped. */
  static final int MAX_QUEUED_BYTES = 16 << 20;

  /** What the kernel may hold of bulk messages, beyond those in flight. */
  private static final long UNSENT_BULK_BYTES = 128 << 10;

  private static final int IDLE_TIMEOUT_S = 60;
  private static final Logger LOG = LoggerFactory.getLogger(SocketPeers.class);

  private final Network network;
  private final PeerLane lane;
  private final BiConsumer<String, byte[]> receiver;
  private final Map<String, PeerLink> links = new ConcurrentHashMap<>();
  private final Counter dropped;
  private final Counter strangers;

  /** {@code receiver} is called on network threads, and must not block. */
  public SocketPeers(
      Network network, PeerLane lane, BiConsumer<String, byte[]> receiver, MeterRegistry metrics) {
    this.lane = lane;
    this.network = network;
    this.receiver = receiver;
    dropped = metrics.counter("lumen.peer.dropped");
    strangers = metrics.counter("lumen.peer.strangers");
  }

  @Override
  public void send(String node, byte[] message) {
    send(node, message, PeerLink.UNWATCHED);
  }

  /**
   * {@code gone} runs once the kernel has the message, or it is lost. It runs on a network thread,
   * and never within this call.
   */
  public void send(String node, byte[] message, Runnable gone) {
    if (message.length > MAX_MESSAGE_BYTES) {
      throw new IllegalArgumentException("a peer message of " + message.length + " bytes");
    }
    Membership known = network.membership();
    if (node.equals(known.self().id())) {
      receiver.accept(node, message);
      PeerLink.report(network, gone);
    } else if (known.find(node).isPresent()) {
      link(node).send(message, gone);
    } else {
      dropped.increment();
      PeerLink.report(network, gone);
    }
  }

  /** Closes the newest connection with each peer. The next message opens another. */
  public void hangUp() {
    links.values().forEach(PeerLink::hangUp);
  }

  void accept(Channel channel) {
    if (network.membership().isNode(channel)) {
      prepare(channel, null);
    } else {
      turnAway(channel);
    }
  }

  private void turnAway(Channel channel) {
    strangers.increment();
    LOG.debug("{} is no node of this cluster", channel.remoteAddress());
    channel.close();
  }

  private PeerLink link(String node) {
    return links.computeIfAbsent(
        node, _ -> new PeerLink(node, network, lane, channel -> greet(channel, node), dropped));
  }

  private void greet(Channel channel, String node) {
    if (lane == PeerLane.BULK) {
      channel.write(Unpooled.wrappedBuffer(new byte[] {PeerLane.BULK_MARK}));
    }
    prepare(channel, node);
    channel.writeAndFlush(Unpooled.copiedBuffer(network.membership().self().id(), UTF_8));
  }

  private void prepare(Channel channel, @Nullable String node) {
    channel.setOption(
        EpollChannelOption.TCP_USER_TIMEOUT, KernelClock.kernelDuration(lane.unacknowledgedMs));
    if (lane == PeerLane.BULK) {
      channel.setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, UNSENT_BULK_BYTES);
    }
    channel
        .config()
        .setWriteBufferWaterMark(new WriteBufferWaterMark(MAX_QUEUED_BYTES / 2, MAX_QUEUED_BYTES));
    channel
        .pipeline()
        .addLast(
            new FlushConsolidationHandler(64, true),
            new IdleStateHandler(0, 0, IDLE_TIMEOUT_S),
            new LengthFieldBasedFrameDecoder(MAX_MESSAGE_BYTES + 4, 0, 4, 0, 4),
            new LengthFieldPrepender(4),
            new Reader(node),
            Hangup.ON_ERROR);
  }

  private final class Reader extends SimpleChannelInboundHandler<ByteBuf> {
    private @Nullable String sender;
    private @Nullable Membership checkedAgainst;

    Reader(@Nullable String sender) {
      this.sender = sender;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
      Channel channel = context.channel();
      String claimed = sender != null ? sender : frame.toString(UTF_8);
      // Checked again after each change of the cluster file, which may have removed the sender.
      Membership known = network.membership();
      if (!known.equals(checkedAgainst) && !known.isNode(channel, claimed)) {
        turnAway(channel);
        return;
      }
      checkedAgainst = known;
      if (sender != null) {
        receiver.accept(sender, ByteBufUtil.getBytes(frame));
      } else {
        sender = claimed;
        link(claimed).adopt(channel);
      }
    }
  }
}
