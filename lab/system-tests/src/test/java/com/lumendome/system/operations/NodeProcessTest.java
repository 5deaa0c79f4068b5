package com.lumendome.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.cli.common.ExitStatus;
import com.lumendome.cli.nodes.NodeArguments;
import com.lumendome.config.Role;
import com.lumendome.keys.LocalCluster;
import com.lumendome.system.cluster.Launched;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;

/** What every node's command sets up for its process. */
class NodeProcessTest {
  @Test
  void aLogThatNobodyReadsHoldsNothingUpAndABugEndsTheProcess(@TempDir Path folder)
      throws Exception {
    Path file = folder.resolve("cluster.yaml");
    LocalCluster.create(file, 1);
    Process process = new ProcessBuilder(Launched.java(Noisy.class, file)).start();
    try {
      assertThat(process.waitFor(Duration.ofSeconds(60))).as("the process ends").isTrue();
      assertThat(process.exitValue()).isEqualTo(ExitStatus.FAILED);
    } finally {
      process.destroyForcibly().waitFor();
    }
  }

  static final class Noisy {
    private Noisy() {}

    public static void main(String[] args) throws IOException, InterruptedException {
      NodeArguments.open(Path.of(args[0]), "registrar1", Role.REGISTRAR).start();
      // Far more than a pipe holds.
      for (int line = 0; line < 2_000; line++) {
        LoggerFactory.getLogger(Noisy.class).warn("x".repeat(1_000));
      }
      Thread.startVirtualThread(
          () -> {
            throw new IllegalStateException("a bug");
          });
      Thread.currentThread().join();
    }
  }
}
