package com.lumendome.traces.operator;

import com.lumendome.traces.LeftOutRun;
import com.lumendome.traces.disk.Layout;
import com.lumendome.traces.wire.Entry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Walks one store's entries in key order, fetching a page ahead. If the store fails, a spare of its
 * group carries on from the same key. With no spare left, it waits for a store that it has used, as
 * in a rolling restart. It takes none of the other cursor's, or one store could count as two.
 */
final class StoreCursor {
  record Row(byte[] key, Entry entry, boolean leftOut) {}

  private static final Duration PAUSE = Duration.ofMillis(200);

  private final StorePages pages;
  private final Duration patience;
  private final Queue<String> left = new ArrayDeque<>();
  private final Queue<String> unread;
  private final Map<String, String> failures;
  private final Deque<Row> rows = new ArrayDeque<>();
  private String store;
  private byte @Nullable [] lastKey;
  private CompletableFuture<List<Row>> next;
  private long answeredNs;
  private boolean ended;
  private boolean complete;

  /**
   * Takes its stores from {@code unread}, and tells {@code failures} why it left one. Both are
   * shared with the group's other cursor.
   */
  StoreCursor(
      StorePages pages, Queue<String> unread, Map<String, String> failures, Duration patience) {
    this.pages = pages;
    this.patience = patience;
    this.unread = unread;
    this.failures = failures;
    this.store = unread.remove();
    this.next = fetch(pages, store, null);
  }

  /** The next row, or null at the end. */
  @Nullable Row peek() {
    while (rows.isEmpty() && !ended) {
      try {
        rows.addAll(next.join());
        answeredNs = System.nanoTime();
        complete = rows.isEmpty();
        ended = complete;
        lastKey = complete ? lastKey : rows.getLast().key();
      } catch (CompletionException e) {
        if (!(e.getCause() instanceof IOException failure)) {
          throw e;
        }
        failures.put(store, String.valueOf(failure.getMessage()));
        changeStore();
      }
      if (!ended) {
        next = fetch(pages, store, lastKey);
      }
    }
    return rows.peek();
  }

  private void changeStore() {
    left.add(store);
    if (!unread.isEmpty()) {
      store = unread.remove();
    } else if (lastKey != null && System.nanoTime() - answeredNs < patience.toNanos()) {
      LockSupport.parkNanos(PAUSE.toNanos());
      store = left.remove();
    } else {
      ended = true;
    }
  }

  void skip() {
    rows.remove();
  }

  boolean ranOutOfStores() {
    return ended && !complete;
  }

  private static List<Row> rowsOf(List<Entry> page) {
    List<Row> rows = new ArrayList<>();
    boolean afterMark = false;
    for (Entry entry : page) {
      boolean isMark = entry.equals(LeftOutRun.MARK);
      if (!isMark) {
        rows.add(new Row(Layout.key(entry), entry, afterMark));
      }
      afterMark = isMark;
    }
    return rows;
  }

  private static CompletableFuture<List<Row>> fetch(
      StorePages pages, String store, byte @Nullable [] afterKey) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return rowsOf(pages.page(store, afterKey));
          } catch (IOException e) {
            throw new CompletionException(e);
          }
        },
        Thread::startVirtualThread);
  }
}
