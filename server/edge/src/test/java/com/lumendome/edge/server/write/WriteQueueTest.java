package com.lumendome.edge.server.write;

import static com.lumendome.transport.MachineLoop.nowUs;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.edge.server.port.ViewerPort;
import com.lumendome.edge.server.write.WriteQueue.Write;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class WriteQueueTest {
  private final BatchedReads naps = new BatchedReads();
  private final EventLoopGroup loops =
      ViewerPort.group("test", 1, EpollIoHandler.newFactory(0, naps));
  private final WriteQueue queue = new WriteQueue(loops.next(), naps, new WireGate(1e6));

  @AfterEach
  void stop() {
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
  }

  @Test
  void aWriteWaitsForItsTimeAndATaskForTheWritesBeforeIt() {
    long atUs = nowUs() + 30_000;
    CompletableFuture<Long> writtenUs = new CompletableFuture<>();
    CompletableFuture<Boolean> followed = new CompletableFuture<>();

    queue.add(new Write(100, null, () -> writtenUs.complete(nowUs())), atUs);
    queue.add(new Write(0, null, () -> followed.complete(writtenUs.isDone())), WriteQueue.UNTIMED);
    queue.wake();

    assertThat(followed).succeedsWithin(10, TimeUnit.SECONDS).isEqualTo(true);
    assertThat(writtenUs.join()).isGreaterThanOrEqualTo(atUs - 500);
  }

  @Test
  void anAnswerPassesOtherViewersMediaButNotItsOwn() {
    long dueUs = nowUs() - 1_000_000;
    List<String> order = new ArrayList<>();
    CompletableFuture<List<String>> written = new CompletableFuture<>();
    Write own = new Write(5_000, null, () -> order.add("own media"));
    Write answer = new Write(100, own, () -> order.add("answer"));

    queue.add(new Write(5_000, null, () -> order.add("other media")), dueUs);
    queue.add(own, dueUs);
    queue.add(answer, dueUs);
    queue.letPass(answer, dueUs);
    queue.add(new Write(0, null, () -> written.complete(order)), WriteQueue.UNTIMED);
    queue.wake();

    assertThat(written)
        .succeedsWithin(10, TimeUnit.SECONDS)
        .isEqualTo(List.of("own media", "answer", "other media"));
  }

  @Test
  void aBurstThatWaitsForAHungDiskIsPassedOnlyByOtherViewersAndLeavesInTheEnd() {
    long dueUs = nowUs() - 1_000_000;
    List<String> order = new ArrayList<>();
    CompletableFuture<List<String>> written = new CompletableFuture<>();
    Write unread = new Write(100, null, () -> order.add("unread"));
    unread.waitWhile(() -> true);

    queue.add(unread, dueUs);
    queue.add(new Write(100, unread, () -> order.add("own next")), dueUs);
    queue.add(new Write(0, null, () -> written.complete(List.copyOf(order))), WriteQueue.UNTIMED);
    queue.add(new Write(100, null, () -> order.add("other")), dueUs);
    queue.wake();

    assertThat(written)
        .succeedsWithin(10, TimeUnit.SECONDS)
        .isEqualTo(List.of("other", "unread", "own next"));
  }

  @Test
  void beatsDoNotPassMediaThatIsLongOverdue() {
    long dueUs = nowUs() - 1_000_000;
    List<String> order = new ArrayList<>();
    CompletableFuture<List<String>> written = new CompletableFuture<>();

    queue.add(new Write(5_000, null, () -> order.add("media")), dueUs);
    for (int laterMs : new int[] {50, 300, 600}) {
      Write beat = new Write(100, null, () -> order.add("beat " + laterMs));
      queue.add(beat, dueUs + laterMs * 1_000L);
      queue.letPass(beat, dueUs + laterMs * 1_000L);
    }
    queue.add(new Write(0, null, () -> written.complete(order)), WriteQueue.UNTIMED);
    queue.wake();

    assertThat(written)
        .succeedsWithin(10, TimeUnit.SECONDS)
        .isEqualTo(List.of("beat 50", "media", "beat 300", "beat 600"));
  }

  @Test
  void writesThatAreAllOverdueLeaveNoFasterThanTheLinkCarriesThem() {
    long startUs = nowUs();
    CompletableFuture<Long> lastUs = new CompletableFuture<>();

    for (int i = 0; i < 10; i++) {
      queue.add(new Write(5_000, null, () -> {}), startUs - 1_000_000);
    }
    queue.add(new Write(5_000, null, () -> lastUs.complete(nowUs())), startUs - 1_000_000);
    queue.wake();

    assertThat(lastUs).succeedsWithin(10, TimeUnit.SECONDS);
    assertThat(lastUs.join() - startUs).isGreaterThan(50_000 - WireGate.CREDIT_US);
  }
}
