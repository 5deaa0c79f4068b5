package com.lumendome.lab.scenario;

import com.lumendome.config.YamlValue;
import com.lumendome.media.BadInputException;

/**
 * What lies between each origin and the sites.
 *
 * @param mbps what one origin can send, before the byte scale; infinite for no limit
 * @param stated whether origins are told that rate. If not, they keep no queue, like a bucket
 */
public record OriginLink(long rttUs, double mbps, boolean stated) {
  public static final OriginLink NEAR = new OriginLink(0, Double.POSITIVE_INFINITY, true);

  /** Nodes give a connection 900 ms to open. */
  private static final int MAX_RTT_MS = 800;

  public OriginLink(long rttUs, double mbps) {
    this(rttUs, mbps, true);
  }

  static OriginLink read(YamlValue scenario) {
    return new OriginLink(
        scenario
            .find("origin_rtt_ms")
            .map(ms -> Math.round(ms.number(0, MAX_RTT_MS) * 1e3))
            .orElse(0L),
        scenario
            .find("origin_mbps")
            .map(mbps -> ScenarioReader.positive(mbps, ScenarioReader.MAX_LINK_MBPS))
            .orElse(NEAR.mbps()),
        scenario.find("origin_mbps_stated").map(YamlValue::flag).orElse(true));
  }

  /** Each origin's {@code link_mbps}, or infinity. */
  public double statedMbps() {
    return stated ? mbps : Double.POSITIVE_INFINITY;
  }

  /** For a {@code mode} that has no say in it. */
  public void refuse(String mode) {
    if (!equals(NEAR)) {
      throw new BadInputException(
          mode
              + " cannot produce 'origin_rtt_ms' or 'origin_mbps'; use 'lumen run --network kernel'");
    }
  }
}
