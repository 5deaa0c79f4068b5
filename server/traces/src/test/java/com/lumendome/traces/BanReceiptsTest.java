package com.lumendome.traces;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.traces.wire.Entry.Tombstone;
import com.lumendome.traces.wire.NamelessBan;
import java.util.Set;
import org.junit.jupiter.api.Test;

class BanReceiptsTest {
  private static final NamelessBan ANN = NamelessBan.of(new Tombstone(Chunks.SHOW, "ann"));
  private static final NamelessBan BOB = NamelessBan.of(new Tombstone(Chunks.SHOW, "bob"));

  private final BanReceipts ours = new BanReceipts(1);
  private final String ofAnn = ours.issue(ANN).orElseThrow();
  private final String foreign = new BanReceipts(2).issue(BOB).orElseThrow();

  @Test
  void aGroupRedeemsOnlyWhatItHasIssued() {
    assertThat(ours.redeem(ofAnn)).hasValue(ANN);
    assertThat(ours.redeem(foreign)).isEmpty();
    assertThat(ours.redeem(ofAnn.replace(ANN.key(), BOB.key()))).isEmpty();
    assertThat(ours.redeem(BOB.key())).isEmpty();
    assertThat(new BanReceipts(0).issue(ANN)).isEmpty();
  }

  @Test
  void aListMissesOnlyTheReceiptsOfItsOwnGroup() {
    Set<String> kept = Set.of(ofAnn, foreign, ANN.key());
    assertThat(BanReceipts.missingFrom(ours.tag(-7), Set.of(), kept)).containsExactly(ofAnn);
    assertThat(BanReceipts.missingFrom(ours.tag(-7), Set.of(ofAnn), kept)).isEmpty();
    assertThat(BanReceipts.missingFrom(Long.toHexString(-7), Set.of(), kept)).isEmpty();
  }
}
