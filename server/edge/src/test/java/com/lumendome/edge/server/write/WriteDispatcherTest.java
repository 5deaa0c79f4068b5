package com.lumendome.edge.server.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class WriteDispatcherTest {
  private final WriteDispatcher outbox = new WriteDispatcher(1e9);
  private final EmbeddedChannel quick = new EmbeddedChannel();
  private final EmbeddedChannel slow = new EmbeddedChannel();
  private final List<String> events = new ArrayList<>();

  @Test
  void theCacheHearsOnlyAfterAThreadThatIsATickBehindHasWritten() {
    outbox.add(slow.eventLoop(), () -> events.add("slow"));
    outbox.dispatch();
    outbox.afterWrites(() -> events.add("overwritten"));
    outbox.add(quick.eventLoop(), () -> events.add("quick"));
    outbox.dispatch();

    quick.runPendingTasks();
    slow.runPendingTasks();

    assertThat(events).containsExactly("quick", "slow", "overwritten");
  }

  @Test
  void theCacheHearsAtTheEndOfTheCycleIfNothingWasEverWritten() {
    outbox.afterWrites(() -> events.add("overwritten"));
    assertThat(events).isEmpty();

    outbox.dispatch();

    assertThat(events).containsExactly("overwritten");
  }
}
