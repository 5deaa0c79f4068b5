package com.lumendome.control.history;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The way by which a copy of the log came to its last entry. A log that is restored from a backup
 * uses indexes again, so an index names an entry only together with its <em>epoch</em>: the random
 * id of the entry with which a leader began its term, or of the start of a rebuilt log.
 *
 * <p>One thread changes it while any thread reads it.
 */
public final class Ancestry {
  /** Release 0.6.0 noted no epochs, and leaves them out of its snapshots. */
  public static final long NO_EPOCH = 0;

  /** Years of hourly elections, in 4 MB of a snapshot. Beyond that the oldest is forgotten. */
  private static final int MOST_SPANS = 40_000;

  /** The part in whose snapshot it is saved, since release 0.6.1 refuses an unknown part. */
  public interface Keeper {
    Ancestry ancestry();
  }

  /** One committed entry, in whichever log it was. */
  public record EntryName(long epoch, long index) {}

  /**
   * The indexes that an epoch has in this log.
   *
   * @param dropsRest whether release 0.6.1 began it with the operator's word to drop what other
   *     copies have
   * @param skipped if it begins a generation, the nodes that may hold changes which this log lacks
   */
  public record EpochSpan(
      long epoch,
      long first,
      long last,
      boolean dropsRest,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<String> skipped) {}

  private final SequencedMap<Long, EpochSpan> spans = new LinkedHashMap<>();
  private final NavigableMap<Long, Long> epochsByFirst = new TreeMap<>();
  private long end;

  /** Takes up saved spans, the oldest first. */
  public synchronized void addAll(List<EpochSpan> saved) {
    saved.forEach(this::add);
  }

  public synchronized List<EpochSpan> spans() {
    return List.copyOf(spans.values());
  }

  /** The ancestry that it will have once these entries are committed. */
  public synchronized Ancestry after(List<LoggedChange> entries) {
    Ancestry later = new Ancestry();
    later.addAll(spans());
    later.reach(end);
    entries.forEach(later::note);
    return later;
  }

  synchronized void note(LoggedChange entry) {
    if (entry.change().beginsTerm()) {
      add(new EpochSpan(entry.change().id(), entry.index(), entry.index(), false, null));
    } else {
      reach(entry.index());
    }
  }

  synchronized void add(EpochSpan span) {
    if (spans.put(span.epoch, span) == null) {
      epochsByFirst.put(span.first, span.epoch);
    }
    end = span.last;
    if (spans.size() > MOST_SPANS) {
      spans.pollFirstEntry();
      epochsByFirst.pollFirstEntry();
    }
  }

  synchronized void reach(long index) {
    end = index;
    if (!spans.isEmpty()) {
      EpochSpan open = spans.lastEntry().getValue();
      add(new EpochSpan(open.epoch, open.first, index, open.dropsRest, open.skipped));
    }
  }

  /** Names an entry that this copy has. */
  public synchronized EntryName nameOf(long index) {
    Map.Entry<Long, Long> begun = epochsByFirst.floorEntry(index);
    return new EntryName(begun == null ? NO_EPOCH : begun.getValue(), index);
  }

  /** Of an entry that this copy has. */
  public Generation generationOf(long index) {
    long number = index / LogPosition.GENERATION;
    return new Generation(number, nameOf(number * LogPosition.GENERATION).epoch());
  }

  /** The last entry of each of the latest epochs, the newest first. */
  public synchronized List<EntryName> latestEnds(int epochs) {
    return spans.sequencedValues().reversed().stream()
        .limit(epochs)
        .map(span -> new EntryName(span.epoch, span.last))
        .toList();
  }

  /** Whether that is one of this copy's entries. See {@link #sharedUpTo}. */
  public synchronized boolean has(EntryName entry) {
    return entry.index <= end && sharedUpTo(entry) == entry.index;
  }

  /**
   * The first entry of this log that was certainly made no earlier than one of a parted copy.
   *
   * <p>A rebuild halts what ran before it, so the present generation began after all that it lacks.
   * An earlier one may not have: the cluster may have gone to the other branch from there, and have
   * been restored to this one. Only an epoch that both branches have is known to have ended first.
   */
  public synchronized Optional<EntryName> firstNoEarlierThan(EntryName lost) {
    EpochSpan shared = spans.get(lost.epoch);
    if (shared != null && lost.index <= shared.last) {
      return Optional.of(lost);
    }
    long present = end / LogPosition.GENERATION;
    long first = shared == null ? present : shared.last / LogPosition.GENERATION + 1;
    for (long number = first; number <= present; number++) {
      EpochSpan start = spans.get(epochsByFirst.get(number * LogPosition.GENERATION));
      // One that skipped nobody may have founded a clone, beside which that epoch went on.
      if (start != null
          && start.skipped != null
          && (number == present || !start.skipped.isEmpty())) {
        return Optional.of(new EntryName(start.epoch, start.first));
      }
    }
    return Optional.empty();
  }

  /**
   * Up to which index this copy's entries are known to have come before that one, or to be it.
   * Where either side has no epoch, the index is taken at its word.
   */
  public synchronized long sharedUpTo(EntryName entry) {
    EpochSpan span = spans.get(entry.epoch);
    if (span != null) {
      return Math.min(entry.index, span.last);
    }
    long firstKnown = spans.isEmpty() ? end + 1 : spans.firstEntry().getValue().first;
    return entry.epoch == NO_EPOCH ? entry.index : Math.min(entry.index, firstKnown - 1);
  }

  /**
   * Whether this log may take the place of a copy that ends in that entry: it has the entry, or the
   * operator has since given it up.
   */
  public synchronized boolean mayReplace(EntryName last) {
    EntryName own = last.epoch == NO_EPOCH ? nameOf(last.index) : last;
    return (last.index <= end && sharedUpTo(own) == last.index)
        || spans.values().stream().anyMatch(span -> span.dropsRest && span.first > last.index);
  }

  /** Up to which index this copy and another have the same entries. */
  public long sharedWith(Ancestry other) {
    return other.spans().stream()
        .mapToLong(span -> sharedUpTo(new EntryName(span.epoch, span.last)))
        .max()
        .orElse(0);
  }

  /**
   * Whether this log went on without that node, after they had parted. Any other parted copy may be
   * from a clone of the cluster, whose denials must not be taken unasked.
   */
  public synchronized boolean awaits(String node, Ancestry its) {
    long shared = Math.max(sharedWith(its), sharedUpTo(its.nameOf(its.end)));
    return spans.values().stream()
        .anyMatch(
            span -> span.first > shared && span.skipped != null && span.skipped.contains(node));
  }
}
