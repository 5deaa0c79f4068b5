package com.lumendome.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.media.Digest;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class HeldShowsTest {
  private static final Digest SHOW = Digest.parse("5a".repeat(Digest.BYTES));

  @Test
  void mirroredBaseLayersDoNotCountAsShowsThatCrowdASite() {
    Map<Digest, Double> bases = Map.of(SHOW, 1.0, Digest.parse("ab".repeat(32)), 1.0);

    assertThat(HeldShows.of(Map.of(), bases, Set.of()).shows()).isZero();
    assertThat(HeldShows.of(Map.of(SHOW, 0.2), bases, Set.of()).shows()).isOne();
  }

  @Test
  void aBaseLayerAloneFeedsOtherSitesButDrawsNoViewers() {
    HeldShows held = HeldShows.of(Map.of(SHOW, 0.2), Map.of(SHOW, 1.0), Set.of());

    assertThat(held.baseShareOnDisk(SHOW)).isEqualTo(1);
    assertThat(held.share(HeldShows.key(SHOW))).isEqualTo(0.2);
  }

  @Test
  void aWholeShowTakesOneEntry() {
    HeldShows held = HeldShows.of(Map.of(SHOW, 1.0), Map.of(SHOW, 1.0), Set.of());

    assertThat(held.baseShareOnDisk(SHOW)).isEqualTo(1);
    assertThat(held.count()).isOne();
  }
}
