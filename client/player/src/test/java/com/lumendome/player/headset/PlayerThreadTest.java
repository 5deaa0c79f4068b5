package com.lumendome.player.headset;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("wiring")
class PlayerThreadTest {
  @Test
  void whatAnyTaskThrowsIsReported() throws InterruptedException {
    BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();
    Runnable bug =
        () -> {
          throw new IllegalStateException("a bug");
        };
    try (PlayerThread thread = new PlayerThread(failures::add)) {
      thread.scheduleWithFixedDelay(() -> {}, 0, 1, MILLISECONDS);
      thread.execute(bug);
      assertThat(failures.poll(20, SECONDS)).hasMessage("a bug");
      thread.scheduleWithFixedDelay(bug, 0, 1, MILLISECONDS);
      assertThat(failures.poll(20, SECONDS)).hasMessage("a bug");
    }
    assertThat(failures).isEmpty();
  }
}
