package com.lumendome.edge.cache.machine;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.edge.cache.machine.port.Wanted;
import com.lumendome.node.fill.SourceLoad;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A viewer with an empty buffer comes to need a base layer that one with a full buffer has asked
 * for.
 */
class StaleDeadlineTest {
  private final CacheRig rig = new CacheRig(false);

  @ParameterizedTest
  @CsvSource({"5000, 1001, 2", "5000, 1000, 1", "2000, 4000, 1"})
  void itIsAskedForOnceMoreIfItStandsFarBackInALongQueue(
      long slackMs, int backlogMs, int requests) {
    rig.bothOrigins(origin -> origin.load = new SourceLoad(1e6f, 0, backlogMs));
    rig.open();
    rig.pass(2_000);
    rig.bothOrigins(origin -> origin.readMs = () -> 4_000);
    rig.open().hasBase(9, slackMs * 1_000);
    rig.pass(200);

    rig.open().hasBase(9, 0);
    rig.pass(1_000);

    assertThat(rig.fromOrigins())
        .filteredOn(new Wanted.Head(CacheRig.ID, 9)::equals)
        .hasSize(requests);
  }
}
