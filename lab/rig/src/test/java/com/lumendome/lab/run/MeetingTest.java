package com.lumendome.lab.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.config.Address;
import com.lumendome.keys.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Two machines of a run, on loopback. */
@Timeout(120)
class MeetingTest {
  private static final String TOKEN = "token";

  private final int port = LocalCluster.freePorts(1);

  @TempDir Path folder;

  MeetingTest() throws IOException {}

  @Test
  void aMachineThatComesBeforeTheLeaderWaitsAndBothLearnOneTime() throws Exception {
    try (Meeting a = meeting("a", TOKEN);
        Meeting b = meeting("b", TOKEN)) {
      FutureTask<Instant> early =
          inBackground(
              () -> {
                b.join();
                return b.reach("ready");
              });
      try (MeetingPoint _ = point()) {
        a.join();
        assertThat(a.reach("ready")).isEqualTo(early.get());
      }
    }
  }

  @Test
  void aFailureEndsTheOthersWaitWithItsCause() throws Exception {
    try (MeetingPoint point = point();
        Meeting a = meeting("a", TOKEN);
        Meeting b = meeting("b", TOKEN)) {
      CompletableFuture<String> heard = new CompletableFuture<>();
      point.onFailure(heard::complete);
      FutureTask<Instant> waiting = inBackground(() -> a.reach("warm"));

      b.fail("the disk is full");

      assertThatThrownBy(waiting::get).cause().hasMessage("b: the disk is full");
      assertThat(heard.get()).isEqualTo("b: the disk is full");
    }
  }

  @Test
  void aMachinesFilesAreGatheredUnderItsName() throws Exception {
    Path record = Files.createDirectories(folder.resolve("own/record"));
    Files.writeString(record.resolve("site one.log"), "lines");
    try (MeetingPoint _ = point();
        Meeting b = meeting("b", TOKEN)) {
      b.upload(folder.resolve("own"), "record");
    }

    assertThat(folder.resolve("gathered/b/record/site one.log")).hasContent("lines");
  }

  @Test
  void aMachineWithAnotherPreparedFolderIsRefused() throws Exception {
    try (MeetingPoint _ = point();
        Meeting stale = meeting("b", "older")) {
      assertThatThrownBy(stale::join).hasMessageContaining("another prepared folder");
    }
  }

  private MeetingPoint point() throws IOException {
    return new MeetingPoint(port, TOKEN, List.of("a", "b"), folder.resolve("gathered"));
  }

  private Meeting meeting(String host, String token) {
    return new Meeting(new Address("127.0.0.1", port), token, host, new Alarm());
  }

  private static FutureTask<Instant> inBackground(Callable<Instant> steps) {
    FutureTask<Instant> task = new FutureTask<>(steps);
    Thread.startVirtualThread(task);
    return task;
  }
}
