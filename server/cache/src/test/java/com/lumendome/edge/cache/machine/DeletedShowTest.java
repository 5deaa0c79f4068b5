package com.lumendome.edge.cache.machine;

import static com.lumendome.edge.cache.machine.CacheRig.DENIED;
import static com.lumendome.edge.cache.machine.CacheRig.ID;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.edge.cache.machine.port.Wanted;
import com.lumendome.edge.cache.machine.show.ShowTable;
import com.lumendome.edge.site.session.TileSource.Show;
import com.lumendome.media.Digest;
import org.junit.jupiter.api.Test;

/** When a show stops existing, and when it only seems to. */
class DeletedShowTest {
  private final CacheRig rig = new CacheRig(false);

  @Test
  void aShowIsUnknownOnlyIfEveryOriginSaysSo() {
    rig.origin1.answers = _ -> DENIED;
    rig.origin2.hangsOn = wanted -> wanted.show().equals(ID);
    rig.neighbor.answers = _ -> DENIED;

    for (int ms = 0; ms < 5_000; ms += 25, rig.pass(25)) {
      assertThat(rig.cache.show(ID)).isNull();
      assertThat(rig.cache.unknown(ID)).isFalse();
    }
    rig.soon(
        () -> rig.cache.show(Digest.ZERO) == null && rig.cache.unknown(Digest.ZERO) ? 1 : null);
  }

  @Test
  void aShowThatEveryOriginDeniesGoesThoughPartIsCachedAndComesBackIfItIsPublishedAgain() {
    Show show = rig.open();
    rig.soon(() -> show.base(0));
    rig.bothOrigins(origin -> origin.answers = _ -> DENIED);
    rig.neighbor.answers =
        wanted -> wanted instanceof Wanted.Head ? DENIED : CacheRig.truth(wanted);

    show.base(50);
    rig.pass(100);

    assertThat(show.gone()).isTrue();
    assertThat(rig.cache.unknown(ID)).isTrue();
    for (int ms = 0; ms < 3 * ShowTable.UNKNOWN_MS; ms += 25, rig.pass(25)) {
      assertThat(rig.cache.show(ID)).as("neither the disk nor a neighbor brings it back").isNull();
    }
    rig.origin2.answers = CacheRig::truth;
    assertThat(rig.waitMs(() -> rig.cache.show(ID))).isLessThan(ShowTable.UNKNOWN_MS + 200);
    Show again = rig.open();
    rig.soon(() -> again.base(50));
  }

  @Test
  void anUnpublishedShowLeavesADiskThatIsMountedAfterwards() {
    rig.cache.keepOffDisk(ID::equals);
    rig.cache.forget(ID);
    rig.pass(1_000);

    rig.disk.warm(CacheRig.CATALOG);
    rig.pass(31_000);

    assertThat(rig.disk.bytes()).isZero();
  }

  @Test
  void oneLostSegmentDoesNotEndAShow() {
    Show show = rig.open();
    rig.origin1.answers = wanted -> wanted instanceof Wanted.Head ? DENIED : CacheRig.truth(wanted);
    rig.origin2.answers = rig.origin1.answers;
    rig.neighbor.answers = rig.origin1.answers;

    for (int ms = 0; ms < 3_000; ms += 25, rig.pass(25)) {
      assertThat(show.base(50)).isNull();
    }

    assertThat(show.gone()).isFalse();
    assertThat(rig.fromOrigins()).filteredOn(Wanted.ShowFiles.class::isInstance).hasSizeLessThan(6);
  }

  @Test
  void aForgottenShowLeavesMemoryAndDiskAndWhatWasOnItsWayDoesNotReturn() {
    Show show = rig.open();
    rig.soon(() -> show.tile(0, 0, 1));
    rig.pass(10);
    assertThat(rig.disk.bytes()).isPositive();
    rig.bothOrigins(origin -> origin.delayMs = 50);
    show.base(50);
    show.tile(0, 1, 1);
    rig.pass(10);

    rig.cache.forget(ID);
    rig.pass(500);

    assertThat(show.gone()).isTrue();
    assertThat(show.tile(0, 0, 1)).isNull();
    assertThat(show.base(50)).isNull();
    assertThat(rig.disk.bytes()).isZero();
    assertThat(rig.meters.get("lumen.cache.disk.bytes").gauge().value()).isZero();
  }
}
