package com.lumendome.edge.server.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.edge.steering.SteeringStatus.Dealings;
import org.junit.jupiter.api.Test;

class SteeringReporterTest {
  private static final Dealings CALM = new Dealings("s2", 3, 10, 4, 0, 0, null, null);
  private static final Dealings FAILING = new Dealings("s2", 3, 18, 4, 5, 0, "word", "a reason");

  @Test
  void theLogSaysWhatHasChangedAndNothingElse() {
    assertThat(SteeringReporter.changes(CALM, CALM)).isEmpty();
    assertThat(SteeringReporter.changes(CALM, FAILING))
        .containsExactly(
            "steering with s2: asked 8 to go there, 5 did not arrive, 3 of its viewers are guests here",
            "steering cannot send viewers to s2: a reason");
    assertThat(SteeringReporter.changes(FAILING, new Dealings("s2", 3, 18, 4, 5, 0, null, null)))
        .containsExactly("steering with s2: nothing is in the way any more");
  }
}
