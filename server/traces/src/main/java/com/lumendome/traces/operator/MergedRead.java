package com.lumendome.traces.operator;

import com.lumendome.traces.DeleteHistory;
import com.lumendome.traces.Deletes;
import com.lumendome.traces.KnownGroups;
import com.lumendome.traces.wire.Entry;
import com.lumendome.traces.wire.Entry.Chunk;
import com.lumendome.traces.wire.Entry.Tombstone;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Every saved chunk once, in key order. A saved chunk is on two of its group's three stores, so any
 * two that have caught up hold it between them. Every group is read, since a viewer's chunks stay
 * where they are when a group is added.
 */
public final class MergedRead {
  private record GroupRead(
      List<String> stores,
      List<StoreCursor> cursors,
      Map<String, String> failures,
      DeleteHistory history) {
    boolean isAt(StoreCursor.Row row) {
      return cursors.stream().anyMatch(cursor -> MergedRead.isAt(cursor, row));
    }
  }

  private final List<GroupRead> groups = new ArrayList<>();
  private final List<StoreCursor> cursors = new ArrayList<>();

  private final Set<String> clashes = new TreeSet<>();
  private final Set<List<String>> compared = new HashSet<>();

  /** They sort before all chunks, so a store that has missed a delete cannot undo it. */
  private final Deletes deletes = new Deletes();

  private boolean leftOut;

  public MergedRead(List<List<String>> storeGroups, StorePages pages) {
    this(storeGroups, pages, Duration.ZERO);
  }

  /** A read that has begun waits for up to {@code patience} for a store to come back. */
  MergedRead(List<List<String>> storeGroups, StorePages pages, Duration patience) {
    for (List<String> stores : storeGroups) {
      Queue<String> unread = new ArrayDeque<>(stores);
      Map<String, String> failures = new LinkedHashMap<>();
      List<StoreCursor> pair =
          List.of(
              new StoreCursor(pages, unread, failures, patience),
              new StoreCursor(pages, unread, failures, patience));
      groups.add(new GroupRead(stores, pair, failures, new DeleteHistory()));
      cursors.addAll(pair);
    }
  }

  /** Every delete that succeeded before this read began, if there are no {@link #gaps}. */
  public Deletes deletes() {
    for (StoreCursor.Row row;
        (row = least()) != null && row.entry() instanceof Tombstone tombstone; ) {
      deletes.learn(tombstone);
      for (GroupRead group : groups) {
        if (group.isAt(row)) {
          group.history().learn(tombstone);
        }
      }
      skip(row);
    }
    return deletes;
  }

  /** Null at the end. */
  public @Nullable Chunk next() {
    return nextUnless(deletes::hides);
  }

  /** Like {@link #next}, but with the chunks of viewers whose bans have no name yet. */
  @Nullable Chunk nextHeld() {
    return nextUnless(entry -> deletes.eraserOf(entry) != null);
  }

  private @Nullable Chunk nextUnless(Predicate<Entry> isHidden) {
    deletes();
    for (StoreCursor.Row row; (row = least()) != null; ) {
      boolean hidden = isHidden.test(row.entry());
      if (hidden || deletes.generation(row.entry().show()) > 0) {
        noteClashes(row);
      }
      if (!hidden) {
        leftOut = isMarked(row);
        skip(row);
        return (Chunk) row.entry();
      }
      skip(row);
    }
    return null;
  }

  /** Whether a store has marked the last chunk of {@link #next} as left out of crowd maps. */
  boolean wasLeftOut() {
    return leftOut;
  }

  private boolean isMarked(StoreCursor.Row row) {
    return cursors.stream()
        .anyMatch(cursor -> isAt(cursor, row) && Objects.requireNonNull(cursor.peek()).leftOut());
  }

  /** For each group of which fewer than two stores were read this far, why. */
  public List<String> gaps() {
    List<List<String>> listed = groups.stream().map(GroupRead::stores).toList();
    return Stream.of(unread(), unlisted(deletes.knownGroups().names(), listed), clashes)
        .flatMap(Collection::stream)
        .toList();
  }

  /**
   * Call for a chunk that a delete hides or seems to precede, since a rebuild may lie between them.
   */
  private void noteClashes(StoreCursor.Row row) {
    for (GroupRead holder : groups) {
      if (!holder.isAt(row) || !compared.add(holder.stores())) {
        continue;
      }
      for (GroupRead other : groups) {
        if (!holder.equals(other) && holder.history().clashesWith(other.history())) {
          clashes.add(
              DeleteHistory.advice(
                  "the disks of %s and of %s"
                      .formatted(
                          KnownGroups.name(holder.stores()), KnownGroups.name(other.stores()))));
        }
      }
    }
  }

  /** What to say of each group that the stores know and the cluster file does not. */
  static List<String> unlisted(Collection<String> known, List<List<String>> listed) {
    List<String> names = listed.stream().map(KnownGroups::name).toList();
    return known.stream()
        .filter(group -> !names.contains(group))
        .map(
            group ->
                ("the cluster file lacks the trace group %s. Use the newest file, or, if that group"
                        + " is gone for good, see 'lumen traces forget'")
                    .formatted(group))
        .toList();
  }

  private List<String> unread() {
    return groups.stream()
        .filter(group -> group.cursors().stream().anyMatch(StoreCursor::ranOutOfStores))
        .map(
            group ->
                "fewer than two of %s could be read (%s)"
                    .formatted(
                        String.join(", ", group.stores()),
                        String.join("; ", group.failures().values())))
        .toList();
  }

  private StoreCursor.@Nullable Row least() {
    StoreCursor.Row least = null;
    for (StoreCursor cursor : cursors) {
      StoreCursor.Row row = cursor.peek();
      if (row != null && (least == null || Arrays.compareUnsigned(row.key(), least.key()) < 0)) {
        least = row;
      }
    }
    return least;
  }

  private void skip(StoreCursor.Row least) {
    for (StoreCursor cursor : cursors) {
      if (isAt(cursor, least)) {
        cursor.skip();
      }
    }
  }

  private static boolean isAt(StoreCursor cursor, StoreCursor.Row wanted) {
    StoreCursor.Row row = cursor.peek();
    return row != null && Arrays.equals(row.key(), wanted.key());
  }
}
