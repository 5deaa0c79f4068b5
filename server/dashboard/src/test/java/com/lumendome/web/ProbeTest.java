package com.lumendome.web;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ProbeTest {
  private static final Reading UP = new Reading(Health.UP, null, null, null, 0);

  private final Probe probe = new Probe();

  @Test
  void aNodeIsSilentAfterThreePollsWithNoAnswerHoweverLongTheyTook() {
    assertThat(probe.poll()).isEqualTo(Reading.PENDING);
    probe.answered(UP);
    assertThat(probe.poll()).isEqualTo(UP);
    probe.failed("request timed out", false);
    assertThat(probe.poll()).isEqualTo(UP.aged(500));
    assertThat(probe.poll()).isEqualTo(UP.aged(1_000));
    assertThat(probe.poll()).isEqualTo(Reading.silent("request timed out"));
    probe.answered(UP);
    assertThat(probe.poll()).isEqualTo(UP);
  }

  @Test
  void aNodeThatRefusesTheConnectionIsSilentAtOnce() {
    probe.answered(UP);
    probe.failed("cannot connect", true);
    assertThat(probe.poll()).isEqualTo(Reading.gone("cannot connect"));
  }

  @Test
  void aNodeThatRefusesTheCredentialStaysUpForFiveSecondsAndIsNeverSilent() {
    probe.answered(UP);
    for (int poll = 0; poll < 10; poll++) {
      probe.refused("wrong credential");
      assertThat(probe.poll()).isEqualTo(UP);
    }
    probe.refused("wrong credential");
    assertThat(probe.poll().health()).isEqualTo(Health.LOCKED);
  }

  @Test
  void aDistantEdgeThatIsAskedInTurnIsLateAsSoonAsItMissesOneQuestion() {
    Probe distant = new Probe();
    distant.poll();
    distant.answered(new Reading(Health.UP, null, null, null, 0));
    assertThat(distant.rest().health()).isEqualTo(Health.UP);
    assertThat(distant.isLate()).isFalse();
    distant.poll();
    assertThat(distant.isLate()).isTrue();
  }
}
