package com.lumendome.traces.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.media.BadInputException;
import com.lumendome.node.Node;
import com.lumendome.node.http.Access;
import com.lumendome.node.http.HttpError;
import com.lumendome.node.http.Json;
import com.lumendome.node.http.Request;
import com.lumendome.node.http.Response;
import com.lumendome.traces.BanReceipts;
import com.lumendome.traces.DeletedViewers;
import com.lumendome.traces.Deletes;
import com.lumendome.traces.store.TraceStore;
import com.lumendome.traces.wire.ClockReading;
import com.lumendome.traces.wire.Entry.Tombstone;
import com.lumendome.traces.wire.NamelessBan;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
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

  /** Takes lines of {@link BanReceipts}, and answers once two stores have those deletes again. */
  public static final String RECEIPTS_PATH = "/v1/traces/deleted/receipts";

  /** About 170 kB. */
  public static final int MAX_RECEIPTS = 1_000;

  /** Up to 3.5 MB, well within what a node takes in one answer. */
  private static final int PAGE_KEYS = 20_000;

  /**
   * A store's answer.
   *
   * @param tag equal for equal deletes in one group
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

  /** Returns once two stores have synced the notes. */
  interface Saver {
    long save(List<Tombstone> notes) throws ExecutionException, InterruptedException;
  }

  private record Copy(String tag, BanReceipts receipts, List<Tombstone> tombstones) {}

  private final Node node;
  private final TraceStore store;
  private final Supplier<ClockReading> clock;
  private final Saver saver;
  private final Lock updating = new ReentrantLock();

  /** Kept, so that the names are not hashed again for each page and each site. */
  private DeletesListing latest = DeletesListing.NONE;

  private DeletesFeed(Node node, TraceStore store, Supplier<ClockReading> clock, Saver saver) {
    this.clock = clock;
    this.saver = saver;
    this.node = node;
    this.store = store;
  }

  static void install(Node node, TraceStore store, Supplier<ClockReading> clock, Saver saver) {
    DeletesFeed feed = new DeletesFeed(node, store, clock, saver);
    node.routes()
        .get(PATH, Access.NODE, feed::answer)
        .post(RECEIPTS_PATH, Access.NODE, feed::redeem);
  }

  private Response answer(Request request) throws ExecutionException, InterruptedException {
    List<String> known = List.of(request.query("unless").orElse("").split(",", -1));
    String tag = copyUnless(_ -> true).tag();
    NavigableSet<String> keys = new TreeSet<>();
    if (!known.contains(tag)) {
      DeletesListing listing = listing();
      tag = listing.tag();
      keys = listing.keys();
    }
    ClockReading now = clock.get();
    return Response.json(
        News.page(tag, keys, request.query("after").orElse(""), now.wallMs()).with(now));
  }

  private Response redeem(Request request) throws ExecutionException, InterruptedException {
    List<String> receipts =
        new String(request.body(), UTF_8).lines().limit(MAX_RECEIPTS + 1L).toList();
    if (receipts.size() > MAX_RECEIPTS) {
      throw new BadInputException("a request holds up to " + MAX_RECEIPTS + " receipts");
    }
    DeletesListing held = listing();
    List<Tombstone> lost =
        receipts.stream()
            .filter(receipt -> !held.keys().contains(receipt))
            .flatMap(receipt -> held.receipts().redeem(receipt).stream())
            .map(NamelessBan::note)
            .toList();
    return Response.json(saver.save(lost));
  }

  private Copy copyUnless(Predicate<String> needless)
      throws ExecutionException, InterruptedException {
    Optional<Copy> held =
        node.loop().call(_ -> store.deletes().map(all -> copy(all, needless))).get();
    return held.orElseThrow(() -> new HttpError(503, "it has not caught up"));
  }

  /** One request at a time brings it up to date, so that the others share that work. */
  private DeletesListing listing() throws ExecutionException, InterruptedException {
    updating.lockInterruptibly();
    try {
      Copy copy = copyUnless(latest.tag()::equals);
      if (!copy.tag().equals(latest.tag())) {
        latest = latest.next(copy.tag(), copy.receipts(), copy.tombstones());
      }
      return latest;
    } finally {
      updating.unlock();
    }
  }

  /** On the store's thread. The names are hashed on the request's. */
  private Copy copy(Deletes deletes, Predicate<String> needless) {
    BanReceipts receipts = new BanReceipts(store.lineage());
    String tag = receipts.tag(deletes.fingerprint());
    return new Copy(tag, receipts, needless.test(tag) ? List.of() : List.copyOf(deletes.all()));
  }
}
