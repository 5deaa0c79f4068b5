package com.lumendome.edge.server.warming;

import com.lumendome.edge.cache.machine.port.Answer;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps each show's last failure until it may be tried again. Any thread may use it. */
final class WarmSetbacks {
  private static final Duration RETRY = Duration.ofSeconds(20);

  /** If the disks lack room and none is freed, since a try evicts all that it can. */
  private static final Duration RETRY_IF_FULL = Duration.ofMinutes(30);

  private static final Logger LOG = LoggerFactory.getLogger(WarmSetbacks.class);

  /** With {@code enoughFreeBytes} on the disks, another try is worth it. */
  record Setback(Answer.Failed failure, long atMs, CompletableFuture<Long> enoughFreeBytes) {
    boolean isLackOfRoom() {
      return failure.reason() == Answer.Reason.DISK_FULL;
    }
  }

  private final Map<String, Setback> byShow = new HashMap<>();
  private final Supplier<CompletableFuture<Long>> askFreeBytes;
  private CompletableFuture<Long> freeBytes = CompletableFuture.completedFuture(0L);

  WarmSetbacks(Supplier<CompletableFuture<Long>> askFreeBytes) {
    this.askFreeBytes = askFreeBytes;
  }

  synchronized void note(String show, Answer.Failed failure, long missingBytes, long nowMs) {
    LOG.warn("the warming of show {} has stopped: {}", show, failure.cause());
    CompletableFuture<Long> enough = CompletableFuture.completedFuture(0L);
    if (failure.reason() == Answer.Reason.DISK_FULL) {
      freeBytes = askFreeBytes.get();
      enough = freeBytes.thenApply(free -> free + missingBytes);
    }
    byShow.put(show, new Setback(failure, nowMs, enough));
  }

  synchronized Optional<Setback> of(String show) {
    return Optional.ofNullable(byShow.get(show));
  }

  synchronized void forget(String show) {
    byShow.remove(show);
  }

  /** It waits for no disk, and so goes by their answer to the call before. */
  synchronized void expire(long nowMs) {
    byShow.values().removeIf(it -> nowMs - it.atMs >= restAfter(it).toMillis());
    if (freeBytes.isDone() && byShow.values().stream().anyMatch(Setback::isLackOfRoom)) {
      freeBytes = askFreeBytes.get();
    }
  }

  private Duration restAfter(Setback setback) {
    return freeBytes.getNow(0L) >= setback.enoughFreeBytes.getNow(Long.MAX_VALUE)
        ? RETRY
        : RETRY_IF_FULL;
  }
}
