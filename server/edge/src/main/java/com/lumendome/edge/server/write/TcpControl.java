package com.lumendome.edge.server.write;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.lumendome.edge.site.link.TcpState;
import com.lumendome.host.KernelClock;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What the edge asks of Linux's TCP for viewers' sockets. What the kernel denies is left undone,
 * and shows in the status. Any thread may use it.
 */
public final class TcpControl {
  private static final Logger LOG = LoggerFactory.getLogger(TcpControl.class);

  /** It does not take random loss for congestion, and does not start slowly after a pause. */
  public static final String BBR = "bbr";

  /** Every kernel has it, and anybody may choose it. */
  private static final String RENO = "reno";

  private static final int SOL_SOCKET = 1;
  private static final int IPPROTO_TCP = 6;
  private static final int NAME_BYTES = 16;
  private static final int TCP_CA_RECOVERY = 3;

  /** Where slow start ends, until a path has lost something. */
  private static final int NO_THRESHOLD = Integer.MAX_VALUE;

  /** Up to tcpi_snd_wnd, which came with Linux 5.4. Older kernels leave zeros. */
  private static final int INFO_BYTES = 232;

  private static final RawUnixChannelOption INFO =
      new RawUnixChannelOption("TCP_INFO", IPPROTO_TCP, 11, INFO_BYTES);
  private static final RawUnixChannelOption CONGESTION =
      new RawUnixChannelOption("TCP_CONGESTION", IPPROTO_TCP, 13, NAME_BYTES);
  private static final IntegerUnixChannelOption MAX_PACING_RATE =
      new IntegerUnixChannelOption("SO_MAX_PACING_RATE", SOL_SOCKET, 47);

  private static final IntegerUnixChannelOption SEND_BUFFER =
      new IntegerUnixChannelOption("SO_SNDBUF", SOL_SOCKET, 7);
  private static final IntegerUnixChannelOption BUFFER_LOCK =
      new IntegerUnixChannelOption("SO_BUF_LOCK", SOL_SOCKET, 72);

  /** The receive buffer keeps its size, and the kernel goes on tuning the send buffer. */
  private static final int LOCK_RECEIVE_BUFFER = 2;

  /** The most that every Linux allows. It doubles this, which holds two first base layers. */
  private static final int FIRST_SEND_BUFFER_BYTES = 212_992;

  /**
   * An edge's {@code transport}.
   *
   * @param congestionControl on the paths that need pacing
   * @param denied each socket option that the kernel refuses, with its reason
   */
  public record Status(String congestionControl, List<String> denied) {}

  /**
   * What is added to all that the kernel says of a socket. Only a rehearsal adds anything, so that
   * its loopback sockets run the code for distant and for lossy viewers too.
   */
  public record Detour(long roundTripUs, long resentBytes) {
    public static final Detour NONE = new Detour(0, 0);
  }

  private final Detour[] detours;
  private final AtomicInteger sockets = new AtomicInteger();
  private final String wanted;
  private volatile int maxPaceBytesPerSecond;
  private final Map<String, String> denied = new ConcurrentSkipListMap<>();
  private final String inUse;

  TcpControl(String wanted, double linkBytesPerSecond) {
    this(wanted, linkBytesPerSecond, Detour.NONE);
  }

  /**
   * Tries everything on a socket of its own, so that the status is known before any viewer.
   *
   * @param detours which sockets take in turn
   */
  public TcpControl(String wanted, double linkBytesPerSecond, Detour... detours) {
    this.detours = detours;
    this.wanted = wanted;
    maxPaceBytesPerSecond = (int) linkBytesPerSecond;
    Epoll.ensureAvailability();
    Channel trial = new EpollSocketChannel();
    ask(trial, CONGESTION.name(), () -> choose(trial, wanted));
    ask(trial, MAX_PACING_RATE.name(), () -> limitPace(trial));
    ask(trial, INFO.name(), () -> trial.config().getOption(INFO));
    ask(trial, BUFFER_LOCK.name(), () -> trial.config().setOption(BUFFER_LOCK, 0));
    inUse = chosen(trial);
    trial.unsafe().closeForcibly();
    denied.forEach(
        (option, why) ->
            LOG.warn("the kernel denies {}: {}; see docs/tasks/hosts.md", option, why));
  }

  /** Follows an edit of the link. A machine that has no share yet goes by what it started with. */
  public void resize(double linkBytesPerSecond) {
    if (linkBytesPerSecond > 0 && (int) linkBytesPerSecond != maxPaceBytesPerSecond) {
      maxPaceBytesPerSecond = (int) linkBytesPerSecond;
    }
  }

  public Status status() {
    return new Status(
        inUse,
        denied.entrySet().stream().map(each -> each.getKey() + ": " + each.getValue()).toList());
  }

  /**
   * New sockets inherit these settings. By itself Linux starts with a send buffer of half a base
   * layer, and an answer would wait above the socket for three round trips of slow start.
   */
  public void listen(Channel listener) {
    start(listener);
    if (!denied.containsKey(BUFFER_LOCK.name())) {
      listener.config().setOption(SEND_BUFFER, FIRST_SEND_BUFFER_BYTES);
      listener.config().setOption(BUFFER_LOCK, LOCK_RECEIVE_BUFFER);
    }
  }

  /**
   * For the listening socket, and for each new one since a route may overrule that. The machine's
   * own choice may leave slow start with no loss, and a socket that was born with BBR stays paced.
   */
  void start(Channel channel) {
    ask(channel, CONGESTION.name(), () -> choose(channel, RENO));
  }

  Detour nextDetour() {
    return detours[Math.floorMod(sockets.getAndIncrement(), detours.length)];
  }

  /** A path of which nothing is known may be losing packets. */
  boolean needsPacing(Channel channel, @Nullable TcpState state, Detour detour) {
    return state == null
        || state.needsPacing(
            maxPaceBytesPerSecond,
            detour.resentBytes > 0 || (state.resentBytes() > 0 && hasBackedOff(channel)));
  }

  /** TCP also resends to probe a path that is merely late, but then keeps its window. */
  private static boolean hasBackedOff(Channel channel) {
    return ((EpollSocketChannel) channel).tcpInfo().sndSsthresh() < NO_THRESHOLD;
  }

  void pace(Channel channel) {
    ask(channel, CONGESTION.name(), () -> choose(channel, inUse));
  }

  /**
   * Takes the limit that a socket has, and returns the one that it has now. A limit on the pace
   * also makes TCP pace a socket whose congestion control would not.
   */
  int keepToTheLink(Channel channel, int limitBytesPerSecond) {
    int latest = maxPaceBytesPerSecond;
    if (latest != limitBytesPerSecond) {
      ask(channel, MAX_PACING_RATE.name(), () -> limitPace(channel));
    }
    return latest;
  }

  /** A congestion control that is chosen anew starts from the window that the socket has. */
  void probeAgain(Channel channel) {
    if (inUse.equals(wanted)) {
      ask(
          channel,
          CONGESTION.name(),
          () -> {
            choose(channel, RENO);
            choose(channel, wanted);
          });
    }
  }

  /** Counts only what has been written to the socket. Null if the kernel does not tell. */
  @Nullable TcpState state(Channel channel, boolean paced, Detour detour) {
    if (denied.containsKey(INFO.name())) {
      return null;
    }
    ByteBuffer info = channel.config().getOption(INFO).order(ByteOrder.nativeOrder());
    boolean recovering = info.get(1) >= TCP_CA_RECOVERY; // tcpi_ca_state
    long segmentBytes = info.getInt(16); // tcpi_snd_mss
    long segmentsOut = info.getInt(24); // tcpi_unacked
    long segmentsSacked = info.getInt(28); // tcpi_sacked
    long roundTripUs = Math.max(1, KernelClock.ownDuration(info.getInt(68))); // tcpi_rtt
    long windowBytes = info.getInt(80) * segmentBytes; // tcpi_snd_cwnd
    long pace = info.getLong(104); // tcpi_pacing_rate, which is all ones for none
    long acknowledged = info.getLong(120); // tcpi_bytes_acked
    long unsent = info.getInt(144); // tcpi_notsent_bytes
    long leastRoundTripUs = Integer.toUnsignedLong(info.getInt(148)); // tcpi_min_rtt
    long deliveryRate = info.getLong(160); // tcpi_delivery_rate
    long sent = info.getLong(200); // tcpi_bytes_sent
    long resent = info.getLong(208); // tcpi_bytes_retrans
    long receiverBytes = info.getInt(228); // tcpi_snd_wnd
    long out = Math.clamp(sent - resent - acknowledged, 0, segmentsOut * segmentBytes);
    return new TcpState(
        unsent + out,
        unsent + Math.max(0, out - segmentsSacked * segmentBytes),
        resent + detour.resentBytes,
        roundTripUs + detour.roundTripUs,
        Math.min(KernelClock.ownDuration(leastRoundTripUs), roundTripUs) + detour.roundTripUs,
        recovering,
        paced && pace > 0 ? KernelClock.ownRate(pace) : Double.POSITIVE_INFINITY,
        receiverBytes > 0 ? Math.min(windowBytes, receiverBytes) : windowBytes,
        KernelClock.ownRate(deliveryRate));
  }

  private void limitPace(Channel channel) {
    channel.config().setOption(MAX_PACING_RATE, KernelClock.kernelRate(maxPaceBytesPerSecond));
  }

  private static void choose(Channel channel, String name) {
    channel
        .config()
        .setOption(CONGESTION, ByteBuffer.wrap(Arrays.copyOf(name.getBytes(US_ASCII), NAME_BYTES)));
  }

  private static String chosen(Channel channel) {
    try {
      return US_ASCII
          .decode(channel.config().getOption(CONGESTION))
          .toString()
          .replaceFirst("(?s)\0.*", "");
    } catch (ChannelException e) {
      return "unknown";
    }
  }

  private void ask(Channel channel, String option, Runnable request) {
    try {
      request.run();
    } catch (ChannelException e) {
      if (channel.isOpen()) {
        denied.putIfAbsent(option, String.valueOf(e.getMessage()));
      }
    }
  }
}
