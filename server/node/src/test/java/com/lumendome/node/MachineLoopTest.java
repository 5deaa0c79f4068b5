package com.lumendome.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.lumendome.machine.PeerMachine;
import com.lumendome.media.BadInputException;
import com.lumendome.transport.MachineLoop;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class MachineLoopTest {
  private final SimpleMeterRegistry metrics = new SimpleMeterRegistry();
  private final MachineLoop loop = new MachineLoop(metrics);

  @AfterEach
  void stop() {
    loop.close();
  }

  @Test
  void nothingIsHandedATimeFromBeforeItArrived() {
    loop.start(new Inbox(), 1_000);
    AtomicInteger early = new AtomicInteger();
    for (int i = 0; i < 200_000; i++) {
      long sentUs = MachineLoop.nowUs();
      loop.execute(nowUs -> early.addAndGet(nowUs < sentUs ? 1 : 0));
    }
    assertThat(loop.call(_ -> early.get()).join()).isZero();
  }

  @Test
  void afterAPauseOneTickComesBeforeWhatWasQueued() {
    List<String> events = new CopyOnWriteArrayList<>();
    List<Long> ticksUs = new CopyOnWriteArrayList<>();
    loop.start(
        new PeerMachine() {
          @Override
          public void receive(String from, byte[] message, long nowUs) {
            events.add("message");
          }

          @Override
          public void tick(long nowUs) {
            events.add("tick");
            ticksUs.add(nowUs);
          }
        },
        10_000);
    loop.execute(
        pausedUs -> {
          loop.deliver("s1", new byte[0]);
          await().until(() -> MachineLoop.nowUs() - pausedUs > 200_000);
          events.clear();
        });
    await().until(() -> events.contains("message") && events.size() > 5);

    assertThat(events).startsWith("tick", "message");
    List<Long> times = new ArrayList<>(ticksUs);
    for (int i = 2; i < times.size(); i++) {
      assertThat(times.get(i) - times.get(i - 2))
          .as("missed ticks are not made up")
          .isGreaterThan(10_000);
    }
  }

  @Test
  void aFullQueueDropsMessagesButKeepsTasks() {
    Inbox inbox = new Inbox();
    loop.start(inbox, 25_000);
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    loop.execute(_ -> release.join());
    byte[] megabyte = new byte[1 << 20];
    for (int i = 0; i < 70; i++) {
      loop.deliver("s1", megabyte);
    }
    boolean offered = loop.offer(_ -> {});
    CompletableFuture<Integer> heard = loop.call(_ -> inbox.heard.size());
    release.complete(true);

    assertThat(offered).isFalse();
    assertThat(heard.join()).isEqualTo(64);
    assertThat(metrics.get("lumen.loop.refused").counter().count()).isEqualTo(7);
  }

  @Test
  void badInputIsDroppedButABugStopsTheLoop() {
    loop.start(new Inbox(), 25_000);
    loop.execute(
        _ -> {
          throw new BadInputException("malformed");
        });
    assertThat(loop.call(_ -> "still running").join()).isEqualTo("still running");
    loop.execute(
        _ -> {
          throw new IllegalStateException("a bug");
        });
    assertThatThrownBy(() -> loop.ended().join()).hasRootCauseMessage("a bug");
  }

  @Test
  void aFailureInAQuestionStopsTheLoopButARefusalDoesNot() {
    loop.start(new Inbox(), 25_000);
    CompletableFuture<String> refused =
        loop.call(
            _ -> {
              throw new BadInputException("malformed");
            });
    assertThatThrownBy(refused::join).hasRootCauseMessage("malformed");
    assertThat(loop.call(_ -> "still running").join()).isEqualTo("still running");
    CompletableFuture<String> failed =
        loop.call(
            _ -> {
              throw new IllegalStateException("a damaged table");
            });
    assertThatThrownBy(failed::join).hasRootCauseMessage("a damaged table");
    await().until(loop.ended()::isCompletedExceptionally);
  }
}
