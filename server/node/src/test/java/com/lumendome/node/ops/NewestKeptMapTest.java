package com.lumendome.node.ops;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.config.MapEdition;
import java.util.Map;
import org.junit.jupiter.api.Test;

class NewestKeptMapTest {
  private static final MapEdition EARLIER = new MapEdition("club", 5, 1, "earlier");
  private static final MapEdition LATER = new MapEdition("club", 70, 2, "later");

  private final NewestKeptMap newest = new NewestKeptMap(MapEdition.NONE);

  @Test
  void itGoesBackOnceEveryNodeHas() {
    assertThat(after(Map.of("a", LATER, "b", LATER))).isEqualTo(LATER);
    assertThat(after(Map.of("a", EARLIER, "b", LATER))).isEqualTo(LATER);
    assertThat(after(Map.of("a", EARLIER, "b", EARLIER))).isEqualTo(EARLIER);
  }

  @Test
  void aDamagedCopyOrARemovedNodeTakesNothingBack() {
    assertThat(after(Map.of("a", LATER, "b", EARLIER))).isEqualTo(LATER);
    assertThat(after(Map.of("a", MapEdition.NONE, "b", EARLIER))).isEqualTo(LATER);
    assertThat(after(Map.of("b", EARLIER))).isEqualTo(LATER);
  }

  private MapEdition after(Map<String, MapEdition> kept) {
    return newest.among(kept.keySet(), kept::get);
  }
}
