package com.lumendome.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.lab.scenario.Fault;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sites for 500 viewers, which have the short tick. */
class LargeSiteStoriesTest {
  @TempDir Path folder;

  @Test
  void turnsAreAnsweredWithinTheLongTickAndAFailoverKeepsEveryPromise() throws IOException {
    Simulation.Checked result =
        new Story(20)
            .admitting(500)
            .viewers(15, "A")
            .viewers(15, "B")
            .then(new Fault.Crash(Story.us(11), "A"))
            .simulation()
            .check(folder);

    assertThat(result.verdict().proven()).as(result.verdict().summary()).isTrue();
    assertThat(result.report().failover().moved()).isEqualTo(15);
    assertThat(result.report().regrantMs().p99()).isLessThan(25);
  }
}
