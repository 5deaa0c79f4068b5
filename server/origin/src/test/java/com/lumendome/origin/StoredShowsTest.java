package com.lumendome.origin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.lumendome.node.Node;
import com.lumendome.node.config.LocalCluster;
import com.lumendome.node.config.Role;
import com.lumendome.node.control.MemoryLog;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Looks at the storage that overlap. */
class StoredShowsTest {
  @TempDir Path shows;

  private final StorageThreads threads = new StorageThreads(4, new SimpleMeterRegistry());

  /** Each runs once a listing has been made, and before its caller learns of it. */
  private final Queue<Callable<?>> overtakers = new ConcurrentLinkedQueue<>();

  private volatile CompletableFuture<Boolean> checkMayEnd = CompletableFuture.completedFuture(true);
  private Node node;
  private StoredShows stored;

  @BeforeEach
  void open(@TempDir Path cluster) throws IOException {
    LocalCluster.create(cluster.resolve("cluster.yaml"), 1);
    node = new Node(cluster.resolve("cluster.yaml"), "origin1", Role.ORIGIN);
    ShowStorage folder = new FolderStorage(shows);
    ShowStorage overtaken =
        (ShowStorage)
            Proxy.newProxyInstance(
                ShowStorage.class.getClassLoader(),
                new Class<?>[] {ShowStorage.class},
                (_, method, arguments) -> {
                  Object result = method.invoke(folder, arguments);
                  if (method.getName().equals("names") && !overtakers.isEmpty()) {
                    overtakers.remove().call();
                  }
                  if (method.getName().equals("hasEveryFile")) {
                    checkMayEnd.join();
                  }
                  return result;
                });
    stored =
        new StoredShows(overtaken, cluster, threads, new MemoryLog(), () -> true, node.parts());
  }

  @AfterEach
  void close() {
    threads.close();
    node.close();
  }

  @Test
  void aListingThatEndsAfterANewerOneDoesNotForgetWhatThatFound() throws IOException {
    overtakers.add(
        () -> {
          OriginRig.publish(shows, "encore", 1);
          return stored.scan();
        });

    assertThat(stored.scan()).isEmpty();

    assertThat(stored.listed().keySet()).singleElement().matches(stored::isWhole);
  }

  @Test
  void aReadThatOutlastsItsWaitTakesItsWarningBack() throws IOException {
    String id = OriginRig.publish(shows, "encore", 1);
    Gauge failing = node.metrics().get("lumen.failing.parts").gauge();
    checkMayEnd = new CompletableFuture<>();
    stored.scan();
    assertThat(failing.value()).isOne();

    checkMayEnd.complete(true);
    await().until(() -> stored.isWhole(id));
    stored.scan();

    assertThat(failing.value()).isZero();
  }

  @Test
  void newsOfAnUnpublishingDoesNotHideACopyThatWasJustRead() throws IOException {
    String id = OriginRig.publish(shows, "encore", 1);
    AtomicBoolean hasNews = new AtomicBoolean(true);

    boolean seen =
        stored.withoutForgetting(
            () -> {
              stored.read(id);
              if (hasNews.getAndSet(false)) {
                stored.forgetReadings();
              }
              return stored.isWhole(id);
            });

    assertThat(seen).isTrue();
  }

  @Test
  void newsDoesNotHideThatACopyCannotBeRead() throws IOException {
    String id = OriginRig.publish(shows, "encore", 1);
    Files.delete(shows.resolve(id + "/manifest"));
    Files.createDirectory(shows.resolve(id + "/manifest"));
    StoredShows plain =
        new StoredShows(
            new FolderStorage(shows), shows, threads, new MemoryLog(), () -> true, node.parts());
    plain.scan();

    plain.forgetReadings();

    assertThat(plain.unread()).containsExactly(id);
  }
}
