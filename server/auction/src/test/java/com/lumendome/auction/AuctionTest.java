package com.lumendome.auction;

import static com.lumendome.auction.FakeSite.view;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.lumendome.auction.FakeSite.Viewer;
import com.lumendome.media.Grid;
import com.lumendome.testing.KnownBug;
import java.util.Random;
import org.junit.jupiter.api.Test;

class AuctionTest {
  private static final int CROWD = 40;
  private static final double SHARE = 400_000;
  private static final double BASE = Grid.sphereBytes(Grid.BASE_LEVEL);

  private final FakeSite site = new FakeSite(CROWD * SHARE);

  @Test
  void aLotThatLacksItsTilesIsLeftAloneUntilTheyCome() {
    FakeSite cold = new FakeSite(1e9);
    FakeSite.Viewer viewer = cold.join("a", _ -> FakeSite.view(0, 12, 1));
    viewer.lacksTiles = true;
    cold.run(25);
    int misses = viewer.misses;

    cold.run(150);
    assertThat(viewer.misses).isPositive().isEqualTo(misses);

    viewer.lacksTiles = false;
    viewer.sleepers.forEach(Runnable::run);
    cold.run(25);
    assertThat(viewer.bytes).isPositive();
  }

  @Test
  void aColdSiteOrdersNoFasterThanItsLinkCouldSend() {
    fill();
    site.run(4_000);
    site.viewers.forEach(viewer -> viewer.lacksTiles = true);
    site.viewers.forEach(viewer -> viewer.sharesByBid = _ -> view(48, 12, 1));

    site.run(50);

    assertThat(site.viewers).filteredOn(viewer -> viewer.misses > 0).hasSizeBetween(1, CROWD / 2);
  }

  @Test
  void aFullSiteSellsItsWholeLinkAndAlmostAllOfItOnTime() {
    fill();
    site.run(10_000);
    long sold = site.viewers.stream().mapToLong(viewer -> viewer.bytes).sum();
    long late = site.viewers.stream().mapToLong(viewer -> viewer.lateBytes).sum();
    assertThat((double) sold).isCloseTo(10 * CROWD * SHARE, withinPercentage(3));
    assertThat(late).isLessThan(sold / 20);
    assertThat(site.auction.price()).isPositive();
  }

  @Test
  void anEmptySiteGivesTheTopLevelForNothing() {
    Viewer alone = site.join("ann", _ -> view(24, 12, 1));
    Viewer modest = site.join("bob", _ -> view(24, 12, 1));
    modest.maxLevel = 2;
    site.run(3_000);
    assertThat(alone.level(2, 30)).isEqualTo(5);
    assertThat(alone.level(2, 36)).isZero();
    assertThat(modest.level(2, 30)).isEqualTo(2);
    assertThat(site.auction.price()).isZero();
  }

  @Test
  void aLargerShareOfTheViewGetsASharperTile() {
    fill();
    float[] shares = view(24, 12, 0.12f);
    shares[30] = 0.8f;
    Viewer viewer = site.join("ann", _ -> shares);
    site.run(5_000);
    assertThat(viewer.level(3, 30)).isGreaterThanOrEqualTo(viewer.level(3, 31) + 3);
  }

  @Test
  void aTurnIsServedDuringItsOwnSegment() {
    fill();
    Viewer viewer = site.join("ann", _ -> view(24, 12, 1));
    site.run(4_250);
    assertThat(viewer.level(3, 40)).isZero();
    viewer.sharesByBid = _ -> view(36, 12, 1);
    site.run(50);
    assertThat(viewer.level(3, 40)).isGreaterThanOrEqualTo(2);
  }

  @Test
  void aTurningHeadIsSoldItsNextSegmentAfterStillOnes() {
    Viewer turning = site.join("ann", _ -> view(24, 12, 1));
    Viewer still = site.join("bob", _ -> view(24, 12, 1));
    turning.degPerBid = 30;
    fill();
    site.run(4_500);
    assertThat(still.level(4, 30)).isPositive();
    assertThat(turning.level(4, 30)).isZero();
    site.run(500);
    assertThat(turning.level(4, 30)).isPositive();
  }

  @Test
  void aSlowLinkIsSoldNoMoreThanItCarries() {
    Viewer slow = site.join("ann", _ -> view(24, 12, 1));
    slow.linkBytesPerSecond = BASE + 300_000;
    site.run(10_000);
    assertThat(slow.bytes).isBetween(1_000_000L, 3_000_000L);
  }

  @Test
  @KnownBug(journal = "first-second-is-poor", failsWith = "level on the fast link")
  void aLinkThatProvesFastBetweenABidAndItsSaleIsSoldTheTopLevel() {
    Viewer viewer = site.join("ann", _ -> view(24, 12, 1));
    viewer.linkBytesPerSecond = BASE + 200_000;
    site.run(3_275);
    assertThat(viewer.level(3, 30)).isZero();
    viewer.linkBytesPerSecond = 1e8;
    site.run(725);
    assertThat(viewer.level(3, 30)).as("level on the fast link").isEqualTo(Grid.TOP_LEVEL);
  }

  @Test
  void aViewerThatFillsItsOwnLinkIsStillServedAfterATurn() {
    Viewer viewer = site.join("ann", _ -> view(24, 12, 1));
    viewer.linkBytesPerSecond = 1_000_000;
    site.run(3_750);
    assertThat(viewer.level(3, 30)).isEqualTo(4);
    viewer.sharesByBid = _ -> view(36, 12, 1);
    site.run(50);
    assertThat(viewer.level(3, 40)).isGreaterThanOrEqualTo(2);
  }

  @Test
  void afterATurnTheSegmentOnScreenLeavesTheNextItsShareOfASlowLink() {
    Viewer viewer = site.join("ann", _ -> view(24, 12, 1));
    viewer.linkBytesPerSecond = BASE + 600_000;
    site.run(4_250);
    viewer.bytes = 0;
    viewer.sharesByBid = _ -> view(36, 12, 1);
    site.run(750);
    assertThat(viewer.level(3, 40)).isGreaterThanOrEqualTo(2);
    assertThat(viewer.level(4, 40)).isGreaterThanOrEqualTo(2);
    assertThat(viewer.bytes).isLessThan((long) (0.8 * 600_000));
  }

  @Test
  void whatOnlyTheViewersLinkLimitsIsSoldJustInTime() {
    Viewer viewer = site.join("ann", _ -> view(24, 12, 1));
    viewer.linkBytesPerSecond = 1_000_000;
    site.run(2_800);
    assertThat(viewer.level(3, 30)).isZero();
    site.run(450);
    assertThat(viewer.level(3, 30)).isEqualTo(4);
  }

  @Test
  void slowLinksPutNobodyInDebt() {
    fill();
    for (int i = 0; i < 3 * CROWD; i++) {
      site.join("slow" + i, _ -> view(24, 12, 1)).linkBytesPerSecond = BASE + 80_000;
    }
    site.run(10_000);
    double price = site.auction.price();
    site.run(30_000);
    assertThat(price).isPositive();
    assertThat(site.auction.price()).isGreaterThan(price / 2);
  }

  @Test
  void whatAnEmptySiteSoldCheaplyIsNotOwedWhenItIsFull() {
    float[] shares = unevenView(new Random(2));
    Viewer early = site.join("ann", bid -> bid < 20 ? view(bid % 6 * 12, 12, 1) : shares);
    for (int i = 0; i < 9; i++) {
      site.join("idle" + i, _ -> view(24, 12, 1)).maxLevel = 1;
    }
    site.run(5_000);
    fill();
    Viewer late = site.join("bob", _ -> shares);
    site.run(3_000);
    early.bytes = 0;
    late.bytes = 0;
    site.run(4_000);
    assertThat((double) early.bytes).isCloseTo((double) late.bytes, withinPercentage(15));
  }

  @Test
  void aFakerOnAHardPictureIsHeldToAFairShare() {
    fill();
    Viewer faker = site.join("eve", bid -> view(bid % 6 * 12, 12, 1));
    faker.index = FakeSite.picture(4);
    site.run(20_000);
    faker.bytes = 0;
    site.run(40_000);
    assertThat(faker.bytes / 40.0).isLessThan(1.15 * SHARE);
  }

  @Test
  void inflatedSharesBuyNothingMore() {
    fill();
    Viewer honest = site.join("ann", _ -> view(24, 12, 1));
    Viewer liar = site.join("eve", _ -> view(24, 12, 12));
    site.run(20_000);
    assertThat((double) liar.bytes).isCloseTo((double) honest.bytes, withinPercentage(15));
  }

  @Test
  void creditHoldsAFakerToAFairShareEvenIfItReconnects() {
    fill();
    long bytes = 0;
    for (int connection = 0; connection < 30; connection++) {
      Viewer faker = site.join("eve", bid -> view(bid % 6 * 12, 12, 1));
      site.run(2_000);
      site.leave(faker);
      bytes += connection < 10 ? 0 : faker.bytes;
    }
    assertThat(bytes / 40.0).isLessThan(1.15 * SHARE);
  }

  @Test
  void viewersThatLeaveTakeTheirDemandWithThem() {
    fill();
    site.run(3_000);
    while (site.viewers.size() > 1) {
      site.leave(site.viewers.getLast());
    }
    site.run(3_000);
    assertThat(site.auction.price()).isZero();
  }

  /** Viewers with uneven shares, so that they do not all buy the same step at once. */
  private void fill() {
    Random random = new Random(1);
    for (int i = 0; i < CROWD; i++) {
      float[] shares = unevenView(random);
      site.join("v" + i, _ -> shares);
    }
  }

  private static float[] unevenView(Random random) {
    float[] shares = new float[Grid.TILES];
    for (int tile = 24; tile < 36; tile++) {
      shares[tile] = random.nextFloat(0.03f, 0.13f);
    }
    return shares;
  }
}
