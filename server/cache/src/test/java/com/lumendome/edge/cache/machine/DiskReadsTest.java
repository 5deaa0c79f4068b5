package com.lumendome.edge.cache.machine;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.edge.site.link.PendingPayload;
import com.lumendome.edge.site.session.TileSource.Show;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What is on disk goes to a burst without a fetch, and without a place in memory. */
class DiskReadsTest {
  private final CacheRig rig = new CacheRig(true, 1 << 30, 1e6);
  private final Show show = rig.open();

  @Test
  void aBurstsTilesAreSoldAtOnceAndReadInOneTask() {
    rig.soon(() -> show.index(7));
    rig.pass(100);
    int reads = rig.diskReads.size();
    double heldBytes = heldBytes();

    show.expect(7, 40, 3);
    List<PendingPayload> burst = List.of(sell(7, 9), sell(7, 2));
    burst.getFirst().startAll(burst);
    rig.pass(100);

    assertThat(burst.getFirst().take()).isEqualTo(CacheRig.piece(7, Pieces.piece(9, 5)));
    assertThat(burst.getLast().take()).isEqualTo(CacheRig.piece(7, Pieces.piece(2, 5)));
    assertThat(rig.diskReads).hasSize(reads + 1);
    assertThat(rig.fromOrigins()).isEmpty();
    assertThat(heldBytes()).isEqualTo(heldBytes);
  }

  @Test
  void aLoneViewerHoldsAsMuchMemoryAtTheEndOfAShowAsNearItsStart() {
    double early = 0;
    for (int segment = 0; segment < 90; segment++) {
      int next = segment;
      rig.soon(() -> show.hasBase(next, 4_000_000) ? next : null);
      rig.pass(1_000);
      early = segment < 20 ? Math.max(early, heldBytes()) : early;
    }
    assertThat(heldBytes()).isPositive().isLessThanOrEqualTo(early);
  }

  @Test
  void aDueBaseLayerWhoseReadHangsThenComesFromAnOrigin() {
    rig.soon(() -> show.hasBase(7, 4_000_000) ? 7 : null);
    rig.diskDelayMs = CacheRig.HUNG;
    PendingPayload base = (PendingPayload) Objects.requireNonNull(show.base(7));
    base.startAll(List.of(base));
    rig.pass(50);
    assertThat(base.take()).isNull();

    assertThat(rig.waitMs(() -> show.hasBase(7, 500_000) ? 7 : null)).isLessThan(100);
    assertThat(show.base(7)).isEqualTo(CacheRig.piece(7, Pieces.BASE));
  }

  @Test
  void aBusyDiskIsSoldLessAndRaisesThePriceButCausesNoFetch() {
    rig.soon(() -> show.index(7));
    rig.pass(100);
    int whenIdle = sellForASecond();
    rig.diskDelayMs = 60;
    sellForASecond();

    assertThat(sellForASecond()).isBetween(1, whenIdle / 10);
    assertThat(rig.cache.sharpBytesPerSecond(1e5)).isLessThan(1.2e5);
    assertThat(rig.fromOrigins()).isEmpty();

    rig.diskDelayMs = 1;
    rig.pass(3_000);
    assertThat(rig.cache.sharpBytesPerSecond(1e5)).isInfinite();
  }

  @Test
  void aSiteThatIsShortOfCpuDoesNotFetchWhatItsDiskHolds() {
    rig.disk.blameCpu();
    rig.pass(25);
    rig.diskDelayMs = 400;

    rig.soon(() -> show.hasBase(7, 0) ? 7 : null);

    assertThat(show.base(7)).isInstanceOf(PendingPayload.class);
    assertThat(rig.fromOrigins()).isEmpty();
  }

  @Test
  void whatIsSoldAndNeverSentGivesItsRoomBack() {
    rig.soon(() -> show.index(7));
    PendingPayload forgotten = sell(7, 0);
    forgotten.startAll(List.of(forgotten));
    assertThat(IntStream.range(0, 100_000)).anyMatch(_ -> show.tile(7, 1, 5) == null);

    rig.pass(1_100);

    assertThat(forgotten.take()).isNull();
    assertThat(show.tile(7, 1, 5)).isNotNull();
  }

  private int sellForASecond() {
    int sold = 0;
    for (int tick = 0; tick < 40; tick++, rig.pass(25)) {
      while (show.tile(7, 1, 5) instanceof PendingPayload tile) {
        tile.startAll(List.of(tile));
        sold++;
      }
    }
    return sold;
  }

  private PendingPayload sell(int segment, int tile) {
    return (PendingPayload) Objects.requireNonNull(show.tile(segment, tile, 5));
  }

  private double heldBytes() {
    return rig.meters.get("lumen.cache.memory.bytes").gauge().value();
  }
}
