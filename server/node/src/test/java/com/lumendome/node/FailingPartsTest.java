package com.lumendome.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FailingPartsTest {
  private final List<String> logged = new ArrayList<>();
  private long nowUs;
  private final FailingParts parts =
      new FailingParts(new SimpleMeterRegistry(), () -> nowUs, logged::add);

  @Test
  void aPeerThatMayBeStartingTooIsInTheStatusAtOnceAndInTheLogOnlyLater() {
    nowUs = 19_999_999;
    parts.isSilent("traces2", "no answer");
    parts.fails("the disk", "it is full");
    assertThat(parts.warnings()).hasSize(2);
    assertThat(logged).containsExactly("the disk fails: it is full");

    nowUs++;
    parts.isSilent("traces2", "no answer");
    assertThat(logged).endsWith("traces2 fails: no answer");
  }
}
