package com.lumendome.traces.store;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import com.lumendome.media.CrowdMap;
import com.lumendome.media.Digest;
import com.lumendome.media.Grid;
import com.lumendome.media.Trace;
import com.lumendome.media.TraceChunk;
import com.lumendome.traces.StoreGroups;
import com.lumendome.traces.disk.KeptMaps.WindowMaps;
import com.lumendome.traces.wire.Entry;
import com.lumendome.traces.wire.MapWindow;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * A window's maps as they were just built.
 *
 * @param viewers whose traces went in
 */
record MapBuild(WindowMaps window, List<String> viewers) {
  /** Fifteen viewers give nearly all of a map's gain; the rest cover for those who leave early. */
  static final int VIEWERS = 48;

  private static final int SETTLED_VIEWERS = 32;

  /** Takes milliseconds, and touches nothing but its arguments, so any thread may run it. */
  static MapBuild of(MapWindow window, List<Entry> sample) {
    Map<String, List<TraceChunk>> chunks =
        sample.stream()
            .collect(
                groupingBy(
                    Entry::viewer,
                    mapping(entry -> TraceChunk.decode(((Entry.Chunk) entry).bytes()), toList())));
    List<String> viewers =
        chunks.keySet().stream().sorted(Comparator.comparingLong(StoreGroups::hash)).toList();
    List<Trace> traces =
        viewers.stream().map(v -> Trace.ofChunks(chunks.getOrDefault(v, List.of()))).toList();
    List<byte[]> maps = new ArrayList<>();
    boolean settled = true;
    for (int segment = window.firstSegment(); maps.size() < MapWindow.SEGMENTS; segment++) {
      long startUs = segment * Grid.SEGMENT_US;
      List<Trace> watching =
          traces.stream()
              .filter(trace -> trace.covers(startUs + Grid.SEGMENT_US / 2))
              .limit(VIEWERS)
              .toList();
      maps.add(CrowdMap.build(segment, watching).orElseGet(() -> new byte[0]));
      settled &= traces.stream().filter(trace -> trace.covers(startUs)).count() >= SETTLED_VIEWERS;
    }
    long version = Digest.of(maps.stream().map(Digest::of).toList()).word0();
    return new MapBuild(new WindowMaps(maps, version, settled), viewers);
  }
}
