package com.lumendome.edge.server.shows;

import com.lumendome.edge.cache.Cache;
import com.lumendome.edge.cache.Failures;
import com.lumendome.media.Digest;
import com.lumendome.node.FailingParts;
import com.lumendome.node.tickets.SharedAccess;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Takes each unpublished show out of a site's cache, also one that went while the site was down.
 */
public final class UnpublishedShows implements AutoCloseable {
  private static final Executor LATER = CompletableFuture.delayedExecutor(2, TimeUnit.SECONDS);

  /** The carrying out of one unpublishing, which ends when the show's files have gone. */
  private record Clearing(long serial, CompletableFuture<Void> done) {}

  private final SharedAccess access;
  private final Cache cache;
  private final FailingParts parts;

  /** The latest for each show. */
  private final Map<String, Clearing> clearings = new ConcurrentHashMap<>();

  private volatile boolean closed;

  private UnpublishedShows(SharedAccess access, Cache cache, FailingParts parts) {
    this.access = access;
    this.cache = cache;
    this.parts = parts;
  }

  public static UnpublishedShows install(SharedAccess access, Cache cache, FailingParts parts) {
    UnpublishedShows shows = new UnpublishedShows(access, cache, parts);
    cache.refuse(show -> access.rules().listing(show.toString()).unpublished());
    access.onChange(shows::clearAll);
    shows.clearAll();
    return shows;
  }

  @Override
  public void close() {
    closed = true;
  }

  private CompletableFuture<Void> clearAll() {
    return CompletableFuture.supplyAsync(access::caughtUpRules, Thread::startVirtualThread)
        .thenCompose(
            rules ->
                CompletableFuture.allOf(
                    rules.shows().entrySet().stream()
                        .filter(show -> show.getValue().unpublished())
                        .map(show -> clearing(show.getKey(), show.getValue().serial()).done())
                        .toArray(CompletableFuture<?>[]::new)));
  }

  private Clearing clearing(String id, long serial) {
    return clearings.compute(
        id,
        (_, last) ->
            last != null && last.serial >= serial
                ? last
                : attempt(id, new Clearing(serial, new CompletableFuture<>())));
  }

  /** Tries until the files are gone, or the rules have moved on. */
  private Clearing attempt(String id, Clearing clearing) {
    String part = "the deleting of unpublished show " + id;
    boolean wanted = !closed && access.rules().listing(id).serial() == clearing.serial;
    CompletableFuture<Void> gone =
        wanted ? cache.forget(Digest.parse(id)) : CompletableFuture.completedFuture(null);
    gone.whenComplete(
        (_, failure) -> {
          if (failure == null) {
            parts.works(part);
            clearing.done.complete(null);
          } else {
            parts.fails(part, Failures.describe(failure));
            LATER.execute(() -> attempt(id, clearing));
          }
        });
    return clearing;
  }
}
