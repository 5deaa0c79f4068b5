package com.lumendome.packager.encode;

import com.lumendome.media.Digest;
import com.lumendome.media.Grid;
import com.lumendome.media.SegmentIndex;
import com.lumendome.origin.storage.EachSegment;
import com.lumendome.origin.storage.ShowFolder;
import java.io.IOException;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What a manifest needs of a folder's segments.
 *
 * @param packBytes by segment and level
 */
public record StoredSizes(List<Digest> digests, List<List<Integer>> packBytes) {
  private record OfSegment(Digest digest, List<Integer> packBytes) {}

  public static StoredSizes read(ShowFolder folder, int segments) throws IOException {
    List<OfSegment> all =
        EachSegment.map(
            segments,
            _ -> {},
            segment -> {
              SegmentIndex index = folder.readIndex(segment);
              return new OfSegment(
                  index.digest(),
                  IntStream.range(0, Grid.LEVELS).mapToObj(index::packBytes).toList());
            });
    return new StoredSizes(
        all.stream().map(OfSegment::digest).toList(),
        all.stream().map(OfSegment::packBytes).toList());
  }

  public static List<Integer> meanKilobytes(List<List<Integer>> packBytes) {
    return IntStream.range(0, Grid.LEVELS)
        .mapToObj(level -> kilobytes(ofLevel(packBytes, level).getAverage()))
        .toList();
  }

  public static int peakBaseKilobytes(List<List<Integer>> packBytes) {
    return kilobytes(ofLevel(packBytes, Grid.BASE_LEVEL).getMax());
  }

  private static IntSummaryStatistics ofLevel(List<List<Integer>> packBytes, int level) {
    return packBytes.stream().mapToInt(packs -> packs.get(level)).summaryStatistics();
  }

  private static int kilobytes(double bytes) {
    return (int) Math.ceil(bytes / 1e3);
  }
}
