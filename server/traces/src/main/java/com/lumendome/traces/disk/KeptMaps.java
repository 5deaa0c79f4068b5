package com.lumendome.traces.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.media.Digest;
import com.lumendome.state.erasures.Ban;
import com.lumendome.traces.disk.Storage.Change;
import com.lumendome.traces.wire.Entry.Tombstone;
import com.lumendome.traces.wire.MapWindow;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The crowd maps that this disk has built. They are made of traces, so they go in the very write
 * that deletes one of those. {@link Layout} has the rows. See journal/kept-maps.md.
 */
public final class KeptMaps {
  private static final byte WINDOW = 0;
  private static final byte VIEWER = 1;

  /**
   * The crowd maps of one window.
   *
   * @param maps one for each segment, empty where too few watched
   * @param version the same for the same maps
   * @param settled whether every map has so many viewers that more would add nothing
   */
  public record WindowMaps(List<byte[]> maps, long version, boolean settled) {}

  private final Storage storage;
  private final HeldEntries held;
  private final PurgeNotes notes;

  /** Names the {@code crowd_map_viewers} under which a row was built. */
  private final long setting;

  private int sweeps;

  KeptMaps(HeldEntries held, PurgeNotes notes, String viewerPrefix) {
    this.storage = held.storage();
    this.held = held;
    this.notes = notes;
    setting = Digest.of(viewerPrefix.getBytes(UTF_8)).word0();
  }

  public @Nullable WindowMaps of(MapWindow window) {
    byte[] value = storage.get(row(window));
    ByteBuffer in = value == null ? null : ByteBuffer.wrap(value);
    if (in == null || in.getLong() != setting) {
      return null;
    }
    long version = in.getLong();
    boolean settled = in.get() != 0;
    List<byte[]> maps = new ArrayList<>(MapWindow.SEGMENTS);
    while (in.hasRemaining()) {
      maps.add(new byte[in.getChar()]);
      in.get(maps.getLast());
    }
    return new WindowMaps(maps, version, settled);
  }

  /** Grows whenever all are dropped, which also outdates any sample that was taken before. */
  public int sweeps() {
    return sweeps;
  }

  List<Change> put(MapWindow window, WindowMaps built, List<String> viewers) {
    int bytes = built.maps.stream().mapToInt(map -> map.length).sum();
    ByteBuffer out = ByteBuffer.allocate(17 + 2 * built.maps.size() + bytes);
    out.putLong(setting).putLong(built.version).put((byte) (built.settled ? 1 : 0));
    built.maps.forEach(map -> out.putChar((char) map.length).put(map));
    List<Change> changes = new ArrayList<>(List.of(new Change(row(window), out.array())));
    for (String viewer : bytes == 0 ? List.<String>of() : viewers) {
      changes.add(new Change(row(window.show(), Ban.of(viewer, window.show())), new byte[0]));
    }
    return changes;
  }

  /** A viewer who is in one window's sample is in most of that show's, so they all go. */
  void erase(Ban ban, List<Change> changes) {
    boolean everyShow = ban.show().equals(Tombstone.EVERY_SHOW);
    for (Digest show : everyShow ? held.showsIn(Layout.KEPT_MAPS) : List.of(ban.show())) {
      if (storage.get(row(show, ban)) != null) {
        erase(show, changes);
      }
    }
  }

  void erase(Digest show, List<Change> changes) {
    eraseUnder(rows(show), changes);
  }

  void eraseAll(List<Change> changes) {
    sweeps++;
    eraseUnder(Layout.KEPT_MAPS, changes);
  }

  private void eraseUnder(byte[] prefix, List<Change> changes) {
    if (storage.firstKey(prefix, prefix) != null) {
      changes.add(Change.removeAll(prefix));
      notes.add(prefix, changes);
    }
  }

  private static byte[] rows(Digest show) {
    return Layout.join(Layout.KEPT_MAPS, show.toBytes());
  }

  private static byte[] row(MapWindow window) {
    return Layout.join(
        rows(window.show()), ByteBuffer.allocate(5).put(WINDOW).putInt(window.number()).array());
  }

  private static byte[] row(Digest show, Ban ban) {
    return Layout.join(
        rows(show), ByteBuffer.allocate(9).put(VIEWER).putLong(ban.viewer().word0()).array());
  }
}
