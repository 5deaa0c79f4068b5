package com.lumendome.state.map;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.config.MapEdition;
import com.lumendome.control.Outcome;
import com.lumendome.state.MemoryLog;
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
        .hasMessageContaining("which has map 1 by now");
    assertThat(MapState.in(log).general().packed()).isEqualTo("ann's");
  }

  @Test
  void theLogLacksOnlyMapsThatItCannotHaveHad() {
    MapState.Editions editions = new MapState.Editions(map(10, 2), map(20, 5), List.of("a"));

    assertThat(List.of(MapEdition.NONE, map(9, 1), map(10, 2), map(11, 3), map(19, 4), map(20, 5)))
        .noneMatch(editions::lack);
    assertThat(
            List.of(
                map(21, 6),
                map(21, 1),
                map(19, 5),
                map(9, 2),
                map(11, 2),
                new MapEdition("club", 20, 5, "other")))
        .allMatch(editions::lack);
  }

  private static MapEdition map(long index, int version) {
    return new MapEdition("club", index, version, "");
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
