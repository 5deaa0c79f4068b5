package com.lumendome.check;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TracesTest extends GoodRecord {

  private void lose(String store) {
    change(store + ".store", "chunk SHOW ann 00000000000000aa\n", "");
  }

  @Test
  void rejectsAChunkOnOneStore() {
    lose("t2");
    assertBroken("traces", "one store only");
  }

  @Test
  void rejectsALostChunk() {
    lose("t1");
    lose("t2");
    assertBroken("traces", "no store");
  }

  @ParameterizedTest
  @ValueSource(strings = {"bob 00000000000000aa", "ann 00000000000000ab"})
  void rejectsACopyWithAnotherOwnerOrOtherBytes(String copy) {
    change("t2.store", "ann 00000000000000aa", copy);
    assertBroken("traces", "one store only");
  }

  @Test
  void rejectsTwoCopiesOnOneStore() {
    lose("t2");
    change("t1.store", "end", "chunk SHOW ann 00000000000000aa\nend");
    assertBroken("traces", "one store only");
  }

  @Test
  void rejectsACopyLostInACrash() {
    lose("t2");
    fault("1006s crash t2");
    fault("1007s restart t2");
    assertBroken("traces", "one store only");
  }

  @Test
  void excusesOneCopyForAStoreThatIsStillDown() {
    files.remove("t2.store");
    fault("1006s crash t2");
    assertHeld("traces", 1);
  }

  @Test
  void excusesOneCopyForAWipeButNotBoth() {
    lose("t2");
    fault("1006s wipe t2");
    assertHeld("traces", 1);
    lose("t1");
    assertBroken("traces", "no store");
  }

  @Test
  void doesNotExcuseAWipeLongBefore() {
    lose("t2");
    fault("990s wipe t2");
    assertBroken("traces", "one store only");
  }

  @Test
  void doesNotExcuseAWipeInAnotherGroup() {
    lose("t2");
    change("run.txt", "stores", "stores t4 t5\nstores");
    fault("1006s wipe t4");
    fault("1006s wipe t5");
    assertBroken("traces", "one store only");
  }

  @Test
  void leavesUndecidedALostChunkThatMayBeOfAGroupWithoutFaults() {
    lose("t1");
    lose("t2");
    change("run.txt", "stores", "stores t4 t5\nstores");
    fault("1006s wipe t4");
    fault("1006s wipe t5");
    assertThat(tally("traces").undecided()).isOne();
  }

  @Test
  void decidesByTheGroupThatTheRecordGivesTheViewer() {
    lose("t1");
    lose("t2");
    change("run.txt", "stores", "stores t4 t5\nstores");
    fault("1006s wipe t4");
    fault("1006s wipe t5");
    viewer("saved", "stores 5s t1\nsaved");
    assertBroken("traces", "no store");
    viewer("stores 5s t1", "stores 5s t4");
    assertHeld("traces", 1);
  }

  @Test
  void countsAStoreOnceThoughTwoGroupsListIt() {
    lose("t2");
    change("run.txt", "stores", "stores t1 t3\nstores");
    assertBroken("traces", "one store only");
  }
}
