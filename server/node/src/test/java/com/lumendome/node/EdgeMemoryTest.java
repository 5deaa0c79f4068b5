package com.lumendome.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.EdgeMemory;
import com.lumendome.config.Settings;
import com.lumendome.keys.LocalCluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EdgeMemoryTest {
  private final ClusterFile cluster = LocalCluster.of(Settings.defaults(Path.of("club")), 2, 7100);

  @Test
  void theCacheIsWholeIfItFitsAndTheOperatorIsToldIfNot() {
    EdgeMemory enough = EdgeMemory.within(3_072, cluster, "s1");
    assertThat(enough).isEqualTo(new EdgeMemory(2_048, 384, 896));
    assertThat(enough.shortfall(cluster, "s1")).isEmpty();
    assertThat(EdgeMemory.within(3_071, cluster, "s1").shortfall(cluster, "s1"))
        .get()
        .asString()
        .contains("cache_memory_mb is 2048", "2047 MB");
  }

  @ParameterizedTest
  @ValueSource(ints = {512, 1_024, 1_400, 2_048})
  void heapAndTilesLeaveAQuarterOfASmallMachineFree(int machineMb) {
    EdgeMemory memory = EdgeMemory.within(machineMb, cluster, "s1");
    assertThat(memory.heapMb() + memory.cacheMb() - memory.indexMb())
        .isBetween(machineMb / 2, machineMb * 3 / 4);
  }

  @Test
  void theHeapHasRoomForTheControlStateAsFarAsTheMachineHas() {
    EdgeMemory small = new EdgeMemory(128, 32, 544);
    assertThat(small.ceilingMb(4_096, 100)).isEqualTo(1_280);
    assertThat(small.ceilingMb(1_600, 100)).isEqualTo(992);
    assertThat(small.ceilingMb(1_024, 100)).isEqualTo(544);
  }

  @Test
  void theUsualHeapFollowsTheAudienceAndLeavesRoomToGrow() {
    EdgeMemory memory = EdgeMemory.within(4_096, cluster, "s1");
    assertThat(memory.youngMb(3)).isEqualTo(32);
    assertThat(memory.youngMb(2_000)).isEqualTo(125);
    assertThat(memory.usualHeapMb(2_000) - memory.indexMb()).isEqualTo(346);
    assertThat(memory.heapMb()).isEqualTo(1_664);

    EdgeMemory tight = EdgeMemory.within(512, cluster, "s1");
    assertThat(tight.usualHeapMb(2_000)).isEqualTo(tight.heapMb());
    assertThat(tight.youngMb(2_000)).isEqualTo(tight.heapMb() / 4);
  }

  @Test
  void aFullSizeEdgeWithAMachineOfItsOwnTouchesItsUsualHeapBeforeViewersCome() {
    Path file = Path.of("cluster.yaml");
    List<String> alone = NodeLauncher.commandOn(4, cluster, file, "s1");
    assertThat(alone).contains("-XX:+AlwaysPreTouch").noneMatch(it -> it.startsWith("-Xms"));
    assertThat(firstHeapMb(alone)).isEqualTo(730);

    for (List<String> growing :
        List.of(
            NodeLauncher.commandOn(3, cluster, file, "s1"),
            NodeLauncher.commandAmong(cluster.members(), cluster, file, "s1"))) {
      assertThat(growing).doesNotContain("-XX:+AlwaysPreTouch");
      assertThat(firstHeapMb(growing)).isEqualTo(346);
    }
  }

  private static long firstHeapMb(List<String> command) {
    String option = "-XX:InitialRAMPercentage=";
    String given = command.stream().filter(it -> it.startsWith(option)).findAny().orElseThrow();
    return Math.round(
        Double.parseDouble(given.substring(option.length())) / 100 * EdgeMemory.machineMb());
  }

  @Test
  void edgesOnOneMachineShareWhatTheOtherNodesLeave() {
    assertThat(EdgeMemory.shareMb(4_096, cluster, cluster.members(), "s1"))
        .isEqualTo((4_096 - 8 * 160) / 2);
  }
}
