package com.lumendome.lab.run.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.lumendome.config.Address;
import com.lumendome.lab.run.os.Tool;
import java.util.List;
import org.junit.jupiter.api.Test;

class FillShaperTest {
  @Test
  void shapesAtTheKernelsPaceAllButWhatGoesToAnExemptNode() {
    assumeTrue(OwnNamespace.obstacle().isEmpty(), "Skipped: no network namespaces");
    FillShaper shaper = new FillShaper(8_000_000, List.of(Address.loopback(7_001)), 4);

    String shown =
        Tool.run(
            List.of("unshare", "--net", "--user", "--map-root-user"),
            "ip link set lo up\n"
                + "nft 'add table ip t; add chain ip t c { type filter hook input priority 0; policy drop; }'\n"
                + shaper.script("lo", /* towardsEdge= */ false)
                + "bash -c 'for port in 7001 7001 7001 7002 7003; do echo >/dev/udp/127.0.0.1/$port; done'\n"
                + "tc -statistics class show dev lo");

    assertThat(shown).contains("rate 2Mbit", " 2 pkt ");
  }
}
