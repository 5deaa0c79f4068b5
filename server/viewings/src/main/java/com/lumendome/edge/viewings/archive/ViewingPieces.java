package com.lumendome.edge.viewings.archive;

import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * Joins to its viewing each {@link ViewingRecord#piece}. Only a report names a viewing in full. A
 * connection that ended before one goes by the mark in its hello, or else by its time.
 */
public final class ViewingPieces {
  /** A report may have been held up on its way, and a player that moves is briefly at two sites. */
  static final long SLACK_MS = 2_000;

  /** A site ends a line so long after it has last heard the player. */
  static final long UNNOTICED_MS = 4_000;

  /** A player that has lost its site finds another within this time, or its viewer gives up. */
  static final long GAP_MS = 120_000;

  private static final Comparator<ViewingRecord> BY_START =
      Comparator.comparingLong(ViewingRecord::started);

  private ViewingPieces() {}

  /** In the order of their starts. A piece that fits no viewing is one itself. */
  public static List<ViewingRecord> join(Collection<ViewingRecord> records) {
    return records.stream()
        .collect(groupingBy(it -> List.of(it.viewer(), it.cid())))
        .values()
        .stream()
        .flatMap(own -> joinOwn(own.stream().sorted(BY_START).toList()).stream())
        .sorted(BY_START)
        .toList();
  }

  private static List<ViewingRecord> joinOwn(List<ViewingRecord> sorted) {
    List<ViewingRecord> joined = new ArrayList<>(sorted);
    joined.removeIf(it -> it.piece() != null);
    for (ViewingRecord piece : sorted.stream().filter(it -> it.piece() != null).toList()) {
      int at = last(joined, viewing -> isMarkedFor(piece, viewing));
      at = at >= 0 ? at : last(joined, viewing -> fallsIn(piece, viewing));
      if (at < 0) {
        joined.add(piece);
      } else {
        joined.set(at, joined.get(at).with(piece));
      }
    }
    return joined;
  }

  private static int last(List<ViewingRecord> viewings, Predicate<ViewingRecord> wanted) {
    int at = viewings.size() - 1;
    while (at >= 0 && !wanted.test(viewings.get(at))) {
      at--;
    }
    return at;
  }

  private static boolean isMarkedFor(ViewingRecord piece, ViewingRecord viewing) {
    String name = viewing.sid() == null ? viewing.mark() : viewing.sid();
    return piece.mark() != null && name != null && name.endsWith(piece.mark());
  }

  private static boolean fallsIn(ViewingRecord piece, ViewingRecord viewing) {
    boolean goesOn = ViewingRecord.LATER.equals(piece.piece()) && !viewing.wasLeft();
    return viewing.sid() != null
        && piece.started() >= viewing.started() - SLACK_MS
        && piece.started() <= viewing.ts() + (goesOn ? GAP_MS : 0);
  }
}
