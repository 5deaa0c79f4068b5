package com.lumendome.edge.site;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.auction.Auction;
import com.lumendome.config.SteeringMode;
import com.lumendome.edge.steering.Inquiries;
import com.lumendome.edge.steering.Reach;
import com.lumendome.edge.steering.SteeringConfig;
import com.lumendome.protocol.SiteMessage.BasePiece;
import java.util.Map;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;

class WarmingTest {
  private final SiteRig rig = new SiteRig(new Auction());

  @Test
  void aWarmingSiteServesItsOwnViewersAndTakesGuestsOnlyAfterwards() {
    rig.site.steer(
        new SteeringConfig(SteeringMode.PRICE, OptionalInt.empty(), new Reach(Map.of())));
    rig.site.warming(true);
    SiteRig.Viewer own = rig.join(1).getFirst();
    rig.run(4_000);
    assertThat(own.got(BasePiece.class)).isNotEmpty();
    assertThat(guestsOffered()).isZero();

    rig.site.warming(false);
    rig.run(25);

    assertThat(guestsOffered()).isPositive();
  }

  @Test
  void anEmptySiteTakesNoGuestsWhileItCouldSeatNone() {
    rig.site.steer(
        new SteeringConfig(SteeringMode.PRICE, OptionalInt.empty(), new Reach(Map.of())));
    rig.registrarUp = false;
    rig.run(4_000);
    assertThat(guestsOffered()).isZero();

    rig.registrarUp = true;
    rig.run(500);
    assertThat(guestsOffered()).isPositive();
  }

  private int guestsOffered() {
    rig.site.receive("s2", Inquiries.ask(), rig.nowUs);
    return Inquiries.guests(rig.toNeighbors.getLast());
  }
}
