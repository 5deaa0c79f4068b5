package com.lumendome.origin.publishing;

import com.lumendome.media.BadInputException;
import com.lumendome.origin.storage.EachSegment;
import com.lumendome.origin.storage.SegmentFiles;
import com.lumendome.origin.storage.ShowFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;

/**
 * The hidden folder in which a {@link ShowMaker} writes segments.
 *
 * @param shows the folder that the user knows
 * @param kept the segments that need not be written, since sound copies exist
 * @param progress is told how many segments are done or kept, on the publishing thread
 */
public record ShowDraft(Path shows, ShowFolder folder, Set<Integer> kept, IntConsumer progress) {
  /** Keeps the whole segments that an interrupted run left, which began at {@code from}. */
  public static ShowDraft resumed(Path shows, ShowFolder folder, int from, IntConsumer progress)
      throws IOException {
    int begun = from;
    while (Files.exists(folder.segment(begun))) {
      begun++;
    }
    Set<Integer> whole =
        EachSegment.matching(
            begun,
            _ -> {},
            segment -> segment >= from && new SegmentFiles(folder, segment).syncIfWhole());
    return new ShowDraft(shows, folder, whole, progress);
  }

  public boolean needs(int segment) {
    return !kept.contains(segment);
  }

  /** For a maker that reads its segments back: a repair keeps sound ones in another folder. */
  public ShowDraft keepingOnlyItsOwn() {
    Set<Integer> own =
        kept.stream()
            .filter(segment -> Files.exists(folder.index(segment)))
            .collect(Collectors.toSet());
    return new ShowDraft(shows, folder, own, progress);
  }

  /** Refuses a show whose missing segments, and so many bytes of work files, would not fit. */
  public void requireRoom(int segments, long segmentBytes, long workBytes) throws IOException {
    long needed = (segments - kept.size()) * segmentBytes + workBytes;
    long free = Files.getFileStore(folder.path()).getUsableSpace();
    if (needed > free) {
      throw new BadInputException(
          "the show needs %.1f GB, and %s has %.1f GB free"
              .formatted(needed / 1e9, shows, free / 1e9));
    }
  }
}
