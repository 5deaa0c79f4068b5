package com.lumendome.origin;

import com.lumendome.media.Digest;
import com.lumendome.node.Causes;
import com.lumendome.node.FailingParts;
import com.lumendome.node.MachineLoop;
import com.lumendome.node.http.HttpError;
import com.lumendome.node.tickets.AccessRules;
import com.lumendome.node.tickets.AccessRules.Listing;
import com.lumendome.node.tickets.SharedAccess;
import com.lumendome.origin.CopyOrder.Verdict;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Removes unpublished shows from an origin's storage, and notices when one is published again. */
final class Unpublisher implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Unpublisher.class);

  /** The operator's command waits 15 s, of which saving the rules may take 3. */
  private static final Duration REPORT_WAIT = Duration.ofSeconds(8);

  private static final long FIRST_RETRY_MS = 100;
  private static final long LAST_RETRY_MS = 15_000;

  private final ShowStorage storage;
  private final StorageThreads threads;
  private final SharedAccess access;
  private final FailingParts parts;
  private final UnpublishMarks marks;

  /** The latest for each show. One that is done stays, so that an idle origin asks nothing. */
  private final Map<String, Removal> removals = new ConcurrentHashMap<>();

  private final String origin;
  private final ArrivingCopies arriving;
  private final CopyOrder order;
  private final Set<Digest> spared = ConcurrentHashMap.newKeySet();

  private volatile String lastNews = "";
  private volatile boolean closed;

  Unpublisher(
      String origin,
      ShowStorage storage,
      StorageThreads threads,
      SharedAccess access,
      FailingParts parts) {
    this.origin = origin;
    arriving = new ArrivingCopies(storage);
    this.storage = storage;
    this.threads = threads;
    this.access = access;
    this.parts = parts;
    marks = new UnpublishMarks(storage);
    order = new CopyOrder(marks, access, arriving);
  }

  void start() {
    access.onChange(
        () -> CompletableFuture.runAsync(this::followRules, Thread::startVirtualThread));
    access.reportWorkLeftWith(this::workLeft);
    Thread.startVirtualThread(this::followRules);
  }

  /**
   * Looks at those of these shows that are unpublished. Each has been published again, is still
   * being copied in, or is a restored copy or a leftover, which is removed.
   *
   * @return why it could not be told, for those of which it could not
   */
  Map<Digest, String> review(List<Digest> stored) {
    Map<Digest, String> unknown = new HashMap<>();
    for (Digest show : stored) {
      Listing listing = access.caughtUpRules().listing(show.toString());
      if (listing.unpublished()) {
        try {
          threads.call(show.toString(), () -> review(show, listing));
        } catch (IOException | HttpError e) {
          LOG.debug("show {} stays unpublished", show, e);
          unknown.put(show, Causes.describe(e));
        }
      }
    }
    return unknown;
  }

  private Listing review(Digest show, Listing listing) throws IOException {
    String id = show.toString();
    Verdict verdict = judge(show, listing.serial());
    if (verdict == Verdict.BEFORE) {
      removals.computeIfPresent(id, (_, last) -> last.done.isDone() ? null : last);
      removal(id, listing.serial());
    } else if (verdict == Verdict.AFTER && arriving.isWhole(show)) {
      access.merge(AccessRules.ofShows(Map.of(id, listing.returned())));
      LOG.info("show {} has been published again", id);
    }
    return listing;
  }

  private Verdict judge(Digest show, long serial) throws IOException {
    Verdict verdict = order.of(show, serial);
    if (verdict == Verdict.UNKNOWN) {
      spared.add(show);
    } else {
      spared.remove(show);
    }
    return verdict;
  }

  /** Notes the stamp of a copy that is on sale. */
  void saw(String id, long stamp) {
    if (stamp > 0 && !SeenStamps.ON_SALE.has(access.rules(), id, stamp)) {
      access.merge(SeenStamps.ON_SALE.note(id, stamp));
    }
  }

  /** Whether a copy of this unpublished show may be older or newer, and so was left alone. */
  boolean spares(Digest show) {
    return spared.contains(show);
  }

  /**
   * For storage that is seldom listed: notices a publisher's {@link UnpublishMarks#announce word}.
   */
  void followNews() throws IOException {
    List<Digest> down =
        access.caughtUpRules().shows().entrySet().stream()
            .filter(show -> show.getValue().unpublished())
            .map(show -> Digest.parse(show.getKey()))
            .toList();
    if (down.isEmpty()) {
      return;
    }
    try {
      String news = marks.news();
      if (!news.equals(lastNews)) {
        for (Digest show : down) {
          Listing listing = access.rules().listing(show.toString());
          if (listing.unpublished() && marks.stampOf(show.toString()) >= listing.serial()) {
            review(show, listing);
          }
        }
        lastNews = news;
      }
    } catch (NoSuchFileException noneYet) {
      // To make sure that a file is missing takes a listing each time.
      marks.announce();
    }
  }

  /** See {@link ShowStorage#tidy}. */
  void tidy() throws IOException {
    storage.tidy(origin);
  }

  @Override
  public void close() {
    closed = true;
  }

  /** A node that has just started may hold an unpublishing that has since been undone. */
  private void followRules() {
    removalsOf(access.caughtUpRules());
  }

  private List<Removal> removalsOf(AccessRules rules) {
    return rules.shows().entrySet().stream()
        .filter(show -> show.getValue().unpublished())
        .map(show -> removal(show.getKey(), show.getValue().serial()))
        .toList();
  }

  private Removal removal(String id, long serial) {
    return removals.compute(
        id,
        (_, last) ->
            last != null && last.serial >= serial ? last : new Removal(id, serial).start());
  }

  private Optional<String> workLeft(AccessRules change) {
    change.shows().entrySet().stream()
        .filter(show -> show.getValue().unpublished())
        .forEach(show -> order.toldDirectly(show.getKey(), show.getValue().serial()));
    long untilUs = MachineLoop.nowUs() + REPORT_WAIT.toNanos() / 1_000;
    for (Removal first : await(removalsOf(change), untilUs)) {
      // It may have begun before the line above, and spared the copy.
      if (first.done.isDone() && spares(Digest.parse(first.id))) {
        removals.remove(first.id, first);
      }
    }
    List<Removal> all = await(removalsOf(change), untilUs);
    List<Removal> left = all.stream().filter(each -> !each.done.isDone()).toList();
    for (Removal removal : left) {
      if (removal.failure != null) {
        throw new HttpError(500, "the show is down, but is still stored: " + removal.failure);
      }
    }
    if (!left.isEmpty()) {
      return Optional.of(
          "is still deleting files from " + storage.name() + ", and finishes by itself");
    }
    Optional<Removal> undecided =
        all.stream().filter(each -> spares(Digest.parse(each.id))).findFirst();
    if (undecided.isPresent()) {
      return Optional.of(
          "keeps a copy of %s off sale, which may be newer than this command; repeat it to delete that"
              .formatted(undecided.get().id));
    }
    List<String> kept =
        all.stream().flatMap(each -> Stream.ofNullable(each.linked)).map(Path::toString).toList();
    return kept.isEmpty()
        ? Optional.empty()
        : Optional.of("deleted only a link; the files stay in " + String.join(", ", kept));
  }

  private static List<Removal> await(List<Removal> all, long untilUs) {
    CompletableFuture.allOf(
            all.stream().map(each -> each.done).toArray(CompletableFuture<?>[]::new))
        .completeOnTimeout(null, untilUs - MachineLoop.nowUs(), TimeUnit.MICROSECONDS)
        .join();
    return all;
  }

  /** Tries until the files are gone, or the rules have moved on. */
  private final class Removal {
    final String id;
    final long serial;
    final CompletableFuture<Void> done = new CompletableFuture<>();
    volatile @Nullable String failure;
    volatile @Nullable Path linked;

    Removal(String id, long serial) {
      this.id = id;
      this.serial = serial;
    }

    Removal start() {
      threads.execute(this::run);
      return this;
    }

    private void run() {
      String part = "the deleting of unpublished show " + id;
      try {
        for (long pauseMs = FIRST_RETRY_MS;
            !closed && access.rules().listing(id).serial() == serial && !attempt();
            pauseMs = Math.min(2 * pauseMs, LAST_RETRY_MS)) {
          parts.fails(part, String.valueOf(failure));
          Thread.sleep(pauseMs);
        }
        parts.works(part);
        done.complete(null);
      } catch (InterruptedException stopping) {
        Thread.currentThread().interrupt();
      }
    }

    /** The mark comes last, since a full disk has room for it only then. */
    private boolean attempt() {
      Digest show = Digest.parse(id);
      try {
        Verdict verdict = judge(show, serial);
        if (verdict != Verdict.UNKNOWN) {
          storage.remove(show, serial, origin).ifPresent(folder -> linked = folder);
        }
        // Beside a copy whose stamp reaches the serial, or is yet to come, a mark would settle it.
        long stamp = marks.stampOf(id);
        boolean mayMark = verdict != Verdict.UNKNOWN || (stamp > 0 && stamp < serial);
        if (mayMark && marks.latest(show) < serial) {
          marks.leave(show, serial);
        }
        return true;
      } catch (IOException | RuntimeException e) {
        failure = Causes.describe(e);
        return false;
      }
    }
  }
}
