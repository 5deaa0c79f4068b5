package com.lumendome.edge.server.tick;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class UploadTurnsTest {
  private final List<String> taken = new ArrayList<>();
  private int dropped;
  private final UploadTurns turns = new UploadTurns(() -> dropped++);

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

  private void upload(String viewer) {
    turns.add(viewer, 1_000, _ -> taken.add(viewer), 0);
  }
}
