package com.lumendome.edge.server.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.transport.FailingParts;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import org.junit.jupiter.api.Test;

class CacheHealthTest {
  private final FailingParts parts = new FailingParts(new SimpleMeterRegistry());
  private final CacheHealth health = new CacheHealth(parts);

  @Test
  void aSiteWithoutSourcesIsUnreadyOnlyWhileAnotherDoesBetterForLong() {
    starve(10, false);
    assertThat(parts.problem()).isEmpty();
    assertThat(parts.warnings()).hasSize(1);
    assertThat(health.lacksPart()).isTrue();

    starve(SiteHealth.LASTING_LOOKS - 1, true);
    assertThat(parts.problem()).isEmpty();
    starve(1, true);
    assertThat(parts.problem()).isPresent();
    starve(1, false);
    assertThat(parts.problem()).isEmpty();

    health.works("the supply");
    assertThat(health.lacksPart()).isFalse();
  }

  private void starve(int looks, boolean othersMayDoBetter) {
    for (int look = 0; look < looks; look++) {
      health.look(othersMayDoBetter);
      health.failsAndStopsSite("the supply", "no source answers");
    }
  }
}
