package com.lumendome.edge.viewings.archive;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The stalls of one viewing, as one site hears of them, or as all its sites' lines have them. */
public final class StallHistory {
  /** In one site's line. Further ones are added to the last. */
  public static final int MAX_IN_A_LINE = 64;

  /** A stall is put down to what ended a connection no longer than this before or after. */
  private static final long NEAR_MS = 60_000;

  private final List<RecordedStall> stalls = new ArrayList<>(0);

  /** Of the last stall, whose parts come in several reports. Its longest part gives its cause. */
  private final Map<StallCause, Long> msByCause = new EnumMap<>(StallCause.class);

  /** Takes the viewing's totals, with that stretch. */
  public void note(Stretch stretch, int bsa, int bsda, StallCause cause, long atMs) {
    // A report replaces what was estimated when an earlier connection ended.
    stalls.removeIf(it -> it.bsa() > bsa);
    long beganMs = atMs;
    long from = bsda - stretch.stalledMs();
    if (!stalls.isEmpty() && (stalls.getLast().bsa() == bsa || stalls.size() == MAX_IN_A_LINE)) {
      RecordedStall begun = stalls.removeLast();
      beganMs = begun.at();
      from = (long) begun.bsda() - begun.ms();
    } else {
      msByCause.clear();
    }
    msByCause.merge(cause, stretch.stalledMs(), Long::sum);
    StallCause most = Collections.max(msByCause.entrySet(), Map.Entry.comparingByValue()).getKey();
    stalls.add(
        new RecordedStall(beganMs, Math.clamp(bsda - from, 0, bsda), most.word(), bsa, bsda));
  }

  public List<RecordedStall> list() {
    return List.copyOf(stalls);
  }

  /** Those of all the lines. With none missing, they add up to the totals of the {@code last}. */
  public static List<RecordedStall> of(
      Collection<ViewingRecord> lines, ViewingRecord last, List<ViewingRecord.Trouble> troubles) {
    Map<Integer, List<RecordedStall>> byNumber =
        lines.stream()
            .flatMap(line -> line.stalls().stream())
            .filter(it -> it.bsa() <= last.bsa())
            .collect(Collectors.groupingBy(RecordedStall::bsa, TreeMap::new, Collectors.toList()));
    List<RecordedStall> joined = new ArrayList<>();
    for (List<RecordedStall> parts : byNumber.values()) {
      int before = joined.isEmpty() ? 0 : joined.getLast().bsda();
      int from = parts.stream().mapToInt(it -> it.bsda() - it.ms()).min().orElseThrow();
      int until =
          Math.min(last.bsda(), parts.stream().mapToInt(RecordedStall::bsda).max().orElseThrow());
      long at = parts.stream().mapToLong(RecordedStall::at).min().orElseThrow();
      String cause =
          parts.stream()
              .filter(it -> !it.cause().equals(StallCause.BEFORE.word()))
              .max(Comparator.comparingInt(RecordedStall::ms))
              .map(RecordedStall::cause)
              .orElseGet(() -> troubleNear(at, until - from, troubles));
      joined.add(
          new RecordedStall(
              at,
              Math.max(0, until - Math.max(before, from)),
              cause,
              parts.getFirst().bsa(),
              until));
    }
    return joined;
  }

  /** A site that noted no trouble has crashed, or has not let the viewer in. */
  private static String troubleNear(
      long atMs, int stalledMs, List<ViewingRecord.Trouble> troubles) {
    return troubles.stream()
        .filter(it -> Math.abs(it.at() - atMs) <= NEAR_MS + stalledMs)
        .min(Comparator.comparingLong(it -> Math.abs(it.at() - atMs)))
        .map(ViewingRecord.Trouble::cause)
        .orElse(StallCause.SITE.word());
  }
}
