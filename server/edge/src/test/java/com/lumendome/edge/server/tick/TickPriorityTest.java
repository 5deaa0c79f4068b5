package com.lumendome.edge.server.tick;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TickPriorityTest {
  @Test
  void onFewCoresViewersGoFirstOnlyWhileNoSharpTilesAreSold() {
    assertThat(niceValues(1, false, true, true, false, false, true)).containsExactly(-5, 0, -5);
  }

  @Test
  void onAmpleCoresTheyAlwaysGoFirst() {
    assertThat(niceValues(4, false, true, false)).containsExactly(-5);
  }

  private static List<Integer> niceValues(int cores, Boolean... cpuOnlyForBase) {
    List<Integer> values = new ArrayList<>();
    Stream.of(cpuOnlyForBase).forEach(new TickPriority(cores, values::add)::follow);
    return values;
  }
}
