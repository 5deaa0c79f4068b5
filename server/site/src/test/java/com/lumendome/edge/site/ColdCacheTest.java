package com.lumendome.edge.site;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.auction.Auction;
import com.lumendome.edge.site.link.LinkBudget;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** A site asks no more of its cache than that can take in and keep. */
class ColdCacheTest {
  private final SiteRig rig = new SiteRig(new Auction(), 200);

  @Test
  void aTickOrdersOnlyAFewViewersBaseLayersForReadingAhead() {
    AtomicInteger orders = new AtomicInteger();
    rig.fetched =
        (_, slackUs) -> {
          boolean due = slackUs < 5_000_000;
          orders.addAndGet(due || slackUs == Long.MAX_VALUE ? 0 : 1);
          return due;
        };
    rig.join(200);
    rig.run(6_000);

    int most = 0;
    for (int tick = 0; tick < 40; tick++) {
      orders.set(0);
      rig.run((int) (LinkBudget.TICK_US / 1_000));
      most = Math.max(most, orders.get());
    }

    assertThat(most).isEqualTo(64);
  }

  @Test
  void fetchesThatWaitForItsCpuMakeItSellLess() {
    rig.join(20);
    rig.run(2_000);
    rig.site.writesBehind(0);
    rig.run(1_000);
    assertThat(rig.site.shortOfCpu()).isFalse();

    rig.fetchesLateUs = 100_000;
    rig.site.writesBehind(0);
    rig.run(1_000);

    assertThat(rig.site.shortOfCpu()).isTrue();
  }

  @Test
  void howeverLateItsFetchesItStillSellsSharpTiles() {
    rig.join(20);
    rig.run(2_000);

    rig.fetchesLateUs = 150_000;
    for (int step = 0; step < 50; step++) {
      rig.site.writesBehind(0);
      rig.run(100);
      assertThat(rig.site.hasCpuOnlyForBase()).isFalse();
    }

    assertThat(rig.site.shortOfCpu()).isTrue();
  }
}
