package com.lumendome.control.wire;

import com.lumendome.control.history.ControlState;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The time, network and threads that the log's machines are handed, by a process or a simulation.
 * One thread runs every task and handler, and completes every future.
 */
public interface LogHost {
  /** A step that may block on a disk. */
  interface DiskWork {
    void run() throws IOException;
  }

  /** On a monotonic clock. */
  long nowMs();

  /** Any thread may call this. */
  void after(long delayMs, Runnable task);

  default CompletableFuture<Boolean> delay(long delayMs) {
    return CompletableFuture.supplyAsync(() -> true, task -> after(delayMs, task));
  }

  /** Starts the work on the log's thread, for a caller on any other. */
  default <T> CompletableFuture<T> submit(Supplier<CompletableFuture<T>> work) {
    return CompletableFuture.supplyAsync(work, task -> after(0, task)).thenCompose(done -> done);
  }

  /** Fails if the node refuses, or is silent for {@code timeoutMs}. */
  <Q, A> CompletableFuture<A> ask(String node, LogCall<Q, A> call, Q question, int timeoutMs);

  <Q, A> void serve(LogCall<Q, A> call, Function<Q, CompletableFuture<A>> handler);

  /** Runs the work on another thread, after all that was offloaded before. */
  CompletableFuture<Boolean> offload(DiskWork work);

  /** The same for long work, such as a snapshot, which holds up no other. */
  <T> CompletableFuture<T> aside(Callable<T> work);

  Random random();

  /** The registrars that hold the log, sorted. */
  List<String> members();

  /** Whether the operator has ever replaced the first group of registrars. */
  boolean groupWasChanged();

  /** Whether a silent node is known to have no copy of the log, given what the others say. */
  boolean isBlank(String node, Map<String, LogStanding> answers);

  /** All other nodes that keep a copy. */
  List<String> followers();

  default List<String> everyNode() {
    return Stream.concat(members().stream(), followers().stream()).toList();
  }

  /** Completes once {@link #followers} are no older than the map in this state. */
  CompletableFuture<Boolean> takeUpMapOf(ControlState state);
}
