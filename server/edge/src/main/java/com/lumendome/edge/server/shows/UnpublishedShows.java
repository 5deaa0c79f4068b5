package com.lumendome.edge.server.shows;

import com.lumendome.edge.cache.Cache;
import com.lumendome.edge.cache.Failures;
import com.lumendome.media.Digest;
import com.lumendome.state.catalogue.ShowCatalogue;
import com.lumendome.state.catalogue.ShowEntry;
import com.lumendome.tickets.NodeAccess;
import com.lumendome.transport.FailingParts;
import com.lumendome.transport.http.HttpError;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Takes each unpublished show out of a site's cache, also one that went while the site was down.
 */
public final class UnpublishedShows implements AutoCloseable {
  private static final Executor LATER = CompletableFuture.delayedExecutor(2, TimeUnit.SECONDS);

  /** The operator's command waits 15 s. */
  private static final int REPORT_WAIT_S = 8;

  /** The carrying out of one unpublishing, which ends when the show's files have gone. */
  private record Clearing(long serial, CompletableFuture<Void> done) {}

  private final NodeAccess access;
  private final Cache cache;
  private final FailingParts parts;

  /** The latest for each show. */
  private final Map<String, Clearing> clearings = new ConcurrentHashMap<>();

  private final Map<String, String> failures = new ConcurrentHashMap<>();

  private volatile boolean closed;

  private UnpublishedShows(NodeAccess access, Cache cache, FailingParts parts) {
    this.access = access;
    this.cache = cache;
    this.parts = parts;
  }

  public static UnpublishedShows install(NodeAccess access, Cache cache, FailingParts parts) {
    UnpublishedShows shows = new UnpublishedShows(access, cache, parts);
    Predicate<Digest> unpublished =
        show -> access.log().part(ShowCatalogue.KIND).listing(show.toString()).unpublished();
    cache.refuse(unpublished);
    cache.keepOffDisk(show -> access.log().caughtUp() && unpublished.test(show));
    access.log().onChange(shows::clearAll);
    access.reportWorkLeftWith(shows::workLeft);
    shows.clearAll();
    return shows;
  }

  @Override
  public void close() {
    closed = true;
  }

  /** A site that has just started may hold an unpublishing that has since been undone. */
  private void clearAll() {
    if (access.log().caughtUp()) {
      clearings(access.log().part(ShowCatalogue.KIND).unpublished());
    }
  }

  private Optional<String> workLeft(List<String> ids) {
    ShowCatalogue catalogue = access.log().part(ShowCatalogue.KIND);
    List<ShowEntry> down =
        ids.stream().map(catalogue::listing).filter(ShowEntry::unpublished).toList();
    boolean gone =
        CompletableFuture.allOf(clearings(down))
            .thenApply(_ -> true)
            .completeOnTimeout(false, REPORT_WAIT_S, TimeUnit.SECONDS)
            .join();
    for (ShowEntry show : down) {
      String failure = failures.get(show.id());
      if (failure != null) {
        throw new HttpError(500, "the show is down, but is still stored: " + failure);
      }
    }
    return gone ? Optional.empty() : Optional.of("is still deleting files, and finishes by itself");
  }

  private CompletableFuture<?>[] clearings(List<ShowEntry> shows) {
    return shows.stream()
        .map(show -> clearing(show.id(), show.serial()).done())
        .toArray(CompletableFuture<?>[]::new);
  }

  private Clearing clearing(String id, long serial) {
    return clearings.compute(
        id,
        (_, last) ->
            last != null && last.serial >= serial
                ? last
                : attempt(id, new Clearing(serial, new CompletableFuture<>())));
  }

  /** Tries until the files are gone, or the catalogue has moved on. */
  private Clearing attempt(String id, Clearing clearing) {
    String part = "the deleting of unpublished show " + id;
    boolean wanted =
        !closed && access.log().part(ShowCatalogue.KIND).listing(id).serial() == clearing.serial;
    CompletableFuture<Void> gone =
        wanted ? cache.forget(Digest.parse(id)) : CompletableFuture.completedFuture(null);
    gone.whenComplete(
        (_, failure) -> {
          if (failure == null) {
            parts.works(part);
            failures.remove(id);
            clearing.done.complete(null);
          } else {
            failures.put(id, Failures.describe(failure));
            parts.fails(part, Failures.describe(failure));
            LATER.execute(() -> attempt(id, clearing));
          }
        });
    return clearing;
  }
}
