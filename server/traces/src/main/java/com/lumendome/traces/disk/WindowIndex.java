package com.lumendome.traces.disk;

import com.lumendome.media.CrowdMap;
import com.lumendome.media.Digest;
import com.lumendome.media.Grid;
import com.lumendome.media.TraceChunk;
import com.lumendome.traces.Deletes;
import com.lumendome.traces.disk.Storage.Change;
import com.lumendome.traces.wire.Entry;
import com.lumendome.traces.wire.MapWindow;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a few of the viewers who watched each second of a window, at a cost that is bounded however
 * long the show is and however many watched it.
 */
public final class WindowIndex {
  private static final int SEGMENT_MS = (int) (Grid.SEGMENT_US / 1000);
  private static final int WINDOW_MS = MapWindow.SEGMENTS * SEGMENT_MS;
  private static final int CONTEXT_MS = (int) (CrowdMap.CONTEXT_US / 1000);

  /** A full chunk of one sample a second touches this many; one that leaps about gets no more. */
  private static final int MAX_WINDOWS_OF_CHUNK = TraceChunk.MAX_SAMPLES / MapWindow.SEGMENTS + 2;

  /** Room for chunks of one second each. A viewer's further ones in a window are ignored. */
  private static final int MAX_CHUNKS_IN_WINDOW = MapWindow.SEGMENTS + 2;

  /**
   * Windows that share a row in the list of viewings. That list is spread over the show, so every
   * delete rewrites much of it, and it must be small: this makes it a 1,400th of the chunks.
   */
  private static final int WINDOWS_A_STRETCH = 16;

  /** Viewers who are of no use for a window are passed over, but not without end. */
  private static final int SEEKS_A_VIEWER = 16;

  private static final int ROWS_A_SEEK = 16;

  /** Of one viewer in one window, as after reloads or with a ticket for each song. */
  private static final int VIEWINGS_A_VIEWER = 16;

  /** So many give nearly all of a map's gain. A second that has fewer is searched for. */
  private static final int ENOUGH_VIEWERS = 15;

  /** That search looks at so many of the window's viewers at most, since uploads wait for it. */
  private static final int FARTHEST = 3_072;

  private static final int ALL_SECONDS = (1 << MapWindow.SEGMENTS) - 1;

  /** A viewing's chunks in and near a window, and a bit for each of its seconds that they span. */
  private record Around(List<byte[]> chunkKeys, int seconds) {}

  private final Storage storage;
  private final HeldEntries held;
  private final String viewerPrefix;
  private final Supplier<Deletes> deletes;

  WindowIndex(HeldEntries held, String viewerPrefix, Supplier<Deletes> deletes) {
    this.deletes = deletes;
    this.storage = held.storage();
    this.held = held;
    this.viewerPrefix = viewerPrefix;
  }

  /**
   * The chunks of the first {@code viewers} viewers, with their context, and of further ones for
   * the seconds that few of those have watched.
   */
  public List<Entry> sample(MapWindow window, int viewers, int maxBytes) {
    int enough = Math.min(viewers, ENOUGH_VIEWERS);
    int[] watchers = new int[MapWindow.SEGMENTS];
    List<Entry> sample = new ArrayList<>();
    Set<String> seen = new HashSet<>();
    int bytes = 0;
    for (int reach = viewers; reach > 0 && reach <= FARTHEST; reach *= 4) {
      Map<String, List<byte[]>> found = viewingsByViewer(window, reach);
      for (Map.Entry<String, List<byte[]>> viewer : found.entrySet()) {
        boolean first = seen.size() < viewers;
        int wanted = first ? ALL_SECONDS : secondsBelow(watchers, enough);
        if (wanted == 0) {
          return sample;
        }
        if (!seen.add(viewer.getKey())) {
          continue;
        }
        int watched = 0;
        List<Entry.Chunk> chunks = new ArrayList<>();
        for (byte[] viewing : viewer.getValue()) {
          Around around = around(window, viewing);
          if ((first && chunks.isEmpty()) || (around.seconds & wanted & ~watched) != 0) {
            List<Entry.Chunk> own = read(around);
            watched |= own.isEmpty() ? 0 : around.seconds;
            chunks.addAll(own);
          }
        }
        bytes += chunks.stream().mapToInt(chunk -> chunk.encode().length).sum();
        if (bytes > maxBytes) {
          return sample;
        }
        sample.addAll(chunks);
        for (int second = 0; second < watchers.length; second++) {
          watchers[second] += watched >> second & 1;
        }
      }
      if (found.size() < reach || secondsBelow(watchers, enough) == 0) {
        break;
      }
    }
    return sample;
  }

  /** A bit for each. */
  private static int secondsBelow(int[] watchers, int enough) {
    int seconds = 0;
    for (int second = 0; second < watchers.length; second++) {
      seconds |= watchers[second] < enough ? 1 << second : 0;
    }
    return seconds;
  }

  /** Of the first viewers who have touched the window, in their order. */
  private Map<String, List<byte[]>> viewingsByViewer(MapWindow window, int viewers) {
    Digest show = window.show();
    int number = window.number();
    TreeSet<byte[]> viewings = new TreeSet<>(Arrays::compareUnsigned);
    viewings.addAll(firstViewings(looseRows(show, number), viewers, _ -> true));
    List<byte[]> lists = new ArrayList<>(List.of(Layout.stretches(show)));
    held.slots()
        .directory()
        .shelvesOf(show)
        .forEach(it -> lists.add(Layout.stretchesOnShelf(show, it)));
    for (byte[] stretches : lists) {
      viewings.addAll(
          firstViewings(
              stretchRows(stretches, number),
              viewers,
              bits -> (windowsIn(bits) & bit(number)) != 0));
    }
    Map<String, List<byte[]>> byViewer = new LinkedHashMap<>();
    for (byte[] viewing : viewings) {
      String viewer = Layout.unshuffled(viewing);
      if (byViewer.size() < viewers || byViewer.containsKey(viewer)) {
        byViewer.computeIfAbsent(viewer, _ -> new ArrayList<>()).add(viewing);
      }
    }
    return byViewer;
  }

  void add(
      Slot slot, byte[] chunkKey, Position position, TraceChunk decoded, List<Change> changes) {
    if (!feedsMaps(Layout.viewer(chunkKey), position)) {
      return;
    }
    var timesMs = decoded.samples().stream().mapToInt(s -> s.mediaMs()).summaryStatistics();
    byte[] span = ByteBuffer.allocate(8).putInt(timesMs.getMin()).putInt(timesMs.getMax()).array();
    Map<byte[], Integer> stretches = new TreeMap<>(Arrays::compareUnsigned);
    for (int window : windowsOf(decoded)) {
      changes.add(new Change(slot.windowRow(window, chunkKey), span));
      stretches.merge(stretchRow(slot, window), bit(window), (a, b) -> a | b);
    }
    stretches.forEach(
        (row, windows) -> {
          int before =
              Arrays.equals(row, slot.lastStretch) ? slot.lastWindows : windowsIn(storage.get(row));
          slot.lastStretch = row;
          slot.lastWindows = before | windows;
          if (slot.lastWindows != before) {
            changes.add(new Change(row, Layout.number(slot.lastWindows)));
          }
        });
  }

  /** Whether the chunk was taken in when this disk wrote it. */
  boolean has(Entry.Chunk chunk) {
    byte[] key = Layout.key(chunk);
    Slot slot = held.slots().of(key);
    return windowsOf(TraceChunk.decode(chunk.bytes())).stream()
        .anyMatch(
            window ->
                (slot != null && storage.get(slot.windowRow(window, key)) != null)
                    || storage.get(looseRow(key, chunk, window)) != null);
  }

  /** The rows that name the slot's viewing outside of it. */
  Set<byte[]> stretchRowsOf(Slot slot) {
    return stretchesWithout(slot, Set.of()).keySet();
  }

  /** Takes some of a slot's chunks out. Returns the rows outside of it that this changes. */
  Set<byte[]> remove(Slot slot, Set<byte[]> chunkIds, List<Change> changes) {
    storage.forEach(
        slot.windowRows(),
        (row, _) -> {
          if (chunkIds.contains(Slot.chunkIdIn(row))) {
            changes.add(new Change(row, null));
          }
        });
    Map<byte[], Integer> left = stretchesWithout(slot, chunkIds);
    left.forEach(
        (row, windows) ->
            changes.add(new Change(row, windows == 0 ? null : Layout.number(windows))));
    return left.keySet();
  }

  void removeLoose(byte[] chunkKey, Entry.Chunk chunk, List<Change> changes) {
    for (int window : windowsOf(TraceChunk.decode(chunk.bytes()))) {
      changes.add(new Change(looseRow(chunkKey, chunk, window), null));
    }
  }

  private boolean feedsMaps(String viewer, Position position) {
    return viewer.startsWith(viewerPrefix) && notesAllow(viewer, position);
  }

  /** Whether no note keeps the viewer's chunk at this position out. */
  boolean notesAllow(String viewer, Position position) {
    return !deletes.get().isInLeftOutRun(position.stream(), position.number())
        && deletes
            .get()
            .mapPrefixes(position.stream(), position.number())
            .allMatch(viewer::startsWith);
  }

  /** Each of the slot's stretch rows, with the windows that the other chunks touch. */
  private Map<byte[], Integer> stretchesWithout(Slot slot, Set<byte[]> chunkIds) {
    Map<byte[], Integer> stretches = new TreeMap<>(Arrays::compareUnsigned);
    storage.forEach(
        slot.windowRows(),
        (row, _) -> {
          int window = Slot.windowIn(row);
          int kept = chunkIds.contains(Slot.chunkIdIn(row)) ? 0 : bit(window);
          stretches.merge(stretchRow(slot, window), kept, (a, b) -> a | b);
        });
    return stretches;
  }

  private static List<Integer> windowsOf(TraceChunk decoded) {
    List<Integer> windows = new ArrayList<>(2);
    int last = -1;
    for (TraceChunk.Sample sample : decoded.samples()) {
      int number = sample.mediaMs() / WINDOW_MS;
      if (number != last && windows.size() < MAX_WINDOWS_OF_CHUNK) {
        windows.add(number);
      }
      last = number;
    }
    return windows;
  }

  private static byte[] looseRow(byte[] chunkKey, Entry.Chunk chunk, int window) {
    byte[] end = Layout.join(Layout.shuffled(chunk.viewer()), Layout.chunkTail(chunkKey));
    return Layout.join(looseRows(chunk.show(), window), end);
  }

  private static byte[] looseRows(Digest show, int window) {
    return Layout.join(Layout.index(show), Layout.number(window));
  }

  private static byte[] stretchRows(byte[] stretches, int window) {
    return Layout.join(stretches, Layout.number(window / WINDOWS_A_STRETCH));
  }

  private static byte[] stretchRow(Slot slot, int window) {
    return Layout.join(stretchRows(slot.stretches(), window), slot.shuffledViewing);
  }

  private static int bit(int window) {
    return 1 << (window % WINDOWS_A_STRETCH);
  }

  private static int windowsIn(byte @Nullable [] stretchValue) {
    return stretchValue == null ? 0 : ByteBuffer.wrap(stretchValue).getInt();
  }

  /** The viewings that suit of the first viewers who have any, after {@link Layout#shuffled}. */
  private List<byte[]> firstViewings(byte[] prefix, int viewers, Predicate<byte[]> suits) {
    List<byte[]> found = new ArrayList<>();
    Map<String, Integer> counts = new HashMap<>();
    byte[] from = prefix;
    // Only a seek that finds no further viewing of a known viewer counts.
    for (int seeks = 0; seeks < SEEKS_A_VIEWER * viewers; ) {
      List<Map.Entry<byte[], byte[]>> rows = new ArrayList<>();
      storage.scan(
          prefix,
          from,
          (key, value) ->
              rows.add(Map.entry(key, value)) && !suits.test(value) && rows.size() < ROWS_A_SEEK);
      if (rows.isEmpty()) {
        break;
      }
      byte[] key = rows.getLast().getKey();
      byte[] rest = Arrays.copyOfRange(key, prefix.length, key.length);
      String viewer = Layout.unshuffled(rest);
      byte[] shuffled = Layout.shuffled(viewer);
      byte[] viewing = Arrays.copyOf(rest, shuffled.length + Layout.VIEWING_BYTES);
      int count = 0;
      if (viewer.startsWith(viewerPrefix) && suits.test(rows.getLast().getValue())) {
        count = counts.merge(viewer, 1, Integer::sum);
        if (counts.size() > viewers) {
          break;
        }
        found.add(viewing);
      }
      seeks += count > 1 ? 0 : 1;
      boolean hasMore = count > 0 && count < VIEWINGS_A_VIEWER;
      from = Layout.afterAll(Layout.join(prefix, hasMore ? viewing : shuffled));
    }
    return found;
  }

  /** Reads only the index. */
  private Around around(MapWindow window, byte[] shuffledViewing) {
    byte[] viewing =
        Layout.join(
            Layout.chunksOf(window.show()),
            Arrays.copyOfRange(shuffledViewing, Long.BYTES, shuffledViewing.length));
    int counted = deletes.get().generation(window.show());
    List<Slot> slots =
        Stream.concat(
                Stream.of(counted), held.slots().directory().shelvesOf(window.show()).stream())
            .distinct()
            .flatMap(generation -> Stream.ofNullable(held.slots().of(viewing, generation)))
            .toList();
    long fromMs = (long) window.number() * WINDOW_MS - CONTEXT_MS;
    long untilMs = fromMs + WINDOW_MS + 2L * CONTEXT_MS;
    Map<byte[], Integer> generationsByPrefix = new TreeMap<>(Arrays::compareUnsigned);
    for (long number = Math.max(0, fromMs) / WINDOW_MS; number * WINDOW_MS < untilMs; number++) {
      generationsByPrefix.put(
          Layout.join(looseRows(window.show(), (int) number), shuffledViewing), counted);
      for (Slot slot : slots) {
        generationsByPrefix.put(slot.windowRows((int) number), slot.generation);
      }
    }
    Map<byte[], Integer> generationsById = new TreeMap<>(Arrays::compareUnsigned);
    int[] seconds = {0};
    generationsByPrefix.forEach(
        (prefix, generation) -> {
          int[] seen = {0};
          storage.scan(
              prefix,
              prefix,
              (key, value) -> {
                ByteBuffer span = ByteBuffer.wrap(value);
                if (span.getInt() < untilMs && span.getInt() >= fromMs) {
                  generationsById.put(Slot.chunkIdIn(key), generation);
                  seconds[0] |= secondsOf(window, span.getInt(0), span.getInt(4));
                }
                return ++seen[0] < MAX_CHUNKS_IN_WINDOW;
              });
        });
    List<byte[]> keys = new ArrayList<>();
    generationsById.forEach(
        (id, generation) -> keys.add(Layout.inGeneration(Layout.join(viewing, id), generation)));
    return new Around(keys, seconds[0]);
  }

  /** A bit for each of the window's seconds whose middle lies in this span. */
  private static int secondsOf(MapWindow window, int firstMs, int lastMs) {
    int seconds = 0;
    for (int second = 0; second < MapWindow.SEGMENTS; second++) {
      long middleMs = (long) (window.firstSegment() + second) * SEGMENT_MS + SEGMENT_MS / 2;
      seconds |= middleMs >= firstMs && middleMs <= lastMs ? 1 << second : 0;
    }
    return seconds;
  }

  private List<Entry.Chunk> read(Around around) {
    List<Entry.Chunk> chunks = new ArrayList<>();
    for (byte[] key : around.chunkKeys) {
      byte[] value = Objects.requireNonNull(held.get(key), "a chunk and its index go together");
      // The note of an old stream may have arrived after its chunks.
      if (feedsMaps(Layout.viewer(key), Position.read(value))) {
        chunks.add((Entry.Chunk) Layout.entry(key, value));
      }
    }
    return chunks;
  }
}
