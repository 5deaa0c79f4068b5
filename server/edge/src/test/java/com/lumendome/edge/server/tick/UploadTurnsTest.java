package com.lumendome.edge.server.tick;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class UploadTurnsTest {
  private final List<String> taken = new ArrayList<>();
  private int dropped;
  private final UploadTurns turns = new UploadTurns(51, () -> dropped++);

  @Test
  void aRushIsSpreadOverTicksAndHoldsUpALatecomerForOneTurnEach() {
    turns.tick(0);
    for (int viewer = 0; viewer < 50; viewer++) {
      for (int upload = 0; upload < 12; upload++) {
        upload("v" + viewer);
      }
    }
    upload("ann");
    assertThat(taken).hasSize(UploadTurns.A_TICK);
    assertThat(dropped).isEqualTo(46 * (12 - UploadTurns.MAX_WAITING));

    turns.tick(0);
    assertThat(taken).hasSize(2 * UploadTurns.A_TICK).contains("ann");
  }

  @Test
  void largeUploadsCountForMore() {
    turns.tick(0);
    for (int viewer = 0; viewer < 50; viewer++) {
      turns.add(viewer, 4_000, _ -> taken.add("large"), 0);
    }
    assertThat(taken).hasSize(UploadTurns.A_TICK / 4);
  }

  /** Each viewer sends a chunk every 5 s, which is 200 ticks. */
  @Test
  void aLargeEdgeKeepsUpWithItsViewers() {
    UploadTurns large = new UploadTurns(16_000, () -> dropped++);
    for (int tick = 0; tick < 2_000; tick++) {
      large.tick(0);
      for (int viewer = tick % 200; viewer < 19_200; viewer += 200) {
        large.add(viewer, 815, _ -> taken.add("chunk"), 0);
      }
    }
    assertThat(taken).hasSize(10 * 19_200);
  }

  @Test
  void theBacklogCountsWhatWaitsForViewersThatAreStillHere() {
    List.of("ann", "ann", "bob").forEach(this::upload);
    assertThat(turns.size()).isEqualTo(3);
    turns.forget("ann");
    assertThat(turns.size()).isOne();
    turns.tick(0);
    assertThat(turns.size()).isZero();
  }

  private void upload(String viewer) {
    turns.add(viewer, 1_000, _ -> taken.add(viewer), 0);
  }
}
