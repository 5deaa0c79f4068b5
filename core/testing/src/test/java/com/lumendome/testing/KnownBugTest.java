package com.lumendome.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.platform.engine.discovery.DiscoverySelectors.selectMethod;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.platform.testkit.engine.EngineTestKit;
import org.junit.platform.testkit.engine.Events;

class KnownBugTest {
  /** Only the tests below run these. */
  @Tag("specimen")
  static class Marked {
    @Test
    @KnownBug(journal = "example", failsWith = "stalled")
    void stalls() {
      throw new AssertionError("the viewer stalled twice");
    }

    @Test
    @KnownBug(journal = "example", failsWith = "stalled")
    void cannotStart() {
      throw new AssertionError("the port is taken");
    }

    @Test
    @KnownBug(journal = "example", failsWith = "stalled")
    void isFixed() {}
  }

  @Test
  void passesWhileItFailsForItsReason() {
    assertThat(run("stalls").succeeded().count()).isOne();
  }

  @Test
  void failsForAnyOtherReason() {
    assertThat(run("cannotStart").failed().count()).isOne();
  }

  @Test
  void failsOnceTheBugIsGone() {
    assertThat(run("isFixed").failed().count()).isOne();
  }

  private static Events run(String method) {
    return EngineTestKit.engine("junit-jupiter")
        .selectors(selectMethod(Marked.class, method))
        .execute()
        .testEvents();
  }
}
