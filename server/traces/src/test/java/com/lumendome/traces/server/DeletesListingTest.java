package com.lumendome.traces.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.traces.BanReceipts;
import com.lumendome.traces.Chunks;
import com.lumendome.traces.wire.DeleteIntent;
import com.lumendome.traces.wire.Entry.Tombstone;
import com.lumendome.traces.wire.NamelessBan;
import com.lumendome.traces.wire.ShowDelete;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeletesListingTest {
  private static final BanReceipts RECEIPTS = new BanReceipts(7);
  private static final Tombstone ANN = new Tombstone(Tombstone.EVERY_SHOW, "ann");
  private static final Tombstone BOB = NamelessBan.of(new Tombstone(Chunks.SHOW, "bob")).note();
  private static final ShowDelete SHOW = new ShowDelete(Chunks.SHOW, 1);
  private static final Tombstone INTENT = new DeleteIntent(SHOW, Instant.EPOCH).tombstone();

  private final DeletesListing first = anew(RECEIPTS, List.of(ANN, INTENT));

  @Test
  void aNewDeleteHashesNoOldNameAgain() {
    List<Tombstone> more = List.of(ANN, INTENT, BOB, SHOW.tombstone());

    DeletesListing next = first.next("", RECEIPTS, more);

    assertThat(next.keys()).hasSize(6).isEqualTo(anew(RECEIPTS, more).keys());
    assertThat(first.keys())
        .hasSize(2)
        .allSatisfy(key -> assertThat(next.keys().floor(key)).isSameAs(key));
  }

  @Test
  void nothingStaysOfAnotherLineageOrOfADeleteThatAFailedWriteHasLost() {
    BanReceipts other = new BanReceipts(8);
    assertThat(first.next("", other, List.of(ANN, INTENT)))
        .isEqualTo(anew(other, List.of(ANN, INTENT)));
    assertThat(first.next("", RECEIPTS, List.of(BOB))).isEqualTo(anew(RECEIPTS, List.of(BOB)));
  }

  private static DeletesListing anew(BanReceipts receipts, List<Tombstone> all) {
    return DeletesListing.NONE.next("", receipts, all);
  }
}
