package com.lumendome.lab.run.net;

import com.lumendome.config.SiteMachines;
import com.lumendome.lab.run.os.Tool;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * A veth for each site, shaped by {@code tbf}. The machines of one site pass through one more
 * shaper, on an {@code ifb} device at the hub. Viewers' own links are left to the crowds.
 *
 * @param linkBitsPerS of each site
 * @param queueUs how long a packet may wait for that link
 * @param slowdown how much slower the nodes' clocks run than the kernel's
 */
public record NearLinks(
    Map<String, Long> linkBitsPerS,
    ToLongFunction<String> queueUs,
    double slowdown,
    Function<String, SiteMachines> machinesWith)
    implements ViewerLinks {
  /** The first machine of the edge's site, which makes the link and counts its bytes. */
  String ownerOfLink(String edge) {
    return machinesWith.apply(edge).ids().getFirst();
  }

  private boolean isShared(SiteEnd end) {
    return machinesWith.apply(end.site()).count() > 1;
  }

  /** A site's machines have consecutive numbers. */
  private String sharedDevice(SiteEnd end) {
    return "l" + (end.number() - machinesWith.apply(end.site()).ids().indexOf(end.site()));
  }

  long bitsPerS(String site) {
    return Objects.requireNonNull(linkBitsPerS.get(site), site);
  }

  @Override
  public String hubCommands(SiteEnd end) {
    boolean makesShared = isShared(end) && ownerOfLink(end.site()).equals(end.site());
    return "link add v%d up type veth peer viewers netns %d\n".formatted(end.number(), end.pid())
        + (makesShared ? "link add %s up type ifb\n".formatted(sharedDevice(end)) : "");
  }

  @Override
  public void configure(SiteEnd end) {
    Tool.run(end.launcher(), shaper(end, "viewers") + KernelNetwork.TUNE_TCP);
    if (isShared(end)) {
      String redirect =
          """
          tc qdisc add dev v%1$d ingress
          tc filter add dev v%1$d parent ffff: u32 match u32 0 0 action mirred egress redirect dev %2$s
          """
              .formatted(end.number(), sharedDevice(end));
      boolean owns = ownerOfLink(end.site()).equals(end.site());
      Tool.run(List.of(), redirect + (owns ? shaper(end, sharedDevice(end)) : ""));
    }
  }

  private String shaper(SiteEnd end, String device) {
    long bitsPerS = bitsPerS(end.site());
    // A millisecond of burst covers late timers, and must hold a few packets on the slowest link.
    long burstBytes = Math.max(bitsPerS / 8_000, 8_192);
    return "tc qdisc add dev %s root tbf rate %dbit burst %d latency %dus\n"
        .formatted(
            device,
            Math.round(bitsPerS / slowdown),
            burstBytes,
            Math.round(queueUs.applyAsLong(end.site()) * slowdown));
  }

  @Override
  public RunNetwork.Counters counters(SiteEnd end) {
    if (!ownerOfLink(end.site()).equals(end.site())) {
      return new RunNetwork.Counters(0, 0, 0);
    }
    return isShared(end)
        ? shaperCounters(List.of(), sharedDevice(end))
        : shaperCounters(end.launcher());
  }

  static RunNetwork.Counters shaperCounters(List<String> siteLauncher) {
    return shaperCounters(siteLauncher, "viewers");
  }

  private static RunNetwork.Counters shaperCounters(List<String> launcher, String device) {
    String json = Tool.run(launcher, "tc -statistics -json qdisc show dev " + device);
    JsonNode tbf = JsonMapper.shared().readTree(json).path(0);
    return new RunNetwork.Counters(
        tbf.path("bytes").asLong(), tbf.path("packets").asLong(), tbf.path("drops").asLong());
  }
}
