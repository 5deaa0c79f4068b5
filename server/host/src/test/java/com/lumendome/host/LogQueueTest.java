package com.lumendome.host;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LogQueueTest {
  @Test
  void aReaderThatStopsHoldsNobodyUpAndLaterHearsWhatItMissed() {
    CompletableFuture<Boolean> reading = new CompletableFuture<>();
    ByteArrayOutputStream read = new ByteArrayOutputStream();
    PrintStream reader =
        new PrintStream(read, false, UTF_8) {
          @Override
          public void write(byte[] bytes, int offset, int length) {
            reading.join();
            super.write(bytes, offset, length);
          }
        };
    LogQueue queue = new LogQueue(reader);
    PrintStream log = new PrintStream(queue, false, UTF_8);

    assertThat(
            CompletableFuture.runAsync(
                () -> {
                  log.println("first");
                  for (int i = 0; i < 4 * LogQueue.MAX_BYTES / 100; i++) {
                    log.println("x".repeat(99));
                  }
                  queue.part();
                }))
        .succeedsWithin(Duration.ofSeconds(20));

    reading.complete(true);
    await().until(() -> read.toString(UTF_8).contains("bytes of this log were dropped"));
    await()
        .until(
            () -> {
              log.println("last");
              return read.toString(UTF_8).contains("last");
            });
    assertThat(read.toString(UTF_8)).startsWith("first").hasSizeLessThan(3 * LogQueue.MAX_BYTES);
  }
}
