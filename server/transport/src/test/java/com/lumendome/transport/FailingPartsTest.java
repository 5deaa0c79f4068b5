package com.lumendome.transport;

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
  void aStatusCountsTheWarningsPastTwoThousand() {
    for (int show = 0; show < 2_950; show++) {
      parts.fails("the show " + show, "status 503");
    }
    assertThat(parts.warnings()).hasSize(2_001).last().asString().startsWith("950 more parts fail");
  }

  @Test
  void aPeerThatMayBeStartingTooIsInTheStatusAtOnceAndInTheLogOnlyLater() {
    parts.isSilent("traces2", "no answer");
    assertThat(parts.warnings()).hasSize(1);
    nowUs = 19_999_999;
    parts.isSilent("traces2", "no answer");
    parts.fails("the disk", "it is full");
    assertThat(parts.warnings()).hasSize(2);
    assertThat(logged).containsExactly("the disk fails: it is full");

    nowUs++;
    parts.isSilent("traces2", "no answer");
    assertThat(logged).endsWith("traces2 fails: no answer");
  }

  @Test
  void shortSilencesAreLoggedOnlyAfterTheFirstTwoMinutes() {
    for (nowUs = 0; nowUs < 120_000_000; nowUs += 1_000_000) {
      if (nowUs % 20_000_000 == 0) {
        parts.works("origin2");
        parts.works("the registrars");
      }
      parts.isSilent("origin2", "no answer");
      parts.isSilentAndStopsNode("the registrars", "no answer");
      assertThat(parts.warnings()).containsExactly("origin2 fails: no answer");
      assertThat(parts.problem()).hasValue("the registrars fails: no answer");
    }
    assertThat(logged).isEmpty();

    parts.isSilent("origin1", "no answer");
    assertThat(logged).containsExactly("origin1 fails: no answer");
  }
}
