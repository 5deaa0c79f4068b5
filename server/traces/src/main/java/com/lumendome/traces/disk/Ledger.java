package com.lumendome.traces.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.media.TraceChunk;
import com.lumendome.traces.Deletes;
import com.lumendome.traces.KnownGroups;
import com.lumendome.traces.disk.Storage.Change;
import com.lumendome.traces.wire.Entry;
import com.lumendome.traces.wire.Entry.Chunk;
import com.lumendome.traces.wire.Entry.Tombstone;
import com.lumendome.traces.wire.ShowDelete;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One store's entries. It holds every stream from its first entry up to a head, with no gaps, so
 * the heads alone say what a store has and what it lacks.
 */
public final class Ledger {
  public static final int MOST_COUNTED_IN_SHOW = Eraser.MOST_COUNTED_IN_SHOW;

  /** Erasing a chunk costs about as much as passing this many rows. */
  private static final int ROWS_AN_EXPIRY = 8;

  private final Storage storage;
  private final long ownStream;
  private final WindowIndex index;
  private final SortedMap<Long, Long> heads = new TreeMap<>();
  private final Eraser eraser;
  private final ChunkPositions positions;
  private Deletes deletes = new Deletes();
  private boolean missedShowDeletes;
  private long lastOwnTombstone;
  private int purgedDeletes;
  private @Nullable String group;
  private long lineage;
  private boolean joined;
  private boolean unsynced;

  /**
   * Opens a disk, or refuses one of another format.
   *
   * @param ownStream a random number that no start of any store has used
   * @param mapViewerPrefix only viewers whose names start with this feed crowd maps
   */
  public Ledger(Storage storage, long ownStream, String mapViewerPrefix) {
    this.storage = storage;
    this.ownStream = ownStream;
    this.index = new WindowIndex(storage, mapViewerPrefix, show -> deletes.generation(show));
    this.eraser = new Eraser(storage, index);
    this.positions = new ChunkPositions(storage);
    if (format() != Layout.FORMAT && format() != Layout.FORMAT_WITH_GENERATIONS) {
      throw new BadInputException(
          "these traces are in disk format %d, and this version reads only formats 1 and 2"
              .formatted(format()));
    }
    reload();
  }

  /** Every chunk on a disk, in order. For disks that fit in memory. */
  public static List<Chunk> chunksIn(Storage storage) {
    List<Chunk> chunks = new ArrayList<>();
    storage.scan(
        Layout.CHUNKS, Layout.CHUNKS, (key, value) -> chunks.add((Chunk) Layout.entry(key, value)));
    return chunks;
  }

  /** Forgets whatever a failed write took with it. */
  public void reload() {
    heads.clear();
    storage.scan(
        Layout.HEADS,
        Layout.HEADS,
        (key, value) -> {
          heads.put(ByteBuffer.wrap(key).getLong(1), ByteBuffer.wrap(value).getLong());
          return true;
        });
    deletes = new Deletes();
    tombstones(0, Integer.MAX_VALUE).forEach(entry -> deletes.learn((Tombstone) entry));
    missedShowDeletes = format() == Layout.FORMAT && !deletes.wholeShows().isEmpty();
    lastOwnTombstone = Math.min(lastOwnTombstone, head(ownStream));
    byte[] purged = storage.get(Layout.PURGED_KEY);
    purgedDeletes = purged == null ? 0 : ByteBuffer.wrap(purged).getInt();
    lineage = readLong(Layout.LINEAGE_KEY);
    byte[] name = storage.get(Layout.GROUP_KEY);
    group = name == null || name.length == 0 ? null : new String(name, UTF_8);
    joined = name == null ? !heads.isEmpty() : name.length > 0;
    unsynced = false;
  }

  /**
   * Adds the entry to this store's own stream, unless it is here already, and says where it is. A
   * chunk that is about to expire is added anew. Throws {@link BadInputException} for a malformed
   * chunk.
   */
  public Position add(Entry entry) {
    Keyed keyed = Keyed.of(entry);
    byte[] held = storage.get(keyed.key());
    if (held != null && !isDoomed(entry, Position.read(held))) {
      return Position.read(held);
    }
    Position position = new Position(ownStream, head(ownStream) + 1);
    write(position, keyed);
    return position;
  }

  /**
   * Takes an entry from a peer, if it is the next of its stream. A deleted chunk is not taken,
   * since the head would then confirm a copy that is not here. The peer must send its tombstone
   * instead.
   */
  public void copy(Position position, Entry entry) {
    deletes.namelessBanOf(entry).ifPresent(this::add);
    if (position.number() != head(position.stream()) + 1 || deletes.eraserOf(entry) != null) {
      return;
    }
    if (entry instanceof Tombstone tombstone && !deletes.has(tombstone)) {
      // It may stand in for an erased chunk (see read), at a position that the third store has
      // already passed. In this store's own stream it reaches everyone.
      add(tombstone);
    } else if (entry instanceof Chunk chunk
        && chunk.generation() > deletes.generation(chunk.show())) {
      // The chunk is proof of a delete that has not arrived yet.
      add(new ShowDelete(chunk.show(), chunk.generation()).tombstone());
    }
    Tombstone expiry = entry instanceof Chunk ? expiryOf(position) : null;
    write(position, Keyed.of(expiry == null ? entry : expiry));
  }

  /** Whether the entry is a chunk that has expired at this position, or may be about to. */
  public boolean isDoomed(Entry entry, Position position) {
    return entry instanceof Chunk
        && deletes.expiries().isDoomed(position.stream(), position.number());
  }

  /** Makes every write so far safe, and says whether there were any. */
  public boolean sync() {
    if (!unsynced) {
      return false;
    }
    storage.sync();
    unsynced = false;
    return true;
  }

  /** A stream's entries after {@code number}. An erased chunk is replaced by its tombstone. */
  public List<Entry> read(long stream, long number, long maxEntries, int maxBytes) {
    Page page = new Page(maxEntries, maxBytes);
    storage.scan(
        Layout.log(stream),
        Layout.log(stream, number + 1),
        (row, key) -> {
          if (!Arrays.equals(row, Layout.log(stream, number + 1 + page.entries.size()))) {
            throw new IllegalStateException(
                "entries are missing from its disk. Start it with an empty folder");
          }
          byte[] value = storage.get(key);
          Entry entry = value == null ? standInFor(key) : Layout.entry(key, value);
          return page.add(
              Objects.requireNonNull(
                  entry, "the trace log names a chunk that is neither here nor deleted"),
              key);
        });
    return page.entries;
  }

  /**
   * The entries that follow a {@link Layout#key}, in key order; none at the end.
   *
   * @param withNotes whether to include the stores' {@link Deletes#holdsNotes notes}
   */
  public List<Entry> page(byte @Nullable [] afterKey, int maxBytes, boolean withNotes) {
    Page page = new Page(Long.MAX_VALUE, maxBytes);
    byte[] from = afterKey == null ? Layout.ENTRIES : Layout.after(afterKey);
    storage.scan(
        Layout.ENTRIES,
        from,
        (key, value) -> {
          Entry entry = Layout.entry(key, value);
          return (!withNotes && Deletes.holdsNotes(entry.show())) || page.add(entry, key);
        });
    return page.entries;
  }

  /**
   * How many chunks the tombstone would erase; of a whole show, up to {@link
   * #MOST_COUNTED_IN_SHOW}.
   */
  public long chunksUnder(Tombstone tombstone) {
    return ShowDelete.in(tombstone)
        .map(
            delete ->
                delete.generation() > deletes.generation(delete.show())
                    ? eraser.countOfShow(delete.show())
                    : 0)
        .orElseGet(() -> eraser.countOfViewer(tombstone));
  }

  /** Those of which it holds chunks. */
  public List<Digest> shows() {
    return eraser.shows();
  }

  /** A part of the list of tombstones, which has the same order on every store. */
  public List<Entry> tombstones(int skip, int count) {
    List<Entry> part = new ArrayList<>();
    int[] seen = {0};
    storage.scan(
        Layout.TOMBSTONES,
        Layout.TOMBSTONES,
        (key, value) ->
            seen[0]++ < skip || (part.size() < count && part.add(Layout.entry(key, value))));
    return part;
  }

  /** Ask each time: a failed write replaces them. */
  public Deletes deletes() {
    return deletes;
  }

  /**
   * The number of the last tombstone in this store's own stream, or 0. Every tombstone that it has
   * learned since it started is in that stream.
   */
  public long lastOwnTombstone() {
    return lastOwnTombstone;
  }

  public KnownGroups knownGroups() {
    return deletes.knownGroups();
  }

  /** The group in which this disk last voted, if it says. */
  public @Nullable String group() {
    return group;
  }

  /** False for a disk that began empty, until {@link #recordGroup}. */
  public boolean joined() {
    return joined;
  }

  public void recordGroup(String name) {
    apply(List.of(new Change(Layout.GROUP_KEY, name.getBytes(UTF_8))));
    group = name;
    joined = true;
  }

  /** The same on all disks that have descended from one start of a group; 0 until it has one. */
  public long lineage() {
    return lineage;
  }

  public void recordLineage(long shared) {
    writeLong(Layout.LINEAGE_KEY, shared);
    lineage = shared;
  }

  /** 0 until it has one. */
  public long diskId() {
    return readLong(Layout.DISK_KEY);
  }

  public void recordDiskId(long id) {
    writeLong(Layout.DISK_KEY, id);
  }

  /** Deletes whose chunks may still have bytes on this disk. */
  public int unpurgedDeletes() {
    return missedShowDeletes ? deletes.count() : deletes.count() - purgedDeletes;
  }

  /** Grows whenever a purge may have taken expired chunks. */
  public int expiryRounds() {
    return deletes.expiries().anyEraser() == null ? 0 : purgedDeletes;
  }

  /** An earlier version keeps the delete of a whole show as a tombstone that erases nothing. */
  void eraseMissedShows() {
    if (missedShowDeletes) {
      List<Change> changes = new ArrayList<>();
      deletes.wholeShows().forEach(show -> Eraser.eraseShow(show, changes));
      recordPurged(0);
      apply(changes);
      missedShowDeletes = false;
    }
  }

  void recordPurged(int count) {
    apply(List.of(new Change(Layout.PURGED_KEY, Layout.number(count))));
    purgedDeletes = count;
  }

  /**
   * Makes the streams' rows of deleted chunks name the tombstone instead. A chunk does not know all
   * its rows, since each store that took it has put it in a stream. Chunks that have expired in all
   * their streams are erased on the way.
   *
   * @return the row to go on from, or null at the end
   */
  byte @Nullable [] dropDeletedKeys(byte[] fromRow, int maxRows) {
    List<Change> changes = new ArrayList<>();
    List<byte[]> rows = new ArrayList<>();
    int[] work = {0};
    storage.scan(
        Layout.LOGS,
        fromRow,
        (row, key) -> {
          if (Layout.startsWith(key, Layout.CHUNKS)) {
            Position at = Position.read(Arrays.copyOfRange(row, Layout.LOGS.length, row.length));
            Tombstone expiry = expiryOf(at);
            if (expiry != null) {
              if (positions.of(key).stream().allMatch(each -> expiryOf(each) != null)) {
                eraser.eraseChunk(key, changes);
              }
              work[0] += ROWS_AN_EXPIRY;
            }
            Tombstone tombstone = expiry == null ? eraserOf(key) : expiry;
            if (tombstone != null) {
              changes.add(new Change(row, Layout.key(tombstone)));
            }
          }
          return rows.add(row) && ++work[0] < maxRows;
        });
    if (!changes.isEmpty()) {
      apply(changes);
    }
    return work[0] < maxRows ? null : Layout.after(rows.getLast());
  }

  public long head(long stream) {
    return heads.getOrDefault(stream, 0L);
  }

  /** How many it has ever taken or copied. */
  public long entries() {
    return heads.values().stream().mapToLong(Long::longValue).sum();
  }

  public Map<Long, Long> heads() {
    return Collections.unmodifiableMap(heads);
  }

  public WindowIndex index() {
    return index;
  }

  private @Nullable Tombstone expiryOf(Position position) {
    return deletes.expiries().eraserOf(position.stream(), position.number());
  }

  private long readLong(byte[] key) {
    byte[] value = storage.get(key);
    return value == null ? 0 : ByteBuffer.wrap(value).getLong();
  }

  private void writeLong(byte[] key, long value) {
    apply(List.of(new Change(key, ByteBuffer.allocate(8).putLong(value).array())));
  }

  private int format() {
    byte[] format = storage.get(Layout.FORMAT_KEY);
    return format == null ? Layout.FORMAT : ByteBuffer.wrap(format).getInt();
  }

  private void write(Position position, Keyed keyed) {
    eraseMissedShows();
    List<Change> changes = new ArrayList<>();
    if (heads.isEmpty()) {
      changes.add(new Change(Layout.FORMAT_KEY, Layout.number(Layout.FORMAT)));
      changes.add(new Change(Layout.GROUP_KEY, new byte[0]));
    }
    byte[] head = ByteBuffer.allocate(8).putLong(position.number()).array();
    changes.add(new Change(Layout.head(position.stream()), head));
    changes.add(new Change(Layout.log(position.stream(), position.number()), keyed.key()));
    Entry entry = keyed.entry();
    TraceChunk decoded = keyed.decoded();
    if (entry instanceof Tombstone tombstone) {
      changes.add(new Change(keyed.key(), Layout.value(position, entry)));
      erase(tombstone, changes);
    } else if (decoded != null && deletes.eraserOf(entry) == null) {
      positions.add(keyed.key(), position, changes);
      changes.add(new Change(keyed.key(), Layout.value(position, entry)));
      index.add(keyed.key(), (Chunk) entry, decoded, changes);
    }
    apply(changes);
    heads.put(position.stream(), position.number());
    if (entry instanceof Tombstone tombstone) {
      deletes.learn(tombstone);
      if (position.stream() == ownStream) {
        lastOwnTombstone = position.number();
      }
    }
  }

  private void erase(Tombstone tombstone, List<Change> changes) {
    ShowDelete whole = ShowDelete.in(tombstone).orElse(null);
    if (whole != null) {
      if (whole.generation() > deletes.generation(whole.show())) {
        Eraser.eraseShow(whole.show(), changes);
      }
    } else if (!deletes.has(tombstone)) {
      eraser.eraseViewer(tombstone, changes);
    }
  }

  void apply(List<Change> changes) {
    storage.write(changes);
    unsynced = true;
  }

  private @Nullable Tombstone eraserOf(byte[] chunkKey) {
    return deletes.eraserOf(
        Layout.show(chunkKey), Layout.viewer(chunkKey), Layout.generation(chunkKey));
  }

  private @Nullable Tombstone standInFor(byte[] chunkKey) {
    Tombstone tombstone = eraserOf(chunkKey);
    return tombstone == null ? deletes.expiries().anyEraser() : tombstone;
  }

  /** An entry with what it costs to work out once. */
  private record Keyed(Entry entry, byte[] key, @Nullable TraceChunk decoded) {
    static Keyed of(Entry entry) {
      TraceChunk decoded = entry instanceof Chunk chunk ? TraceChunk.decode(chunk.bytes()) : null;
      return new Keyed(entry, Layout.key(entry), decoded);
    }
  }

  private static final class Page {
    final List<Entry> entries = new ArrayList<>();
    private final long maxEntries;
    private long roomBytes;

    Page(long maxEntries, int maxBytes) {
      this.maxEntries = maxEntries;
      this.roomBytes = maxBytes;
    }

    /** Says whether there is room for more. */
    boolean add(Entry entry, byte[] key) {
      entries.add(entry);
      roomBytes -= key.length + (entry instanceof Chunk chunk ? chunk.bytes().length : 0);
      return roomBytes > 0 && entries.size() < maxEntries;
    }
  }
}
