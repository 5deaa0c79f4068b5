package com.lumendome.edge.site;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.auction.Auction;
import com.lumendome.edge.site.SiteRig.Tick;
import com.lumendome.edge.site.SiteRig.Viewer;
import com.lumendome.protocol.SiteMessage.BasePiece;
import com.lumendome.protocol.SiteMessage.Grant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One viewer on 20 Mbps, at which a base layer takes 60 ms. */
class ShortTickTest {
  private static final int BYTES_A_MS = 2_500;

  @ParameterizedTest
  @CsvSource({"499, 25000, 100000", "500, 12500, 22500"})
  void aLargeSiteHalvesItsTickAndQueuesLessOnAViewersLink(int capacity, int tickUs, int baseUs) {
    SiteRig rig = new SiteRig(new Auction(), capacity);
    Viewer viewer = settled(rig);
    rig.ticks.clear();
    rig.run(3_000);

    List<Tick> ticks = rig.ticks;
    assertThat(ticks).hasSize(3_000_000 / tickUs).allMatch(it -> lengthUs(it) == tickUs);
    assertThat(mostGrantedUs(viewer)).isBetween(tickUs * 9 / 10, tickUs);
    assertThat(viewer.got(BasePiece.class))
        .isNotEmpty()
        .allMatch(piece -> piece.payload().length() * 1_000 / BYTES_A_MS <= baseUs);
    assertThat(rig.site.status().baseMisses()).isZero();
  }

  @Test
  void whileItIsShortOfCpuItKeepsTheTickAndSendsLongBursts() {
    SiteRig rig = new SiteRig(new Auction(), 500);
    Viewer viewer = settled(rig);
    rig.site.writesBehind(80_000);
    rig.run(700);
    assertThat(rig.site.shortOfCpu()).isTrue();
    rig.site.writesBehind(0);
    rig.run(4_000);

    assertThat(rig.ticks).allMatch(it -> lengthUs(it) <= 12_500);
    assertThat(mostGrantedUs(viewer)).isBetween(22_500, 25_000);

    rig.run(3_000);
    viewer.received.clear();
    rig.run(3_000);
    assertThat(mostGrantedUs(viewer)).isBetween(11_250, 12_500);
  }

  @ParameterizedTest
  @CsvSource({"5000, 1000, 12500", "39000, 50, 12500", "7000, 1000, 25000"})
  void itSendsLongBurstsWhileWritesQueueAndBeforeItSellsLess(int lateUs, int forMs, int burstUs) {
    SiteRig rig = new SiteRig(new Auction(), 500);
    Viewer viewer = settled(rig);
    rig.site.writesBehind(lateUs);
    rig.run(forMs);
    rig.site.writesBehind(0);
    rig.run(1_900);

    assertThat(rig.site.status().shortTicks()).isZero();
    assertThat(mostGrantedUs(viewer)).isBetween(burstUs * 9 / 10, burstUs);

    rig.run(200);
    viewer.received.clear();
    rig.run(3_000);
    assertThat(mostGrantedUs(viewer)).isBetween(11_250, 12_500);
  }

  private static Viewer settled(SiteRig rig) {
    Viewer viewer = rig.join(1).getFirst();
    viewer.bytesPerSecond = BYTES_A_MS * 1_000;
    rig.run(12_000);
    viewer.received.clear();
    return viewer;
  }

  private static long lengthUs(Tick tick) {
    return tick.untilUs() - tick.fromUs();
  }

  private static int mostGrantedUs(Viewer viewer) {
    return viewer.got(Grant.class).stream()
        .mapToInt(grant -> grant.bytes() * 1_000 / BYTES_A_MS)
        .max()
        .orElseThrow();
  }
}
