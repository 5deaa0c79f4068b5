package com.lumendome.origin.publishing;

import com.lumendome.host.Causes;
import com.lumendome.origin.OriginServer;
import com.lumendome.origin.storage.ShowStorage;
import com.lumendome.origin.storage.StorageThreads;
import com.lumendome.origin.storage.StoredCopy;
import com.lumendome.origin.storage.StoredShows;
import com.lumendome.state.catalogue.ShowEntry;
import com.lumendome.transport.FailingParts;
import com.lumendome.transport.http.HttpError;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Deletes from an origin's storage the copies that the catalogue has withdrawn. */
public final class Unpublisher implements AutoCloseable {
  /** The operator's command waits 15 s, of which the change may take 3 to get here. */
  private static final Duration REPORT_WAIT = Duration.ofSeconds(8);

  private static final long FIRST_RETRY_MS = 100;
  private static final long LAST_RETRY_MS = 15_000;
  private static final int SHOWS_AT_ONCE = 16;
  private static final Pattern ID = Pattern.compile("[0-9a-f]{64}");

  private final ShowStorage storage;
  private final StorageThreads threads;
  private final StoredShows stored;
  private final FailingParts parts;
  private final Semaphore turns = new Semaphore(SHOWS_AT_ONCE);

  /** The latest for each show. */
  private final Map<String, Removal> removals = new ConcurrentHashMap<>();

  private volatile boolean closed;

  public Unpublisher(
      ShowStorage storage, StorageThreads threads, StoredShows stored, FailingParts parts) {
    this.storage = storage;
    this.threads = threads;
    this.stored = stored;
    this.parts = parts;
  }

  /** Looks at each of these names that may be a withdrawn copy, or what a removal has left. */
  public void review(List<String> names) {
    for (String name : names) {
      Matcher id = ID.matcher(name);
      if (id.find()) {
        ShowEntry show = stored.catalogue().listing(id.group());
        Removal last = removals.get(show.id());
        if (show.serial() > 0
            && (show.unpublished() || !name.equals(stored.folderOf(show)))
            && (last == null || last.done.isDone())) {
          begin(show, false);
        }
      }
    }
  }

  /** For the command that has just unpublished these. Throws status 500 if a removal fails. */
  public Optional<String> workLeft(List<String> ids) {
    List<Removal> all =
        ids.stream().map(id -> begin(stored.catalogue().listing(id), true)).toList();
    CompletableFuture.allOf(
            all.stream().map(each -> each.done).toArray(CompletableFuture<?>[]::new))
        .completeOnTimeout(null, REPORT_WAIT.toMillis(), TimeUnit.MILLISECONDS)
        .join();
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
    for (Removal removal : all) {
      if (removal.heldBack) {
        return Optional.of(
            "keeps a copy of "
                + removal.id
                + " off sale, which may be newer than this command; repeat it to delete that");
      }
    }
    List<String> kept =
        all.stream().flatMap(each -> Stream.ofNullable(each.linked)).map(Path::toString).toList();
    return kept.isEmpty()
        ? Optional.empty()
        : Optional.of(OriginServer.ONLY_A_LINK + String.join(", ", kept));
  }

  @Override
  public void close() {
    closed = true;
  }

  /** One that is under way goes on, and looks once more when it has ended. */
  private Removal begin(ShowEntry show, boolean ordered) {
    return removals.compute(
        show.id(),
        (id, last) -> {
          if (last != null && last.extend(show.serial(), ordered)) {
            return last;
          }
          Removal next = new Removal(id, show.serial(), ordered);
          next.linked = last != null && last.serial == show.serial() ? last.linked : null;
          threads.execute(next::run);
          return next;
        });
  }

  /** Tries until the withdrawn copies of one show are gone. */
  private final class Removal {
    final String id;
    final CompletableFuture<Void> done = new CompletableFuture<>();
    volatile long serial;

    /** The operator's command is waiting, so files that have no date yet came before it. */
    volatile boolean ordered;

    volatile boolean heldBack;
    volatile @Nullable String failure;
    volatile @Nullable Path linked;

    /** Guarded by this. */
    private boolean again;

    Removal(String id, long serial, boolean ordered) {
      this.id = id;
      this.serial = serial;
      this.ordered = ordered;
    }

    synchronized boolean extend(long newSerial, boolean nowOrdered) {
      if (done.isDone()) {
        return false;
      }
      serial = newSerial;
      ordered |= nowOrdered;
      again = true;
      return true;
    }

    private synchronized boolean finish() {
      boolean finished = !again && done.complete(null);
      again = false;
      return finished;
    }

    private void run() {
      String part = "the deleting of unpublished show " + id;
      try {
        do {
          for (long pauseMs = FIRST_RETRY_MS;
              !closed && !attempt();
              pauseMs = Math.min(2 * pauseMs, LAST_RETRY_MS)) {
            parts.fails(part, String.valueOf(failure));
            Thread.sleep(pauseMs);
          }
          parts.works(part);
        } while (!finish());
      } catch (InterruptedException stopping) {
        Thread.currentThread().interrupt();
      }
    }

    private boolean attempt() throws InterruptedException {
      turns.acquire();
      try {
        removeCopies();
        failure = null;
        return true;
      } catch (IOException | RuntimeException e) {
        failure = Causes.describe(e);
        return false;
      } finally {
        turns.release();
      }
    }

    private void removeCopies() throws IOException {
      List<String> folders = storage.foldersOf(id);
      boolean kept = false;
      for (String folder : folders) {
        storage.remove(folder, copy -> isWithdrawn(copy, folders)).ifPresent(to -> linked = to);
        if (new StoredCopy(storage, folder).date().isPresent()) {
          kept = true;
        } else {
          stored.forget(folder);
        }
      }
      heldBack = kept && stored.catalogue().listing(id).unpublished();
    }

    private boolean isWithdrawn(String folder, List<String> all) throws IOException {
      ShowEntry show = stored.catalogue().listing(id);
      boolean current = folder.equals(show.folder());
      boolean setAside = folder.startsWith(".");
      if (!setAside && !show.unpublished() && (current || !all.contains(show.folder()))) {
        return false;
      }
      StoredCopy copy = new StoredCopy(storage, folder);
      return copy.isWithdrawn(show)
          || ((setAside || (ordered && !current)) && copy.date().isEmpty());
    }
  }
}
