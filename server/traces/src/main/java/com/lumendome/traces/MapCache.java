package com.lumendome.traces;

import com.lumendome.machine.Peers;
import com.lumendome.media.Digest;
import com.lumendome.traces.wire.MapWindow;
import com.lumendome.traces.wire.TraceCodec;
import com.lumendome.traces.wire.TraceMessage.MapQuery;
import com.lumendome.traces.wire.TraceMessage.MapReply;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A site's copies of the crowd maps that its viewers are near. */
final class MapCache {
  /** For viewers who all watch something different. */
  private static final int WINDOWS_A_VIEWER = 2;

  private static final long ANSWER_US = 1_000_000;

  /** A copy that is in use is marked as recent this often. */
  private static final long MARK_US = 250_000;

  private static final class Copy {
    final Freshness freshness = new Freshness();
    List<byte[]> maps = List.of();
    long version;
    @Nullable String askedStore;
    long askedUs;

    /** The store has answered the last query, if only to say that it has no maps yet. */
    boolean answered;

    /** Until then a use of it has nothing to do but read. */
    volatile long settledUntilUs = Long.MIN_VALUE;
  }

  private final Supplier<StoreGroups> groups;
  private final Peers peers;
  private final long maxWindows;
  private final StoreChooser chooser = new StoreChooser();
  private final SequencedSet<MapWindow> leastRecentFirst = new LinkedHashSet<>();
  private final Map<MapWindow, Copy> copies = new ConcurrentHashMap<>();

  MapCache(Supplier<StoreGroups> groups, Peers peers, int viewers) {
    maxWindows = (long) WINDOWS_A_VIEWER * viewers;
    this.groups = groups;
    this.peers = peers;
  }

  /** A site's shards may ask at once, while nothing else is called. A hit takes no lock. */
  byte @Nullable [] get(Digest show, int segment, long nowUs) {
    Copy copy = use(MapWindow.of(show, segment), nowUs);
    use(MapWindow.of(show, segment + MapWindow.SEGMENTS / 2), nowUs);
    if (!copy.freshness.usable(nowUs)) {
      return null;
    }
    byte[] map = copy.maps.get(segment % MapWindow.SEGMENTS);
    return map.length == 0 ? null : map;
  }

  /** A reply is as old as its query, since it may have been held up on its way. */
  void receive(MapReply reply) {
    Copy copy = copies.get(reply.window());
    if (copy == null) {
      return;
    }
    long askedUs = reply.askedUs();
    // A later time than that of the last query is from the clock of an earlier boot.
    if (askedUs > copy.askedUs || copy.freshness.checkedAfter(askedUs)) {
      return;
    }
    boolean changed = reply.version() != copy.version;
    if (reply.maps().size() == MapWindow.SEGMENTS) {
      copy.maps = reply.maps();
      copy.version = reply.version();
    } else if (changed || copy.maps.isEmpty()) {
      copy.answered |= askedUs == copy.askedUs;
      return;
    }
    copy.askedStore = null;
    copy.freshness.checked(changed, askedUs);
    copy.settledUntilUs = Long.MIN_VALUE;
  }

  private Copy use(MapWindow window, long nowUs) {
    Copy copy = copies.get(window);
    return copy != null && nowUs < copy.settledUntilUs ? copy : refresh(window, nowUs);
  }

  private synchronized Copy refresh(MapWindow window, long nowUs) {
    Copy copy = copies.computeIfAbsent(window, _ -> new Copy());
    leastRecentFirst.addLast(window);
    if (leastRecentFirst.size() > maxWindows) {
      copies.remove(leastRecentFirst.removeFirst());
    }
    if (copy.askedStore != null && nowUs - copy.askedUs >= ANSWER_US) {
      if (!copy.answered) {
        chooser.failed(copy.askedStore, nowUs);
      }
      copy.askedStore = null;
    }
    if (copy.askedStore == null && copy.freshness.due(nowUs)) {
      copy.askedStore = chooser.choose(groups.get().forWindow(window), nowUs);
      copy.askedUs = nowUs;
      copy.answered = false;

      peers.send(copy.askedStore, TraceCodec.encode(new MapQuery(window, copy.version, nowUs)));
    }
    long dueUs = copy.askedStore == null ? copy.freshness.dueUs() : copy.askedUs + ANSWER_US;
    copy.settledUntilUs = Math.min(nowUs + MARK_US, dueUs);
    return copy;
  }
}
