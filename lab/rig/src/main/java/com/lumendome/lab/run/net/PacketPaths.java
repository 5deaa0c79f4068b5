package com.lumendome.lab.run.net;

import static com.lumendome.lab.link.AccessLink.LOST;

import com.lumendome.lab.crowd.CrowdRehearsal;
import com.lumendome.lab.link.AccessLink;
import com.lumendome.lab.link.SharedLink;
import com.lumendome.lab.run.os.Cores;
import com.lumendome.lab.run.os.Tool;
import com.lumendome.lab.scenario.Scenario;
import io.netty.util.NetUtil;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.net.InetAddress;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The way of IP packets between sites and viewers, through this process.
 *
 * <pre>
 * down:  site -> its shared link -> half the round trip -> the viewer's queue and rate -> loss
 * up:    viewer -> loss -> half the round trip -> site
 * </pre>
 *
 * A viewer is known by its address. Packets of any other address meet only the shared link.
 *
 * <p>The packet network moves single packets. The far network leaves them in batches, and so
 * carries a full site: TCP's own on the shared link, and shorter ones at the pace of the viewer's.
 * See journal/far-network.md.
 */
public final class PacketPaths implements ViewerLinks {
  /** Viewer N of the scenario has the Nth address after this network's first. */
  static final String VIEWERS_NETWORK = "10.128.0.0/9";

  /** A viewer that is woken for single packets costs its crowd as much as this many others. */
  public static final int VIEWER_WEIGHT = 3;

  /** Has a namespace stamp its packets with the machine's own clock, with no random offset. */
  static final String PLAIN_TIMESTAMPS = "echo 2 >/proc/sys/net/ipv4/tcp_timestamps\n";

  /** Linux's default. A new namespace has all the others, but takes this one from the machine. */
  private static final String STOCK_TCP =
      "ip route replace %s dev viewers congctl cubic\n".formatted(VIEWERS_NETWORK);

  /**
   * A viewer receives and acknowledges at once what its link carries in this time, as a headset
   * does with the frames that Wi-Fi gathers into one transmission.
   */
  private static final long AT_ONCE_US = 2_000;

  private static final int FIRST_VIEWER = 0x0a80_0001;
  private static final long BITS_A_WRITER = 500_000_000;
  private static final long BATCHED_BITS_A_WRITER = 2_500_000_000L;
  private static final int MAX_WRITERS = 4;
  private static final int ETHERNET_BYTES = 14;
  private static final int TCP_IP_BYTES = RunNetwork.Counters.HEADER_BYTES - ETHERNET_BYTES;
  private static final int OPTIONS_OFFSET = 40;
  private static final int TIMESTAMP_OPTION = 0x0101_080a;

  /**
   * In a handshake it follows the segment size. One such packet, dated now among older ones, would
   * make the shared link seem full to them.
   */
  private static final int SYN_TIMESTAMP_OPTION = 0x0402_080a;

  private static final int MAX_AGE_MS = 1_000;
  private static final int SOURCE_OFFSET = 12;
  private static final int DESTINATION_OFFSET = 16;
  private static final ValueLayout.OfInt WORD =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);

  private final Scenario scenario;
  private final NearLinks near;
  private final TunDevice.Kind kind;
  private final Map<String, Cores> siteCores;
  private final Map<String, SharedLink> sharedLinks = new ConcurrentHashMap<>();
  private final List<TunDevice> devices = new ArrayList<>();
  private final List<PacketPump> pumps = new ArrayList<>();
  private volatile Viewers viewers = new Viewers(0, List.of());

  /** The viewers' links, for one showing that starts at {@code zeroUs}. */
  private record Viewers(long zeroUs, List<AccessLink> links) {}

  /** The packet network. */
  public static PacketPaths single(Scenario scenario, NearLinks near) {
    return new PacketPaths(scenario, near, TunDevice.Kind.IP, Map.of());
  }

  /** The far network. A site with cores of its own takes its viewers' packets on those. */
  public static PacketPaths batched(
      Scenario scenario, NearLinks near, Map<String, Cores> siteCores) {
    return new PacketPaths(scenario, near, TunDevice.Kind.IP_BATCHES, siteCores);
  }

  private PacketPaths(
      Scenario scenario, NearLinks near, TunDevice.Kind kind, Map<String, Cores> siteCores) {
    this.kind = kind;
    this.siteCores = siteCores;
    this.scenario = scenario;
    this.near = near;
  }

  /** The address that the scenario's viewer of this index dials from. */
  public static InetAddress addressOf(int viewer) {
    return InetAddress.ofLiteral(NetUtil.intToIpAddress(FIRST_VIEWER + viewer));
  }

  /** A crowd rehearses at a rate that is too high for this, and has no need of it. */
  private static boolean carries(String site) {
    return !site.equals(CrowdRehearsal.SITE);
  }

  @Override
  public String hubCommands(SiteEnd end) {
    if (!carries(end.site())) {
      return near.hubCommands(end);
    }
    int n = end.number();
    connect(end.site(), near.bitsPerS(end.site()), "t" + n, "v" + n);
    return "link set v%d txqueuelen %d up\n".formatted(n, TunDevice.QUEUE_PACKETS)
        + "link set t%d txqueuelen %d netns %d name viewers\n"
            .formatted(n, TunDevice.QUEUE_PACKETS, end.pid());
  }

  @Override
  public void configure(SiteEnd end) {
    if (carries(end.site())) {
      Tool.run(end.launcher(), STOCK_TCP + PLAIN_TIMESTAMPS);
    } else {
      near.configure(end);
    }
  }

  /** Makes the two ends of a site's link, as devices of these names. */
  private void connect(String site, long bitsPerS, String siteDevice, String viewersDevice) {
    SharedLink shared =
        sharedLinks.computeIfAbsent(
            near.ownerOfLink(site),
            _ -> new SharedLink((double) bitsPerS, scenario.site(site).queueUs()));
    TunDevice siteEnd = new TunDevice(siteDevice, kind);
    TunDevice viewersEnd = new TunDevice(viewersDevice, kind);
    SitePaths paths = new SitePaths(site, shared);
    long bitsAWriter = kind == TunDevice.Kind.IP ? BITS_A_WRITER : BATCHED_BITS_A_WRITER;
    int writers =
        Math.clamp(
            Math.ceilDiv(bitsPerS, bitsAWriter * scenario.site(site).machines().count()),
            1,
            MAX_WRITERS);
    devices.addAll(List.of(siteEnd, viewersEnd));
    Cores own = siteCores.get(site);
    pumps.add(new PacketPump(siteEnd, viewersEnd, paths, writers, null));
    pumps.add(
        new PacketPump(
            viewersEnd,
            siteEnd,
            paths::up,
            own == null
                ? writers
                : Math.clamp(
                    own.count() / 2, Math.min(Math.ceilDiv(writers, 2), own.count()), MAX_WRITERS),
            own));
  }

  @Override
  public void start(long zeroNs) {
    sharedLinks.values().forEach(SharedLink::startMeasuring);
    viewers =
        new Viewers(zeroNs / 1_000, scenario.viewers().stream().map(scenario::accessLink).toList());
  }

  @Override
  public RunNetwork.Counters counters(SiteEnd end) {
    SharedLink shared = sharedLinks.get(end.site());
    return shared == null
        ? near.counters(end)
        : new RunNetwork.Counters(shared.wireBytes(), shared.packets(), shared.wire().drops());
  }

  @Override
  public @Nullable Double peakShare(String site) {
    SharedLink shared = sharedLinks.get(site);
    return shared == null ? null : shared.wire().peakShare();
  }

  @Override
  public boolean includesOwnLinks() {
    return true;
  }

  @Override
  public String notes() {
    return PacketPump.summary("The network carried", pumps);
  }

  @Override
  public void close() {
    pumps.parallelStream().forEach(PacketPump::close);
    devices.forEach(TunDevice::close);
  }

  /** The paths between one site and every viewer. As a schedule, it is their way down. */
  private final class SitePaths implements PacketPump.Schedule {
    private final SharedLink shared;
    private final int head = kind.headBytes();

    /** For each viewer. */
    private final long[] oneWayUs;

    SitePaths(String site, SharedLink shared) {
      this.shared = shared;
      oneWayUs =
          scenario.viewers().stream()
              .mapToLong(viewer -> scenario.roundTripUs(viewer, site) / 2)
              .toArray();
    }

    @Override
    public int mostBytes(MemorySegment packet, long nowUs) {
      Viewers all = viewers;
      int viewer = packet.get(WORD, head + DESTINATION_OFFSET) - FIRST_VIEWER;
      return segmentBytes(packet) == 0 || viewer < 0 || viewer >= all.links.size()
          ? Integer.MAX_VALUE
          : (int) all.links.get(viewer).bytesIn(AT_ONCE_US, nowUs - all.zeroUs);
    }

    @Override
    public long arrivalUs(MemorySegment packet, int length, long nowUs) {
      if (!isIpv4(packet)) {
        return LOST;
      }
      int packets = packetsIn(packet, length);
      int wireBytes =
          length - head + ETHERNET_BYTES + (packets - 1) * RunNetwork.Counters.HEADER_BYTES;
      long leftUs = shared.offer(wireBytes, packets, sentUs(packet, nowUs));
      Viewers all = viewers;
      int viewer = packet.get(WORD, head + DESTINATION_OFFSET) - FIRST_VIEWER;
      if (leftUs == LOST || viewer < 0 || viewer >= all.links.size()) {
        return leftUs;
      }
      long reachedUs = leftUs + oneWayUs[viewer] - all.zeroUs;
      long crossedUs = all.links.get(viewer).down(wireBytes, reachedUs);
      return crossedUs == LOST ? LOST : crossedUs + all.zeroUs;
    }

    long up(MemorySegment packet, int length, long nowUs) {
      if (!isIpv4(packet)) {
        return LOST;
      }
      Viewers all = viewers;
      int viewer = packet.get(WORD, head + SOURCE_OFFSET) - FIRST_VIEWER;
      if (viewer < 0 || viewer >= all.links.size()) {
        return nowUs;
      }
      long sentUs = sentUs(packet, nowUs);
      return all.links.get(viewer).up(sentUs - all.zeroUs) ? sentUs + oneWayUs[viewer] : LOST;
    }

    /**
     * When the packet left its sender, by TCP's timestamp. A reader that was held up would
     * otherwise take what had gathered for a burst.
     */
    private long sentUs(MemorySegment packet, long nowUs) {
      int at = head + OPTIONS_OFFSET;
      if (packet.get(WORD, at + Integer.BYTES) == SYN_TIMESTAMP_OPTION) {
        at += Integer.BYTES;
      } else if (packet.get(WORD, at) != TIMESTAMP_OPTION) {
        return nowUs;
      }
      int ageMs = (int) (nowUs / 1_000) - packet.get(WORD, at + Integer.BYTES);
      return ageMs > 0 && ageMs < MAX_AGE_MS ? (nowUs / 1_000 - ageMs + 1) * 1_000 : nowUs;
    }

    private int packetsIn(MemorySegment batch, int length) {
      int segmentBytes = segmentBytes(batch);
      return segmentBytes == 0 ? 1 : Math.ceilDiv(length - head - TCP_IP_BYTES, segmentBytes);
    }

    private int segmentBytes(MemorySegment packet) {
      return head == 0 ? 0 : TcpBatch.segmentBytes(packet);
    }

    private boolean isIpv4(MemorySegment packet) {
      return packet.get(ValueLayout.JAVA_BYTE, head) >> 4 == 4;
    }
  }
}
