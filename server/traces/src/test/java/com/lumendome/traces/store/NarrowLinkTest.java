package com.lumendome.traces.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.traces.Chunks;
import com.lumendome.traces.UploadResult;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NarrowLinkTest {
  private static final int CHUNKS = 3_000;

  @ParameterizedTest
  @ValueSource(ints = {100_000, 250_000, 400_000})
  void aStoreCatchesUpWithoutGettingEntriesTwice(int bytesPerSecond) {
    Group group = new Group();
    group.cut.addAll(List.of("a>c", "b>c"));
    IntStream.range(0, CHUNKS).forEach(i -> group.saveAt("a", Chunks.of("v" + i, 0)));
    group.run(3);
    long missed = (long) CHUNKS * Chunks.of("v1000", 0).encode().length;

    group.bytesPerSecond = bytesPerSecond;
    group.bytesTo.clear();
    group.cut.remove("a>c");
    group.crash("b");
    group.run(3 + 1.2 * missed / bytesPerSecond);

    assertThat(group.held("c").size()).isEqualTo(CHUNKS);
    assertThat(group.bytesTo.get("c")).isLessThan(missed * 5 / 4);
    assertThat(group.await(group.saveAt("a", Chunks.of("new", 0)))).isEqualTo(UploadResult.SAVED);
  }
}
