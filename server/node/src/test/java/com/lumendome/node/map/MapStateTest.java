package com.lumendome.node.map;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.node.control.MemoryLog;
import com.lumendome.node.control.Outcome;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class MapStateTest {
  private final MemoryLog log = new MemoryLog();

  @Test
  void ofTwoEditsOfOneMapTheSecondIsRefused() {
    MapState.propose(log, 1, "ann's", List.of()).join().orThrow();
    assertThatThrownBy(() -> MapState.propose(log, 1, "bo's", List.of()).join().orThrow())
        .hasMessageContaining("an edit of map 0, but the cluster has map 1");
    assertThat(MapState.in(log).general().packed()).isEqualTo("ann's");
  }

  @Test
  void aSharedLinksMachinesGetAMapBeforeAnyOtherNode() throws IOException {
    MapState.propose(log, 1, "one", List.of()).join().orThrow();
    MapState.propose(log, 2, "two", List.of("a")).join().orThrow();
    MapState.propose(log, 3, "three", List.of("a")).join().orThrow();
    assertThat(MapState.confirm(log, 2).join()).isInstanceOf(Outcome.Refused.class);

    ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
    log.part(MapState.KIND).save(new DataOutputStream(snapshot));
    MemoryLog restored = new MemoryLog();
    restored
        .part(MapState.KIND)
        .load(new DataInputStream(new ByteArrayInputStream(snapshot.toByteArray())));
    assertThat(MapState.in(restored).forNode("a").version()).isEqualTo(3);
    assertThat(MapState.in(restored).forNode("registrar1").version()).isEqualTo(1);

    MapState.confirm(restored, 3).join().orThrow();
    assertThat(MapState.in(restored).forNode("registrar1").version()).isEqualTo(3);
  }
}
