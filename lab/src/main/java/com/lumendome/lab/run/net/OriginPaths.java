package com.lumendome.lab.run.net;

import com.lumendome.lab.link.AccessLink;
import com.lumendome.lab.link.SharedLink;
import com.lumendome.lab.scenario.OriginLink;
import com.lumendome.lab.scenario.Scenario;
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

  private final List<TunDevice> devices = new ArrayList<>();
  private final List<PacketPump> pumps = new ArrayList<>();
  private final List<String> origins;
  private final long oneWayUs;
  private final double bitsPerS;

  public OriginPaths(Scenario scenario) {
    OriginLink link = scenario.backend().originLink();
    origins = link.equals(OriginLink.NEAR) ? List.of() : scenario.backend().origins();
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
    pumps.add(new PacketPump(originEnd, hubEnd, (_, bytes, nowUs) -> arrival(link, bytes, nowUs)));
    pumps.add(new PacketPump(hubEnd, originEnd, (_, _, nowUs) -> nowUs + oneWayUs));
  }

  private long arrival(SharedLink link, int bytes, long nowUs) {
    int wireBytes = bytes + bytes / SEGMENT_BYTES * Network.Counters.HEADER_BYTES;
    long leftUs = link.offer(wireBytes, nowUs);
    return leftUs == AccessLink.LOST ? leftUs : leftUs + oneWayUs;
  }

  @Override
  public void close() {
    pumps.forEach(PacketPump::close);
    devices.forEach(TunDevice::close);
  }
}
