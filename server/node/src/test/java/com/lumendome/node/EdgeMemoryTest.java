package com.lumendome.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.EdgeMemory;
import com.lumendome.config.Settings;
import com.lumendome.keys.LocalCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EdgeMemoryTest {
  private final ClusterFile cluster = LocalCluster.of(Settings.defaults(Path.of("club")), 2, 7100);

  @Test
  void theCacheIsWholeIfItFitsAndTheOperatorIsToldIfNot() {
    EdgeMemory enough = EdgeMemory.within(3_072, cluster, "s1");
    assertThat(enough).isEqualTo(new EdgeMemory(2_048, 384, 896, 0));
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
  void theHeapFollowsTheAudienceAndItsIndexes() {
    EdgeMemory memory = EdgeMemory.within(4_096, cluster, "s1");

    assertThat(memory.heapTargetMb(3, 4 << 20)).isEqualTo(138);
    assertThat(memory.heapTargetMb(200, 66 << 20)).isEqualTo(594);
    assertThat(memory.heapTargetMb(2_000, 0)).isEqualTo(896);
    assertThat(memory.heapTargetMb(2_000, 77 << 20)).isEqualTo(memory.heapMb()).isEqualTo(1_664);
  }

  @Test
  void aFullSizeEdgeWithAMachineOfItsOwnTouchesItsWholeHeapBeforeViewersCome() {
    Path file = Path.of("cluster.yaml");

    assertThat(NodeLauncher.commandOn(4, cluster, file, "s1"))
        .contains("-XX:InitialRAMPercentage=100", "-XX:+AlwaysPreTouch")
        .noneMatch(option -> option.startsWith("-Xms"));
    assertThat(NodeLauncher.commandOn(3, cluster, file, "s1")).contains("-Xms24m");
    assertThat(NodeLauncher.commandAmong(cluster.members(), cluster, file, "s1"))
        .contains("-Xms24m");
  }

  @Test
  void edgesOnOneMachineShareWhatTheOtherNodesLeave() {
    assertThat(EdgeMemory.shareMb(4_096, cluster, cluster.members(), "s1"))
        .isEqualTo((4_096 - 8 * 160) / 2);
  }
}
