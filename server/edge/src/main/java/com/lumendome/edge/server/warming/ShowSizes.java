package com.lumendome.edge.server.warming;

import com.lumendome.edge.cache.Cache;
import com.lumendome.edge.cache.Failures;
import com.lumendome.media.Digest;
import com.lumendome.media.Manifest;
import java.util.Collection;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Learns how large the ordered shows are, which may take an origin. Any thread may use it, and it
 * waits for no source.
 */
final class ShowSizes {
  private static final int AT_ONCE = 64;
  private static final int WAIT_S = 10;
  private static final Executor BEFORE_NEXT_TRY =
      CompletableFuture.delayedExecutor(2, TimeUnit.SECONDS);

  /** One small record for each published show that was ever ordered here. */
  private final Map<String, Manifest> manifests = new ConcurrentHashMap<>();

  /** Each ends with its try, and stays a while longer if that has failed. */
  private final Map<String, CompletableFuture<?>> tries = new ConcurrentHashMap<>();

  private final Map<String, String> failures = new ConcurrentHashMap<>();
  private final Cache cache;

  ShowSizes(Cache cache) {
    this.cache = cache;
  }

  Optional<Manifest> of(String show) {
    return Optional.ofNullable(manifests.get(show));
  }

  /** Why the last try has not brought it. */
  Optional<String> failure(String show) {
    return Optional.ofNullable(failures.get(show));
  }

  /**
   * Completes once the tries that are under way have ended. Those that have never been tried go
   * first.
   */
  synchronized CompletableFuture<Void> learn(Collection<String> shows) {
    shows.stream()
        .filter(show -> !manifests.containsKey(show) && !tries.containsKey(show))
        .sorted(Comparator.comparing(failures::containsKey))
        .limit(Math.max(0, AT_ONCE - tries.size()))
        .toList()
        .forEach(this::begin);
    return CompletableFuture.allOf(
        shows.stream()
            .flatMap(show -> Stream.ofNullable(tries.get(show)))
            .toArray(CompletableFuture<?>[]::new));
  }

  private void begin(String show) {
    CompletableFuture<Boolean> known =
        cache
            .catalog(Digest.parse(show))
            .copy()
            .orTimeout(WAIT_S, TimeUnit.SECONDS)
            .handle(
                (catalog, failure) -> {
                  if (failure != null) {
                    failures.put(show, Failures.describe(failure));
                    return false;
                  }
                  manifests.put(show, catalog.manifest());
                  failures.remove(show);
                  return true;
                });
    tries.put(show, known);
    known.thenAccept(
        isKnown ->
            (isKnown ? (Executor) Runnable::run : BEFORE_NEXT_TRY)
                .execute(() -> tries.remove(show)));
  }
}
