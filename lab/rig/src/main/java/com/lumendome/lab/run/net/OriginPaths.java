package com.lumendome.lab.run.net;

import com.lumendome.lab.link.AccessLink;
import com.lumendome.lab.link.SharedLink;
import com.lumendome.lab.run.os.Tool;
import com.lumendome.lab.scenario.OriginLink;
import com.lumendome.lab.scenario.Scenario;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;

/**
 * Carries far or narrow origins' packets through this process, so that TCP pays for the distance as
 * it would: in handshakes, in slow start and in its window.
 */
public final class OriginPaths implements AutoCloseable {
  /** Of an origin's link. It is as long as that of a site's. */
  private static final long QUEUE_US = Scenario.Site.USUAL_QUEUE_US;

  private static final int SEGMENT_BYTES = 1_448;

  // A virtio header of 10 bytes, Ethernet's of 14, and IP's.
  private static final int TYPE_AT = 10 + 12;
  private static final int FROM_AT = 10 + 14 + 12;
  private static final int TO_AT = FROM_AT + 4;
  private static final short IPV4 = 0x0800;
  private static final ValueLayout.OfShort TYPE =
      ValueLayout.JAVA_SHORT_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);
  private static final ValueLayout.OfInt ADDRESS =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);

  /** 10.1.255.254, the hub's own address. */
  private static final int RUNNER = 0x0a01fffe;

  private final List<TunDevice> devices = new ArrayList<>();
  private final List<PacketPump> pumps = new ArrayList<>();
  private final List<String> origins;
  private final long oneWayUs;
  private final double bitsPerS;

  public OriginPaths(Scenario scenario) {
    OriginLink link = scenario.backend().originLink();
    origins =
        link.equals(OriginLink.NEAR)
            ? List.of()
            : Tool.concat(scenario.backend().origins(), scenario.backend().buckets());
    oneWayUs = link.rttUs() / 2;
    bitsPerS = link.mbps() * 1e6 * scenario.byteScale();
  }

  boolean carries(String node) {
    return origins.contains(node);
  }

  /** Makes the two ends of one origin's line, in this namespace. */
  void connect(String originDevice, String hubDevice) {
    TunDevice originEnd = new TunDevice(originDevice, TunDevice.Kind.ETHERNET_BATCHES);
    TunDevice hubEnd = new TunDevice(hubDevice, TunDevice.Kind.ETHERNET_BATCHES);
    SharedLink link = new SharedLink(bitsPerS, QUEUE_US);
    devices.addAll(List.of(originEnd, hubEnd));
    PacketPump.Schedule down =
        (packet, bytes, nowUs) -> isFar(packet, bytes, TO_AT) ? arrival(link, bytes, nowUs) : nowUs;
    PacketPump.Schedule up =
        (packet, bytes, nowUs) -> nowUs + (isFar(packet, bytes, FROM_AT) ? oneWayUs : 0);
    pumps.add(new PacketPump(originEnd, hubEnd, down));
    pumps.add(new PacketPump(hubEnd, originEnd, up));
  }

  /** ARP crosses no distance, and nor does what the runner and its crowds ask of an origin. */
  private static boolean isFar(MemorySegment packet, int bytes, int addressAt) {
    return bytes > addressAt + Integer.BYTES
        && packet.get(TYPE, TYPE_AT) == IPV4
        && packet.get(ADDRESS, addressAt) != RUNNER;
  }

  private long arrival(SharedLink link, int bytes, long nowUs) {
    int wireBytes = bytes + bytes / SEGMENT_BYTES * RunNetwork.Counters.HEADER_BYTES;
    long leftUs = link.offer(wireBytes, nowUs);
    return leftUs == AccessLink.LOST ? leftUs : leftUs + oneWayUs;
  }

  @Override
  public void close() {
    pumps.forEach(PacketPump::close);
    devices.forEach(TunDevice::close);
  }
}
