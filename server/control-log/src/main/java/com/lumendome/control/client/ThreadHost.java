package com.lumendome.control.client;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.Member;
import com.lumendome.config.Role;
import com.lumendome.control.Format;
import com.lumendome.control.wire.LogCall;
import com.lumendome.control.wire.LogHost;
import com.lumendome.control.wire.LogStanding;
import com.lumendome.host.Background;
import com.lumendome.host.Json;
import com.lumendome.keys.FirstRegistrars;
import com.lumendome.transport.MachineLoop;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;

/** A {@link LogHost} on a thread of its own, with the machine's clock. */
public abstract class ThreadHost implements LogHost, AutoCloseable {
  /** A disk that hangs must not keep a node from stopping. */
  private static final int CLOSING_S = 2;

  private final ScheduledExecutorService thread = Background.timer("control-log");
  private final ScheduledExecutorService diskThread = Background.timer("control-disk");
  private final ExecutorService longWork =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().name("control-snapshot").daemon().factory());
  private final Random random = new SecureRandom();
  private final Supplier<ClusterFile> cluster;

  public ThreadHost(Supplier<ClusterFile> cluster) {
    this.cluster = cluster;
  }

  /** May complete on any thread. */
  public abstract CompletableFuture<byte[]> post(
      String node, String path, byte[] body, int timeoutMs);

  @Override
  public long nowMs() {
    return MachineLoop.nowUs() / 1_000;
  }

  @Override
  public void after(long delayMs, Runnable task) {
    try {
      thread.schedule(task, delayMs, TimeUnit.MILLISECONDS);
    } catch (RejectedExecutionException closed) {
      // Nothing is owed to anybody once the node has stopped.
    }
  }

  @Override
  public <Q, A> CompletableFuture<A> ask(
      String node, LogCall<Q, A> call, Q question, int timeoutMs) {
    return onThread(
        post(
            node,
            call.path() + "?format=" + Format.NEWEST.number(),
            Json.write(question),
            timeoutMs),
        bytes -> Json.read(bytes, call.answer()));
  }

  @Override
  public CompletableFuture<Boolean> offload(DiskWork work) {
    CompletableFuture<Boolean> done = new CompletableFuture<>();
    Runnable task =
        () -> {
          try {
            work.run();
            done.complete(true);
          } catch (IOException e) {
            done.completeExceptionally(e);
          }
        };
    diskThread.execute(task);
    return onThread(done, result -> result);
  }

  @Override
  public <T> CompletableFuture<T> aside(Callable<T> work) {
    CompletableFuture<T> done = new CompletableFuture<>();
    longWork.execute(
        () -> {
          try {
            done.complete(work.call());
          } catch (Exception e) {
            done.completeExceptionally(e);
          }
        });
    return onThread(done, result -> result);
  }

  private <T, R> CompletableFuture<R> onThread(CompletableFuture<T> from, Function<T, R> read) {
    CompletableFuture<R> result = new CompletableFuture<>();
    from.thenApplyAsync(read, task -> after(0, task))
        .whenComplete(
            (value, failure) -> {
              if (failure == null) {
                after(0, () -> result.complete(value));
              } else {
                Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
                after(0, () -> result.completeExceptionally(cause));
              }
            });
    return result;
  }

  @Override
  public Random random() {
    return random;
  }

  @Override
  public List<String> members() {
    return cluster.get().registrarIds().getFirst().stream().sorted().toList();
  }

  @Override
  public boolean groupWasChanged() {
    return FirstRegistrars.lastChange(cluster.get()).isPresent();
  }

  @Override
  public boolean isBlank(String node, Map<String, LogStanding> answers) {
    return new LocalFolders(cluster.get()).isBlank(node, answers);
  }

  @Override
  public List<String> followers() {
    return cluster.get().members().stream()
        .filter(node -> node.role() != Role.REGISTRAR)
        .map(Member::id)
        .toList();
  }

  /** Lets a write finish, so that the folder is at rest afterwards. */
  @Override
  public void close() {
    try {
      thread.shutdownNow();
      thread.awaitTermination(CLOSING_S, TimeUnit.SECONDS);
      longWork.shutdown();
      diskThread.shutdown();
      diskThread.awaitTermination(CLOSING_S, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
