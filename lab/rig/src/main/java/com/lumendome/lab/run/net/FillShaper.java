package com.lumendome.lab.run.net;

import com.lumendome.config.Address;
import java.util.List;
import java.util.stream.Collectors;

/**
 * One edge's share of its site's {@code fill_mbps}, each way.
 *
 * @param exempt the nodes whose traffic with the edge takes another way
 * @param slowdown how much slower the nodes' clocks run than the kernel's
 */
public record FillShaper(long bitsPerS, List<Address> exempt, double slowdown) {
  private static final double QUEUE_S = 0.1;

  /** The kernel hands the shaper up to 64 KiB at once. */
  private static final long LEAST_QUEUE_BYTES = 256 << 10;

  /**
   * The script that shapes what a device sends. A connection is known by the port that was dialed,
   * since several nodes may share a host.
   */
  String script(String device, boolean towardsEdge) {
    long queueBytes = Math.max(LEAST_QUEUE_BYTES, (long) (bitsPerS * QUEUE_S / 8));
    String match = towardsEdge ? "src %s match ip sport %d" : "dst %s match ip dport %d";
    String filters =
        exempt.stream()
            .map(it -> match.formatted(it.resolve().getAddress().getHostAddress(), it.port()))
            .map(
                it ->
                    "filter add dev %s parent 1: protocol ip prio 1 u32 match ip %s 0xffff flowid 1:0\n"
                        .formatted(device, it))
            .collect(Collectors.joining());
    return """
        tc -batch - <<END
        qdisc add dev %1$s root handle 1: htb default 1 direct_qlen 100000
        class add dev %1$s parent 1: classid 1:1 htb rate %2$dbit burst %3$d cburst %3$d quantum 65536
        qdisc add dev %1$s parent 1:1 bfifo limit %4$d
        %5$sEND
        """
        .formatted(
            device,
            Math.round(bitsPerS / slowdown),
            Math.max(bitsPerS / 8_000, 8_192),
            queueBytes,
            filters);
  }
}
