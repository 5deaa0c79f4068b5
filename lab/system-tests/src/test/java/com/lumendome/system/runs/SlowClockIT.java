package com.lumendome.system.runs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.junit.jupiter.api.Assumptions.abort;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.lumendome.lab.run.net.OwnNamespace;
import com.lumendome.lab.run.os.SlowClock;
import com.lumendome.lab.run.os.Tool;
import com.lumendome.system.cluster.Launched;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Killed processes with slowed clocks leave semaphores behind, which are named by process ids. */
class SlowClockIT {
  @TempDir Path folder;

  /** Prints the Unix time on a clock that has run at half speed since 1970. */
  static final class SlowDate {
    private SlowDate() {}

    static void main() {
      System.out.print(Tool.run(new SlowClock(2, Instant.EPOCH).launcher(), "exec date -u +%s"));
    }
  }

  @Test
  void clocksAreSlowedThoughEachNewProcessIdHasASemaphoreAlready() throws Exception {
    assumeTrue(Files.exists(Path.of("/usr/bin/faketime")), "Skipped: no faketime");
    OwnNamespace.obstacle().ifPresent(why -> abort("Skipped: no namespaces: " + why));
    String litter =
        """
        mount -t tmpfs none /dev/shm
        for id in $(seq 500); do : > /dev/shm/sem.faketime_sem_$id; done
        "$@"
        """;
    List<String> apart = List.of("unshare", "-rmpf", "--mount-proc", "sh", "-ec", litter, "-");
    ProcessBuilder slowed = new ProcessBuilder(Tool.concat(apart, Launched.java(SlowDate.class)));

    String printed = Launched.start(slowed, folder).exitsWith(0).lines().toList().getLast();

    assertThat(Long.parseLong(printed)).isCloseTo(Instant.now().getEpochSecond() / 2, within(600L));
  }
}
