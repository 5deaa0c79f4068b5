package com.lumendome.edge.site;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.auction.Auction;
import com.lumendome.edge.site.link.MachineShare;
import com.lumendome.protocol.Hello.Need;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Links whose tick holds about one segment head, as in a small test cluster. */
class NarrowLinkTest {
  /** A longer show has a longer proof in each head. */
  @ParameterizedTest
  @CsvSource({"0.01, 60", "0.01, 600", "0.05, 60", "0.05, 600"})
  void aSiteServesAllWhomItAdmitsOnAnyLinkThatItAccepts(double byteScale, int segments) {
    for (double rate = MachineShare.LEAST_RATE; rate < 100_000; rate *= 1.13) {
      SiteRig rig = new SiteRig(new Auction());
      rig.other = ScaledShow.of(byteScale, segments);
      rig.wanted = rig.other.id();
      rig.site.share(new MachineShare(rate, 1, 1));
      while (!rig.join("v" + rig.site.viewers(), Need.LAST_RESORT).closed) {
        rig.run(500);
      }
      rig.run(20_000);

      assertThat(rig.site.viewers()).isPositive();
      assertThat(rig.site.status().baseMisses()).as("at %.0f bytes a second", rate).isZero();
    }
  }
}
