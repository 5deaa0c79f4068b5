package com.lumendome.traces.operator;

import com.lumendome.media.Digest;
import com.lumendome.state.erasures.Erasures;
import com.lumendome.traces.Deletes;
import com.lumendome.traces.StoreGroups;
import com.lumendome.traces.disk.Layout;
import com.lumendome.traces.upgrade.OldGroupList;
import com.lumendome.traces.wire.Entry.Chunk;
import com.lumendome.traces.wire.Entry.Tombstone;
import com.lumendome.traces.wire.ShowDelete;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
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
      Map<Digest, Integer> generations) {
    boolean isAt(StoreCursor.Row row) {
      return cursors.stream().anyMatch(cursor -> MergedRead.isAt(cursor, row));
    }
  }

  private final List<GroupRead> groups = new ArrayList<>();
  private final List<StoreCursor> cursors = new ArrayList<>();

  private final Set<String> doubts = new TreeSet<>();

  /** They sort before all chunks, so a store that has missed a delete cannot undo it. */
  private final Deletes deletes = new Deletes();

  private boolean leftOut;

  /** A chunk that was uploaded again may be in two generations. */
  private byte[] lastId = {};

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
      groups.add(new GroupRead(stores, pair, failures, new HashMap<>()));
      cursors.addAll(pair);
    }
  }

  /** Every delete that succeeded before this read began, if there are no {@link #gaps}. */
  public Deletes deletes() {
    for (StoreCursor.Row row;
        (row = least()) != null && row.entry() instanceof Tombstone tombstone; ) {
      deletes.learn(tombstone);
      ShowDelete whole = ShowDelete.in(tombstone).orElse(null);
      for (GroupRead group : groups) {
        if (whole != null && group.isAt(row)) {
          group.generations().merge(whole.show(), whole.generation(), Math::max);
        }
      }
      skip(row);
    }
    return deletes;
  }

  /** For when only the operator's file names the groups: counts any that it lacks as a gap. */
  MergedRead checkingGroups() {
    List<List<String>> asked = groups.stream().map(GroupRead::stores).toList();
    for (String name : OldGroupList.missingFrom(asked, deletes().all().stream())) {
      doubts.add("the stores know the trace group " + name + ", which this cluster file lacks");
    }
    return this;
  }

  /** Null at the end. */
  public @Nullable Chunk next() {
    deletes();
    for (StoreCursor.Row row; (row = least()) != null; ) {
      Chunk chunk = (Chunk) row.entry();
      byte[] id = Layout.withoutGeneration(row.key());
      if (deletes.hides(chunk)) {
        noteClashes(row);
      }
      if (!isDeleted(chunk) && !Arrays.equals(id, lastId)) {
        lastId = id;
        leftOut = isMarked(row);
        skip(row);
        return chunk;
      }
      skip(row);
    }
    return null;
  }

  /** Each store has carried out the log's deletes of shows, so one that it lacks is a lost one. */
  private boolean isDeleted(Chunk chunk) {
    int counted = deletes.generation(chunk.show());
    return deletes.refuses(chunk)
        || (chunk.generation() < counted && counted < Erasures.FIRST_GENERATION);
  }

  /** Whether a store has marked the last chunk of {@link #next} as left out of crowd maps. */
  boolean wasLeftOut() {
    return leftOut;
  }

  private boolean isMarked(StoreCursor.Row row) {
    return cursors.stream()
        .anyMatch(cursor -> isAt(cursor, row) && Objects.requireNonNull(cursor.peek()).leftOut());
  }

  /** Why chunks may be missing from what was read this far. */
  public List<String> gaps() {
    return Stream.concat(unread().stream(), doubts.stream()).toList();
  }

  /** A delete from before a rebuild, or one that the log has lost, need not cover another group. */
  private void noteClashes(StoreCursor.Row row) {
    Digest show = row.entry().show();
    int highest = deletes.generation(show);
    for (GroupRead group : groups) {
      if (group.generations().getOrDefault(show, 0) < highest && group.isAt(row)) {
        doubts.add(clash(group.stores(), show.toString()));
      }
    }
  }

  /** What to say of a group that lacks another's delete of a show. */
  public static String clash(List<String> group, String show) {
    return "%s holds chunks of show %s, and lacks a delete of it that another group has. Unless that is under way, they may have been saved since. If they are to go, run 'lumen traces delete' with --show %s"
        .formatted(StoreGroups.name(group), show, show);
  }

  /** For each group of which fewer than two stores were read this far, why. */
  public List<String> unread() {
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
