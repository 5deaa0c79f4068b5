package com.lumendome.origin.storage;

import static com.lumendome.media.Grid.BASE_LEVEL;
import static com.lumendome.media.Grid.TOP_LEVEL;

import com.lumendome.media.BadInputException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SequencedSet;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Finds out whether a show's folder has all its files, at their lengths. Only the files decide
 * that. A changed stamp or a suspicion says merely when to look, since a two-hour show has 50,000
 * of them. Any thread may use it, but only one at a time may {@link #check} a folder.
 */
public final class FolderChecks {
  static final int EVERY_SEGMENT = Integer.MAX_VALUE;

  /** No folder has this stamp, so the next start checks again one that is noted with it. */
  private static final String FLAWED = "flawed";

  enum Verdict {
    WHOLE,
    /** It has been whole, and can still be played: a few blurred tiles are better than no sale. */
    LACKS_SHARP_TILES,
    UNFIT
  }

  /** Where the last check found a file short, and the folder's stamp at that time. */
  private record Gap(int segment, String stamp) {}

  private final ShowStorage storage;
  private final CheckedFolders checked;
  private final Map<String, Gap> gaps = new ConcurrentHashMap<>();
  private final Map<String, Integer> suspects = new ConcurrentHashMap<>();

  /**
   * The ids of shows that were sold since their last look, the earliest first. Guarded by itself.
   */
  private final SequencedSet<String> sold = new LinkedHashSet<>();

  FolderChecks(ShowStorage storage, CheckedFolders checked) {
    this.storage = storage;
    this.checked = checked;
  }

  boolean hasGap(String folder) {
    return gaps.containsKey(folder);
  }

  /** The next check looks at this segment, and at all the others if it is worse than was known. */
  public void suspect(String folder, int segment) {
    if (checked.contains(folder)) {
      suspects.put(folder, segment);
    }
  }

  /** Looks for grounds to {@link #suspect} some segments. */
  void inspect(String folder, int from, int count) throws IOException {
    try {
      newGap(folder, from, count).ifPresent(segment -> suspect(folder, segment));
    } catch (NoSuchFileException | BadInputException inManifestOrCatalog) {
      suspect(folder, from);
    }
  }

  /** The same, but quickly, and only in what a show cannot play without. */
  public void inspectBases(String folder, int from, int count) throws IOException {
    for (int segment = from; segment < from + count; segment++) {
      if (storage.hasShortBase(folder, segment)) {
        suspect(folder, segment);
        return;
      }
    }
  }

  void noteSale(String id) {
    synchronized (sold) {
      sold.add(id);
    }
  }

  Optional<String> takeSold() {
    synchronized (sold) {
      return sold.isEmpty() ? Optional.empty() : Optional.of(sold.removeFirst());
    }
  }

  /** Whether a check may find that a whole folder is no longer so. */
  boolean isDue(String folder) {
    try {
      return suspects.containsKey(folder) || !checked.hasStamp(folder, storage.stamp(folder));
    } catch (IOException theCheckWillSayWhy) {
      return true;
    }
  }

  Verdict check(String folder) throws IOException {
    String stamp = storage.stamp(folder);
    Integer suspect = suspects.remove(folder);
    Gap known = gaps.get(folder);
    OptionalInt worse = suspect == null ? OptionalInt.empty() : newGap(folder, suspect, 1);
    if (worse.isEmpty() && known == null && checked.hasStamp(folder, stamp)) {
      return Verdict.WHOLE;
    }
    int from = worse.orElse(known == null ? 0 : known.segment);
    OptionalInt found = storage.shortSegment(folder, from, EVERY_SEGMENT, TOP_LEVEL);
    if (found.isEmpty()) {
      gaps.remove(folder);
      checked.add(folder, stamp);
      return Verdict.WHOLE;
    }
    Gap gap = new Gap(found.getAsInt(), stamp);
    if (checked.contains(folder) && (worse.isPresent() || !gap.equals(known))) {
      checked.add(folder, FLAWED);
      if (storage.shortSegment(folder, gap.segment, EVERY_SEGMENT, BASE_LEVEL).isPresent()) {
        checked.remove(folder);
      }
    }
    gaps.put(folder, gap);
    return checked.contains(folder) ? Verdict.LACKS_SHARP_TILES : Verdict.UNFIT;
  }

  void forget(String folder) {
    checked.remove(folder);
    gaps.remove(folder);
    suspects.remove(folder);
  }

  private OptionalInt newGap(String folder, int from, int count) throws IOException {
    return storage.shortSegment(folder, from, count, hasGap(folder) ? BASE_LEVEL : TOP_LEVEL);
  }
}
