package com.lumendome.origin.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.lumendome.config.Role;
import com.lumendome.keys.LocalCluster;
import com.lumendome.node.Node;
import com.lumendome.origin.OriginRig;
import com.lumendome.state.MemoryLog;
import com.lumendome.state.catalogue.ShowEntry;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Looks at the storage that overlap. */
class StoredShowsTest {
  @TempDir Path shows;

  private final StorageThreads threads = new StorageThreads(4, new SimpleMeterRegistry());

  private final Queue<String> calls = new ConcurrentLinkedQueue<>();
  private volatile CompletableFuture<Boolean> listingMayEnd =
      CompletableFuture.completedFuture(true);
  private volatile CompletableFuture<Boolean> checkMayEnd = CompletableFuture.completedFuture(true);
  private Node node;
  private StoredShows stored;

  @BeforeEach
  void open(@TempDir Path cluster) throws IOException {
    LocalCluster.create(cluster.resolve("cluster.yaml"), 1);
    node = new Node(cluster.resolve("cluster.yaml"), "origin1", Role.ORIGIN);
    ShowStorage slow =
        OriginRig.watched(
            shows,
            (call, _) -> {
              CompletableFuture<Boolean> mayEnd =
                  call.equals("names")
                      ? listingMayEnd
                      : call.equals("shortSegment")
                          ? checkMayEnd
                          : CompletableFuture.completedFuture(true);
              calls.add(call);
              mayEnd.join();
            });
    stored = new StoredShows(slow, cluster, threads, new MemoryLog(), () -> true, node.parts());
  }

  @AfterEach
  void close() {
    threads.close();
    node.close();
  }

  @Test
  void aLookBeginsOnlyOnceAnEarlierOneHasEnded() throws IOException {
    CompletableFuture<Boolean> firstMayEnd = new CompletableFuture<>();
    listingMayEnd = firstMayEnd;
    Thread.ofPlatform().start(new FutureTask<>(() -> stored.look(_ -> true)));
    await().until(() -> calls.contains("names"));
    listingMayEnd = CompletableFuture.completedFuture(true);
    String id = OriginRig.publish(shows, "encore", 1);
    FutureTask<List<String>> second = new FutureTask<>(() -> stored.look(_ -> true));
    Thread waiting = Thread.ofPlatform().start(second);

    await().until(() -> waiting.getState() == Thread.State.BLOCKED);
    firstMayEnd.complete(true);

    assertThat(second).succeedsWithin(OriginRig.WAIT);
    assertThat(stored.holds(ShowEntry.unknown(id))).isTrue();
  }

  @Test
  void aReadThatOutlastsItsWaitTakesItsWarningBack() throws IOException {
    String id = OriginRig.publish(shows, "encore", 1);
    Gauge failing = node.metrics().get("lumen.failing.parts").gauge();
    checkMayEnd = new CompletableFuture<>();
    stored.look(_ -> false);
    assertThat(failing.value()).isOne();

    checkMayEnd.complete(true);

    await().until(() -> stored.reading(id).orElseThrow().whole() != null);
    assertThat(failing.value()).isZero();
  }

  @Test
  void aCopyThatCannotBeReadStaysSoFromLookToLook() throws IOException {
    String id = OriginRig.publish(shows, "encore", 1);
    Files.delete(shows.resolve(id + "/manifest"));
    Files.createDirectory(shows.resolve(id + "/manifest"));

    stored.look(_ -> false);
    stored.look(_ -> true);

    assertThat(stored.reading(id)).get().matches(it -> it.failed() && it.whole() == null);
  }
}
