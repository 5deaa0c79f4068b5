package com.lumendome.traces.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.traces.Chunks;
import com.lumendome.traces.UploadResult;
import com.lumendome.traces.disk.MemoryStorage;
import org.junit.jupiter.api.Test;

/** A store is ready exactly while it can save an upload. */
class StoreReadinessTest {
  private final Group group = new Group();
  private int uploads;

  @Test
  void itNeedsOnePeerThatAnswers() {
    group.crash("b");
    assertReady();
    group.paused.add("c");
    assertNotReady("neither peer answers");
    group.paused.clear();
    group.cut.add("a>c");
    assertNotReady("neither peer answers");
    group.cut.clear();
    assertReady();
  }

  @Test
  void itNeedsRoomOnItsOwnDiskAndOnAPeers() {
    group.disks.get("a").setFull(true);
    assertNotReady("its disk is full");
    group.disks.get("a").setFull(false);
    group.disks.get("b").setFull(true);
    assertReady();
    group.crash("c");
    assertNotReady("neither peer can take a copy");
  }

  @Test
  void aPeerThatHasYetToCatchUpIsNoHelp() {
    group.crash("c");
    group.restartWith("b", new MemoryStorage());
    assertNotReady("neither peer can take a copy");
    group.restart("c");
    assertReady();
  }

  @Test
  void onANewDiskItNeedsBothPeersFirst() {
    group.crash("c");
    group.restartWith("a", new MemoryStorage());
    assertNotReady("until it hears from c");
    group.restart("c");
    assertReady();
  }

  private void assertReady() {
    assertThat(upload()).isEqualTo(UploadResult.SAVED);
    assertThat(group.health("a").obstacle()).isNull();
  }

  private void assertNotReady(String why) {
    assertThat(upload()).isEqualTo(UploadResult.RETRY);
    assertThat(group.health("a").obstacle()).contains(why);
  }

  private UploadResult upload() {
    group.run(2);
    return group.await(group.saveAt("a", Chunks.of("ann", uploads++)));
  }
}
