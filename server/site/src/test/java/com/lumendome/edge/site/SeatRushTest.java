package com.lumendome.edge.site;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.auction.Auction;
import com.lumendome.edge.site.SiteRig.Viewer;
import com.lumendome.protocol.SiteMessage.Grant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Seats that are won at one moment, as when a dead site's lease ends. */
class SeatRushTest {
  @Test
  void fourHundredViewersEnterTheAuctionOverFourClearings() {
    SiteRig rig = new SiteRig(new Auction(), 1_000);
    rig.run(3_000);
    List<Viewer> viewers = rig.join(400);

    List<Integer> seated = new ArrayList<>();
    for (int tick = 0; tick < 120; tick++) {
      rig.run(25);
      seated.add(rig.site.status().seated());
    }

    assertThat(seated).isSorted().containsSequence(0, 100, 200, 300, 400);
    assertThat(viewers).allMatch(viewer -> !viewer.got(Grant.class).isEmpty());
  }
}
