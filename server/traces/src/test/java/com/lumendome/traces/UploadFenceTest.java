package com.lumendome.traces;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class UploadFenceTest {
  private final UploadFence fence = new UploadFence(3);

  @Test
  void aConnectionUploadsInTheGenerationInWhichItOpened() {
    assertThat(fence.admits(3, 0)).isTrue();
  }

  @Test
  void afterADeleteThePlayerMustShowThatItHasReadSomethingLater() {
    fence.reported(900);
    assertThat(fence.admits(4, 1_000)).isFalse();
    fence.reported(1_000);
    assertThat(fence.admits(4, 1_100)).as("a repeat that was delayed too").isFalse();
    fence.reported(1_001);
    assertThat(fence.admits(4, 1_200)).isTrue();
    assertThat(fence.admits(5, 1_300)).as("after another delete").isFalse();
  }
}
