package com.lumendome.control.wire;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.lumendome.control.LogUnavailableException;
import com.lumendome.control.history.LogDisk;
import com.lumendome.control.history.LogHistory;
import com.lumendome.control.history.LogPosition;
import com.lumendome.control.history.LogSnapshot;
import com.lumendome.control.history.SnapshotBytes;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Both ends of the numbered feed, by which a node gets another's snapshot and entries. */
public final class LogFeed {
  /** An answer that stays silent for this long is given up. */
  static final int SILENCE_MS = 1_000;

  public static final int HOLD_MS = 1_000;
  private static final int PIECE_BYTES = 1 << 20;

  /** A piece that is lost must not cost the hundreds before it. */
  private static final int PIECE_TRIES = 3;

  private record Held(LogCall.Feed asked, CompletableFuture<FeedPage> answer) {}

  private final LogHost host;
  private final LogDisk disk;
  private final Function<LogCall.Feed, FeedPage> pages;
  private final Set<Held> held = new LinkedHashSet<>();

  public LogFeed(
      LogHost host,
      LogDisk disk,
      Supplier<LogSnapshot> snapshot,
      Function<LogCall.Feed, FeedPage> pages) {
    this.host = host;
    this.disk = disk;
    this.pages = pages;
    host.serve(LogCall.FEED, this::answer);
    host.serve(LogCall.PIECE, asked -> piece(snapshot.get(), asked));
  }

  /** Answers those who wait, if there is news for them. */
  public void wake() {
    for (Held each : List.copyOf(held)) {
      FeedPage page = pages.apply(each.asked());
      if (!page.isIdle()) {
        held.remove(each);
        each.answer().complete(page);
      }
    }
  }

  private CompletableFuture<FeedPage> answer(LogCall.Feed asked) {
    FeedPage page = pages.apply(asked);
    if (!page.isIdle() || asked.holdMs() <= 0) {
      return completedFuture(page);
    }
    CompletableFuture<FeedPage> answer = new CompletableFuture<>();
    held.add(new Held(asked, answer));
    host.after(
        Math.min(asked.holdMs(), HOLD_MS),
        () -> {
          if (held.remove(new Held(asked, answer))) {
            answer.complete(pages.apply(asked));
          }
        });
    return answer;
  }

  private CompletableFuture<byte[]> piece(LogSnapshot snapshot, LogCall.Piece asked) {
    SnapshotBytes all = snapshot.bytes();
    int from = asked.offset();
    return snapshot.at().index() == asked.snapshotIndex() && from >= 0 && from < all.length()
        ? host.aside(() -> all.from(from).readNBytes(PIECE_BYTES))
        : failedFuture(new LogUnavailableException("it has another snapshot by now"));
  }

  public CompletableFuture<FeedPage> ask(String source, LogCall.Feed asked) {
    return host.ask(source, LogCall.FEED, asked, asked.holdMs() + SILENCE_MS);
  }

  /** Fetches the snapshot that a page names. */
  public CompletableFuture<LogSnapshot> download(String source, FeedPage page) {
    SnapshotBytes.Writer writer = disk.newSnapshot(page.snapshot(), page.members());
    return fill(source, page, writer)
        .thenApply(bytes -> new LogSnapshot(page.snapshot(), page.members(), bytes))
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                writer.abandon();
              }
            });
  }

  private CompletableFuture<SnapshotBytes> fill(
      String source, FeedPage page, SnapshotBytes.Writer into) {
    if (into.length() >= page.snapshotBytes()) {
      return host.aside(into::finish);
    }
    LogCall.Piece next = new LogCall.Piece(page.snapshot().index(), into.length());
    return fetch(source, next, into.length() == 0 ? 1 : PIECE_TRIES)
        .thenCompose(
            piece ->
                host.aside(
                    () -> {
                      into.write(piece);
                      return into;
                    }))
        .thenCompose(_ -> fill(source, page, into));
  }

  private CompletableFuture<byte[]> fetch(String source, LogCall.Piece piece, int tries) {
    return host.ask(source, LogCall.PIECE, piece, 3 * SILENCE_MS)
        .exceptionallyCompose(
            failure -> tries > 1 ? fetch(source, piece, tries - 1) : failedFuture(failure));
  }

  /**
   * Fetches another node's whole log, at least as far as {@code goal}. What {@code into} has of it
   * already is used, and {@code into} is changed.
   *
   * @param uncommitted see {@link LogCall.Feed}
   */
  public CompletableFuture<LogHistory> copy(
      String source, LogHistory into, LogPosition goal, boolean uncommitted) {
    // A member hears of a commit a moment after the leader.
    int holdMs = into.last().compareTo(goal) < 0 && !uncommitted ? HOLD_MS : 0;
    return ask(source, new LogCall.Feed(into.last(), uncommitted, holdMs))
        .thenCompose(
            page -> {
              if (page.fit() != FeedPage.Fit.ON_IT) {
                return download(source, page)
                    .thenCompose(
                        snapshot -> copy(source, new LogHistory(snapshot), goal, uncommitted));
              }
              page.entries().forEach(into::put);
              if (into.last().compareTo(goal) >= 0) {
                return completedFuture(into);
              }
              return page.entries().isEmpty()
                  ? failedFuture(new LogUnavailableException(source + " has less than it said"))
                  : copy(source, into, goal, uncommitted);
            });
  }
}
