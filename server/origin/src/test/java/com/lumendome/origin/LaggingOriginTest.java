package com.lumendome.origin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.lumendome.config.Role;
import com.lumendome.control.ControlLog;
import com.lumendome.node.Node;
import com.lumendome.origin.sales.TicketOffice;
import com.lumendome.origin.storage.FolderStorage;
import com.lumendome.state.MemoryLog;
import com.lumendome.state.access.AccessChange.Revocation;
import com.lumendome.state.access.RevocationKey;
import com.lumendome.tickets.NodeAccess;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A revocation is committed, and reaches an origin only once that reads the log. */
class LaggingOriginTest {
  private final AtomicBoolean missed = new AtomicBoolean();

  @Test
  void aTicketThatItSellsAfterTheRevocationWorks(@TempDir Path folder) throws IOException {
    try (OriginRig rig = new OriginRig(folder);
        Node origin = new Node(rig.file, "origin1", Role.ORIGIN);
        Node first = new Node(rig.file, "registrar1", Role.REGISTRAR);
        Node second = new Node(rig.file, "registrar2", Role.REGISTRAR)) {
      for (Node registrar : List.of(first, second)) {
        NodeAccess.tellWallClock(registrar);
        registrar.start();
      }
      OriginRig.publish(rig.shows, "encore", 1);
      NodeAccess access = new NodeAccess(origin, lagging(rig.log));
      OriginServer.install(origin, new FolderStorage(rig.shows), access);
      origin.start();
      await().atMost(OriginRig.WAIT).until(access::hasHeardAnOrigin);
      String before = rig.sell("origin1", "encore").tickets().getFirst();

      missed.set(true);
      String after = rig.sell("origin1", "encore").tickets().getFirst();
      catchUp(rig.log);

      assertThatThrownBy(() -> access.judge().admit(before)).hasMessageContaining("revoked");
      assertThat(access.judge().admit(after).ticket().viewer()).isEqualTo("ann");
    }
  }

  /** Its reads take a while, so that a sale which does not wait for one is seen. */
  private ControlLog lagging(MemoryLog log) {
    return reading(
        log,
        () ->
            CompletableFuture.supplyAsync(
                () -> catchUp(log), CompletableFuture.delayedExecutor(300, MILLISECONDS)));
  }

  private ControlLog reading(MemoryLog log, Supplier<CompletableFuture<Long>> read) {
    return (ControlLog)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {ControlLog.class},
            (_, method, arguments) ->
                method.getName().equals("read") ? read.get() : method.invoke(log, arguments));
  }

  private synchronized long catchUp(MemoryLog log) {
    if (missed.getAndSet(false)) {
      new Revocation(List.of(RevocationKey.of("ann"))).proposeTo(log).join().orThrow();
    }
    return log.index();
  }

  @Test
  void ordersThatWaitForTheLogAreBoundedBeforeTheyAreParsed(@TempDir Path folder) throws Exception {
    byte[] order =
        ("{\"show\":\"encore\",\"viewers\":[\"ann\"]}" + " ".repeat(1_000_000)).getBytes(UTF_8);
    CompletableFuture<Long> read = new CompletableFuture<>();
    try (OriginRig rig = new OriginRig(folder);
        Node origin = new Node(rig.file, "origin1", Role.ORIGIN);
        ExecutorService storefront = Executors.newVirtualThreadPerTaskExecutor()) {
      OriginRig.publish(rig.shows, "encore", 1);
      OriginServer.install(
          origin,
          new FolderStorage(rig.shows),
          new NodeAccess(origin, reading(rig.log, () -> read)));
      origin.start();
      Callable<byte[]> buy =
          () -> rig.operator.call("origin1", "POST", TicketOffice.ISSUE_PATH, order);
      CompletionService<byte[]> answers = new ExecutorCompletionService<>(storefront);
      int fitting = 16;
      for (int i = 0; i <= fitting; i++) {
        Future<byte[]> _ = answers.submit(buy);
      }

      Future<byte[]> first = answers.poll(20, TimeUnit.SECONDS);
      read.complete(rig.log.index());
      assertThat(first).as("an answer before the log's").isNotNull();
      assertThatThrownBy(first::get).hasMessageContaining("too many tickets");
      for (int i = 0; i < fitting; i++) {
        answers.take().get();
      }
      await().atMost(OriginRig.WAIT).ignoreExceptions().until(() -> buy.call().length > 0);
    }
  }
}
