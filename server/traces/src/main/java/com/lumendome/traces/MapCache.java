package com.lumendome.traces;

import com.lumendome.machine.Peers;
import com.lumendome.media.Digest;
import com.lumendome.traces.wire.MapWindow;
import com.lumendome.traces.wire.TraceCodec;
import com.lumendome.traces.wire.TraceMessage.MapQuery;
import com.lumendome.traces.wire.TraceMessage.MapReply;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A site's copies of the crowd maps that its viewers are near. */
final class MapCache {
  /** For viewers who all watch something different. */
  private static final int WINDOWS_A_VIEWER = 2;

  private static final long ANSWER_US = 1_000_000;

  private static final class Copy {
    final Freshness freshness = new Freshness();
    List<byte[]> maps = List.of();
    long version;
    @Nullable String askedStore;
    long askedUs;
  }

  private final StoreGroups groups;
  private final Peers peers;
  private final long maxWindows;
  private final StoreChooser chooser = new StoreChooser();
  private final LinkedHashMap<MapWindow, Copy> leastRecentFirst =
      new LinkedHashMap<>(16, 0.75f, true);

  MapCache(StoreGroups groups, Peers peers, int viewers) {
    maxWindows = (long) WINDOWS_A_VIEWER * viewers;
    this.groups = groups;
    this.peers = peers;
  }

  byte @Nullable [] get(Digest show, int segment, long nowUs) {
    Copy copy = refresh(MapWindow.of(show, segment), nowUs);
    refresh(MapWindow.of(show, segment + MapWindow.SEGMENTS / 2), nowUs);
    if (!copy.freshness.usable(nowUs)) {
      return null;
    }
    byte[] map = copy.maps.get(segment % MapWindow.SEGMENTS);
    return map.length == 0 ? null : map;
  }

  /** A reply is as old as its query, since it may have been held up on its way. */
  void receive(MapReply reply) {
    Copy copy = leastRecentFirst.get(reply.window());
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
      return;
    }
    copy.askedStore = null;
    copy.freshness.checked(changed, askedUs);
  }

  private Copy refresh(MapWindow window, long nowUs) {
    Copy copy = leastRecentFirst.computeIfAbsent(window, _ -> new Copy());
    if (leastRecentFirst.size() > maxWindows) {
      leastRecentFirst.pollFirstEntry();
    }
    if (copy.askedStore != null && nowUs - copy.askedUs >= ANSWER_US) {
      chooser.failed(copy.askedStore, nowUs);
      copy.askedStore = null;
    }
    if (copy.askedStore == null && copy.freshness.due(nowUs)) {
      copy.askedStore = chooser.choose(groups.forWindow(window), nowUs);
      copy.askedUs = nowUs;

      peers.send(copy.askedStore, TraceCodec.encode(new MapQuery(window, copy.version, nowUs)));
    }
    return copy;
  }
}
