package com.lumendome.edge.viewings.archive;

import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * Joins to its viewing each {@link ViewingRecord#piece}. Only a report names a viewing, so a site
 * cannot tell whose a connection was that ended before one.
 */
public final class ViewingPieces {
  /** A viewing's start is reckoned from a report, which may have been held up on its way. */
  private static final long SLACK_MS = 2_000;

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
    int wholes = joined.size();
    for (ViewingRecord piece : sorted.stream().filter(it -> it.piece() != null).toList()) {
      int at = wholes - 1;
      while (at >= 0 && !fits(piece, joined.get(at))) {
        at--;
      }
      if (at < 0) {
        joined.add(piece);
      } else {
        joined.set(at, joined.get(at).with(piece));
      }
    }
    return joined;
  }

  private static boolean fits(ViewingRecord piece, ViewingRecord viewing) {
    boolean goesOn =
        ViewingRecord.LATER.equals(piece.piece())
            && !List.of(Ending.LEFT.word(), Ending.FINISHED.word()).contains(viewing.end());
    return viewing.sid() != null
        && piece.started() >= viewing.started() - SLACK_MS
        && piece.started() <= viewing.ts() + (goesOn ? GAP_MS : 0);
  }
}
