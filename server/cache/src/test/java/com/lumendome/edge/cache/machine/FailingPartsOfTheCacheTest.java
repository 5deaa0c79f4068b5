package com.lumendome.edge.cache.machine;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.edge.cache.machine.port.Answer.Failed;
import com.lumendome.edge.cache.machine.port.Answer.Reason;
import com.lumendome.edge.site.session.TileSource.Show;
import com.lumendome.media.Digest;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A source or a disk that fails is named, with the cause, until it works again. */
class FailingPartsOfTheCacheTest {
  private CacheRig rig = new CacheRig(false);
  private int played;

  @Test
  void anOriginThatCannotBeReachedIsNamedWithoutAnyViewer() {
    rig.origin1.dead = true;
    rig.pass(4_000);
    assertThat(rig.failing).containsOnlyKeys("the source o1").containsValue("no route");

    rig.origin1.dead = false;
    rig.pass(2_600);

    assertThat(rig.failing).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"MISSING", "REFUSED", "WRONG_BYTES", "UNREACHABLE"})
  void aStoreThatAnswersPingsButGivesNoFilesIsNamed(Reason reason) {
    rig.cache.useStores(List.of("store"), 0);
    rig.store.answers = _ -> new Failed(reason, "its own words");
    play(3);
    assertThat(rig.failing).containsOnlyKeys("the source store");
    assertThat(rig.failing.get("the source store")).contains("its own words", "of show");
    assertThat(rig.stopped).isFalse();

    rig.store.answers = CacheRig::truth;
    play(3);

    assertThat(rig.failing).isEmpty();
  }

  @Test
  void aStoreThatThrottlesGetsOneRequestASecond() {
    rig.cache.useStores(List.of("store"), 0);
    rig.store.answers = _ -> new Failed(Reason.REFUSED, "status 503");
    play(1);
    rig.store.asked.clear();

    play(5);

    assertThat(rig.store.asked).hasSizeBetween(3, 5);
  }

  @Test
  void aStoreThatRefusesOneRequestInTenIsNeitherNamedNorPassedOver() {
    rig.cache.useStores(List.of("store"), 0);
    rig.store.answers =
        wanted ->
            rig.store.asked.size() % 10 == 0
                ? new Failed(Reason.REFUSED, "status 503")
                : CacheRig.truth(wanted);

    play(10);

    assertThat(rig.failing).isEmpty();
    assertThat(rig.fromOrigins()).hasSize(rig.store.asked.size() / 10);
  }

  @Test
  void aShowThatNoOriginHasIsNobodysFailure() {
    for (int i = 0; i < 400; i++, rig.pass(25)) {
      rig.cache.show(Digest.ZERO);
      assertThat(rig.cache.lacksSource(Digest.ZERO)).isFalse();
    }

    assertThat(rig.failing).isEmpty();
  }

  @Test
  void aSiteIsStoppedOnlyWhileAViewerWaitsForWhatNoSourceGives() {
    Show show = rig.open();
    List.of(rig.origin1, rig.origin2, rig.neighbor).forEach(source -> source.dead = true);
    rig.pass(5_000);
    assertThat(rig.stopped).isFalse();

    show.base(50);
    rig.pass(1_000);
    assertThat(rig.stopped).isTrue();

    rig.origin1.dead = false;
    rig.soon(() -> show.base(50));
    rig.pass(25);
    assertThat(rig.stopped).isFalse();
  }

  @ParameterizedTest
  @EnumSource(names = {"REFUSED", "WRONG_BYTES"})
  void aFileThatIsBadAtEveryOriginStopsNoSite(Reason reason) {
    Show show = rig.open();
    rig.neighbor.dead = true;
    rig.bothOrigins(origin -> origin.answers = _ -> new Failed(reason, "it has rotted"));

    for (int i = 0; i < 100; i++, rig.pass(100)) {
      show.base(50);
      assertThat(rig.stopped).isFalse();
    }

    assertThat(rig.failing).containsKeys("the source o1", "the source o2");
  }

  @Test
  void aNeighborThatWaitsForTheSameOriginsIsNotNamedUntilItIsSilentItself() {
    Show show = rig.open();
    rig.bothOrigins(origin -> origin.dead = true);
    rig.neighbor.hangsOn = _ -> true;
    Runnable miss =
        () -> {
          for (int i = 0; i < 150; i++, rig.pass(100)) {
            show.index(50);
          }
        };
    miss.run();
    assertThat(rig.neighbor.asked).isNotEmpty();
    assertThat(rig.failing).containsKey("the source o1").doesNotContainKey("the source s2");

    rig.neighbor.dead = true;
    miss.run();

    assertThat(rig.failing).containsKey("the source s2");
  }

  @Test
  void aHungDiskIsNamed() {
    rig = new CacheRig(true);
    rig.open();
    rig.diskDelayMs = CacheRig.HUNG;

    play(4);

    assertThat(rig.failing).containsOnlyKeys("reading the disk cache", "writing the disk cache");
    assertThat(rig.failing.values()).allMatch(why -> why.contains("has not answered for"));
  }

  @Test
  void aDiskIsNotBlamedForTheTimeInWhichTheCacheHadNoCpu() {
    rig = new CacheRig(true);
    Show show = rig.open();
    rig.pass(1_000);
    rig.diskDelayMs = CacheRig.HUNG;
    rig.soon(() -> show.base(0));
    for (int i = 0; i < 4; i++) {
      rig.nowMs += 1_500;
      rig.pass(25);
    }
    assertThat(rig.failing.values()).noneMatch(why -> why.contains("has not answered for"));
    rig.pass(4_000);
    assertThat(rig.failing.values()).anyMatch(why -> why.contains("has not answered for"));
  }

  @Test
  void aDiskThatHasFinishedItsWorkIsNoLongerCalledSilent() {
    rig = new CacheRig(true);
    Show show = rig.open();
    rig.pass(1_000);
    rig.diskDelayMs = 5_000;
    rig.soon(() -> show.base(0));
    rig.pass(4_000);
    assertThat(rig.failing).containsKey("writing the disk cache");
    rig.pass(10_000);
    assertThat(rig.failing).doesNotContainKey("writing the disk cache");
  }

  @Test
  void aDiskThatTakesNoWritesIsNamedUntilItDoes() {
    rig.disk.setRoom(0);
    play(3);
    assertThat(rig.failing).containsOnlyKeys("writing the disk cache");
    assertThat(rig.failing.get("writing the disk cache")).contains("no space left");

    rig.disk.setRoom(1 << 30);
    play(3);

    assertThat(rig.failing).isEmpty();
  }

  /** Ten times as fast as a viewer. */
  private void play(int seconds) {
    Show show = rig.open();
    for (int i = 0; i < 10 * seconds; i++, rig.pass(100)) {
      int segment = played++;
      rig.soon(() -> show.base(segment));
    }
  }
}
