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

  @Test
  void theCacheGoesBeforeTheWritersOnlyWhileFetchesWaitForCpu() {
    assertThat(cacheNiceValues(4, false, true, true, false, false)).containsExactly(-10, 0);
  }

  @Test
  void onFewCoresTheCacheNeverGoesBeforeTheSite() {
    assertThat(cacheNiceValues(3, false, true)).isEmpty();
  }

  private static List<Integer> cacheNiceValues(int cores, Boolean... fetchesWaitForCpu) {
    List<Integer> values = new ArrayList<>();
    TickPriority priority = new TickPriority(cores, _ -> {}, values::add);
    Stream.of(fetchesWaitForCpu).forEach(wait -> priority.follow(false, wait));
    return values;
  }

  private static List<Integer> niceValues(int cores, Boolean... cpuOnlyForBase) {
    List<Integer> values = new ArrayList<>();
    TickPriority priority = new TickPriority(cores, values::add, _ -> {});
    Stream.of(cpuOnlyForBase).forEach(onlyBase -> priority.follow(onlyBase, false));
    return values;
  }
}
