package com.lumendome.node.keys;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.node.config.Address;
import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.config.LocalCluster;
import com.lumendome.node.config.Member;
import com.lumendome.node.config.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NotedTraceGroupsTest {
  @TempDir Path folder;
  private ClusterFile cluster;

  @BeforeEach
  void create() throws IOException {
    cluster = LocalCluster.create(folder.resolve("cluster.yaml"), 2);
  }

  @Test
  void theOnlyGroupCannotBeSwappedUntilItIsForgotten() throws IOException {
    KeyMaker.issueMissing(with(1, 2, 3, 4, 5, 6));
    assertThatThrownBy(() -> KeyMaker.issueMissing(with(4, 5, 6)))
        .hasMessageContaining("lacks the trace group traces1,traces2,traces3");
    assertThat(NotedTraceGroups.forget(with(4, 5, 6), cluster.traceIds().getFirst())).isTrue();
    assertThat(NotedTraceGroups.problem(with(4, 5, 6))).isEmpty();
    assertThat(NotedTraceGroups.problem(cluster)).isPresent();
  }

  @Test
  void everyStoreMayBeReplacedInTurn() throws IOException {
    for (int first = 2; first <= 4; first++) {
      assertThat(KeyMaker.issueMissing(with(first, first + 1, first + 2))).hasSize(1);
    }
  }

  @Test
  void aKeysFolderOfAnEarlierReleaseIsGuardedToo() throws IOException {
    Path noted = folder.resolve("keys").resolve(Keys.TRACE_GROUPS);
    Files.delete(noted);
    assertThatThrownBy(() -> KeyMaker.issueMissing(with(4, 5, 6)))
        .hasMessageContaining("no trace group of the cluster file has keys");
    KeyMaker.issueMissing(with(4, 5, 6, 1, 2, 3));
    assertThat(noted).hasContent("traces1,traces2,traces3");
  }

  private ClusterFile with(int... numbers) {
    List<Member> stores =
        IntStream.of(numbers)
            .mapToObj(n -> new Member("traces" + n, Role.TRACES, Address.loopback(9_000 + n)))
            .toList();
    return new ClusterFile(
        cluster.settings(),
        cluster.origins(),
        cluster.registrarGroups(),
        IntStream.range(0, stores.size() / 3)
            .mapToObj(group -> stores.subList(3 * group, 3 * group + 3))
            .toList(),
        cluster.sites());
  }
}
