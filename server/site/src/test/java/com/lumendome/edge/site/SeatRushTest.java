package com.lumendome.edge.site;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.auction.Auction;
import com.lumendome.edge.site.SiteRig.Viewer;
import com.lumendome.protocol.SiteMessage.Grant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Seats that are won at one moment, as when a dead site's lease ends. */
class SeatRushTest {
  @ParameterizedTest
  @CsvSource({"499, 100", "1000, 50"})
  void fourHundredViewersEnterTheAuctionOverATenthOfASecond(int capacity, int aTick) {
    SiteRig rig = new SiteRig(new Auction(), capacity);
    rig.run(3_000);
    List<Viewer> viewers = rig.join(400);

    List<Integer> seated = new ArrayList<>();
    for (int tick = 0; tick < 3_000_000 / rig.site.tickUs(); tick++) {
      rig.run((int) Math.ceilDiv(rig.site.tickUs(), 1_000));
      seated.add(rig.site.status().seated());
    }

    assertThat(seated)
        .isSorted()
        .containsSequence(IntStream.iterate(0, n -> n <= 400, n -> n + aTick).boxed().toList());
    assertThat(viewers).allMatch(viewer -> !viewer.got(Grant.class).isEmpty());
  }
}
