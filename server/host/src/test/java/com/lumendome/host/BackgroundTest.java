package com.lumendome.host;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackgroundTest {
  @ParameterizedTest
  @ValueSource(strings = {"thread", "timer"})
  void aBugEndsTheProcessAndItsLastWordsAreLogged(String where, @TempDir Path folder)
      throws Exception {
    Path log = folder.resolve("log");
    Process process =
        new ProcessBuilder(
                Jdk.ofThisProcess().java().toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Buggy.class.getName(),
                where)
            .redirectError(log.toFile())
            .start();
    try {
      assertThat(process.waitFor(15, SECONDS)).as("the process ends").isTrue();
      assertThat(process.exitValue()).isEqualTo(3);
      assertThat(Files.readString(log, UTF_8)).contains("closed in good order");
    } finally {
      process.destroyForcibly();
    }
  }

  static final class Buggy {
    private Buggy() {}

    @SuppressWarnings("FutureReturnValueIgnored")
    public static void main(String[] args) throws InterruptedException {
      LogQueue.install();
      Background.endProcessOnBug();
      Runtime.getRuntime()
          .addShutdownHook(new Thread(() -> System.err.println("closed in good order")));
      Runnable bug =
          () -> {
            throw new IllegalStateException("a bug");
          };
      if (args[0].equals("timer")) {
        Background.timer("test").scheduleWithFixedDelay(bug, 0, 10, MILLISECONDS);
      } else {
        Thread.startVirtualThread(bug);
      }
      Thread.currentThread().join();
    }
  }
}
