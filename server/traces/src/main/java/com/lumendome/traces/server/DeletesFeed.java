package com.lumendome.traces.server;

import com.lumendome.node.Node;
import com.lumendome.node.http.Access;
import com.lumendome.node.http.HttpError;
import com.lumendome.node.http.Json;
import com.lumendome.node.http.Request;
import com.lumendome.node.http.Response;
import com.lumendome.traces.DeletedViewers;
import com.lumendome.traces.Deletes;
import com.lumendome.traces.store.TraceStore;
import com.lumendome.traces.wire.ClockReading;
import com.lumendome.traces.wire.Entry.Tombstone;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells sites which viewers have been deleted: {@code GET
 * /v1/traces/deleted?unless=TAG,TAG&after=KEY}. The first page has an empty {@code after}.
 */
public final class DeletesFeed {
  public static final String PATH = "/v1/traces/deleted";

  /** Where a site tells the operator what it has learned, in the same pages. */
  public static final String SITE_PATH = "/v1/viewings/deleted";

  /** About 2.6 MB, well within what a node takes in one answer. */
  private static final int PAGE_KEYS = 20_000;

  /**
   * A store's answer.
   *
   * @param tag equal for equal deletes
   * @param viewers none if the asker has named this tag
   * @param next the {@code after} of the next page, if there is one
   * @param nowMs the store's clock, since 1970
   * @param clocks by which a site measures its stops; null from a site
   */
  public record News(
      String tag,
      DeletedViewers viewers,
      @Nullable String next,
      long nowMs,
      @Nullable ClockReading clocks) {
    public News {
      Json.requirePresent(tag, viewers);
    }

    /** The page of these keys that follows {@code after}. */
    public static News page(String tag, NavigableSet<String> keys, String after, long nowMs) {
      List<String> page = keys.tailSet(after, false).stream().limit(PAGE_KEYS).toList();
      boolean more = !page.isEmpty() && keys.higher(page.getLast()) != null;
      return new News(
          tag, new DeletedViewers(Set.copyOf(page)), more ? page.getLast() : null, nowMs, null);
    }

    public News with(ClockReading reading) {
      return new News(tag, viewers, next, nowMs, reading);
    }
  }

  private record Copy(String tag, List<Tombstone> tombstones) {}

  private record Listing(String tag, NavigableSet<String> keys) {}

  private final Node node;
  private final TraceStore store;
  private final Supplier<ClockReading> clock;

  /** Kept, so that the names are not hashed again for each page and each site. */
  private volatile Listing latest = new Listing("", new TreeSet<>());

  private DeletesFeed(Node node, TraceStore store, Supplier<ClockReading> clock) {
    this.clock = clock;
    this.node = node;
    this.store = store;
  }

  static void install(Node node, TraceStore store, Supplier<ClockReading> clock) {
    node.routes().get(PATH, Access.NODE, new DeletesFeed(node, store, clock)::answer);
  }

  private Response answer(Request request) throws ExecutionException, InterruptedException {
    List<String> known = List.of(request.query("unless").orElse("").split(",", -1));
    Listing kept = latest;
    Predicate<String> needless = tag -> known.contains(tag) || tag.equals(kept.tag());
    Optional<Copy> held =
        node.loop().call(_ -> store.deletes().map(all -> copy(all, needless))).get();
    Copy copy = held.orElseThrow(() -> new HttpError(503, "it has not caught up"));
    NavigableSet<String> keys = known.contains(copy.tag()) ? new TreeSet<>() : keysOf(copy, kept);
    ClockReading now = clock.get();
    return Response.json(
        News.page(copy.tag(), keys, request.query("after").orElse(""), now.wallMs()).with(now));
  }

  private NavigableSet<String> keysOf(Copy copy, Listing kept) {
    if (copy.tag().equals(kept.tag())) {
      return kept.keys();
    }
    NavigableSet<String> keys = new TreeSet<>(DeletedViewers.of(copy.tombstones()).keys());
    latest = new Listing(copy.tag(), keys);
    return keys;
  }

  /** On the store's thread. The names are hashed on the request's. */
  private static Copy copy(Deletes deletes, Predicate<String> needless) {
    String tag = Long.toHexString(deletes.fingerprint());
    return new Copy(tag, needless.test(tag) ? List.of() : List.copyOf(deletes.all()));
  }
}
