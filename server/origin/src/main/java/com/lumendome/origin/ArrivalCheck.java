package com.lumendome.origin;

import com.lumendome.media.BadInputException;
import com.lumendome.media.SegmentIndex;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Whether a tool has finished copying a show in. To read every index would take too long, so sizes
 * are compared only where a copy breaks off: in the newest files, and in those that a full disk has
 * left empty.
 *
 * @param levels how many count, from the base layer up
 */
record ArrivalCheck(ShowFolder show, int segments, int levels) {
  /** More than the files that a copying tool writes at once. */
  private static final int NEWEST = 64;

  private record Written(int segment, long atMs) {}

  boolean passes() throws IOException {
    try {
      List<Written> all = new ArrayList<>();
      // From the end, which is likely to come last.
      for (int segment = segments - 1; segment >= 0; segment--) {
        long atMs = Long.MIN_VALUE;
        for (String name : StoredCopy.filesOf(segment).subList(0, 1 + levels)) {
          BasicFileAttributes file =
              Files.readAttributes(show.path().resolve(name), BasicFileAttributes.class);
          if (file.size() == 0 && isShort(segment)) {
            return false;
          }
          atMs = Math.max(atMs, file.lastModifiedTime().toMillis());
        }
        all.add(new Written(segment, atMs));
      }
      all.sort(Comparator.comparingLong(Written::atMs).reversed());
      for (Written newest : all.subList(0, Math.min(NEWEST, segments))) {
        if (isShort(newest.segment)) {
          return false;
        }
      }
      show.readCatalog();
      return true;
    } catch (NoSuchFileException | BadInputException unfinished) {
      return false;
    }
  }

  private boolean isShort(int segment) throws IOException {
    SegmentIndex index;
    try {
      index = show.readIndex(segment);
    } catch (BadInputException damaged) {
      return Files.size(show.index(segment)) < SegmentIndex.BYTES;
    }
    for (int level = 0; level < levels; level++) {
      if (Files.size(show.pack(segment, level)) < index.packBytes(level)) {
        return true;
      }
    }
    return false;
  }
}
