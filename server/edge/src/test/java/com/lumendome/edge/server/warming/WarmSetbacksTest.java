package com.lumendome.edge.server.warming;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.media.Digest;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WarmSetbacksTest {
  private static final String SHOW = Digest.ZERO.toString();

  private long freeBytes = 500;
  private final WarmSetbacks setbacks =
      new WarmSetbacks(() -> CompletableFuture.completedFuture(freeBytes));

  @ParameterizedTest
  @CsvSource({"DISK_FULL, 99, 1800", "DISK_FULL, 100, 20", "REFUSED, 0, 20"})
  void aFullDiskIsTriedAgainSoonOnlyIfWhatTheShowLacksWasFreed(
      Answer.Reason reason, long freedBytes, long restS) {
    setbacks.note(SHOW, new Answer.Failed(reason, "no"), 100, 0);
    freeBytes += freedBytes;

    setbacks.expire(1_000);
    setbacks.expire(restS * 1_000 - 1);
    assertThat(setbacks.of(SHOW)).isPresent();
    setbacks.expire(restS * 1_000);
    assertThat(setbacks.of(SHOW)).isEmpty();
  }
}
