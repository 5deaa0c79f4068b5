package com.lumendome.traces.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.media.TraceChunk;
import com.lumendome.state.erasures.Generations;
import com.lumendome.traces.Deletes;
import com.lumendome.traces.LeftOutOfMaps;
import com.lumendome.traces.LeftOutRun;
import com.lumendome.traces.disk.Storage.Change;
import com.lumendome.traces.wire.BanNote;
import com.lumendome.traces.wire.ClosedGeneration;
import com.lumendome.traces.wire.Entry;
import com.lumendome.traces.wire.Entry.Chunk;
import com.lumendome.traces.wire.Entry.Tombstone;
import com.lumendome.traces.wire.ExpiryVote;
import com.lumendome.traces.wire.MapWindow;
import com.lumendome.traces.wire.ShowDelete;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One store's entries. It holds every stream from its first entry up to a head, with no gaps, so
 * the heads alone say what a store has and what it lacks.
 */
public final class Ledger {
  /** Counting more could take longer than a command waits. */
  public static final int MOST_COUNTED = 100_000;

  /** About a megabyte of chunks, which one tick can read. */
  private static final int SETTING_WITNESSES = 1_000;

  private final Storage storage;
  private final long ownStream;
  private final String mapViewerPrefix;
  private final WindowIndex index;
  private final SortedMap<Long, Long> heads = new TreeMap<>();
  private final Eraser eraser;
  private final HeldEntries held;
  private final KeptMaps keptMaps;
  private Deletes deletes = new Deletes();
  private int format;
  private long lastOwnTombstone;
  private int purgedDeletes;
  private @Nullable String group;
  private long lineage;
  private boolean joined;
  private boolean unsynced;
  private boolean onlyLogErases;

  /**
   * Opens a disk, or refuses one of another format.
   *
   * @param ownStream a random number that no start of any store has used
   * @param mapViewerPrefix only viewers whose names start with this feed crowd maps
   */
  public Ledger(Storage storage, long ownStream, String mapViewerPrefix) {
    this.storage = storage;
    this.ownStream = ownStream;
    this.held = new HeldEntries(storage);
    this.index = new WindowIndex(held, mapViewerPrefix, () -> deletes);
    this.mapViewerPrefix = mapViewerPrefix;
    this.eraser = new Eraser(storage, held, index, new PurgeNotes(storage));
    this.keptMaps = new KeptMaps(held, eraser.notes(), mapViewerPrefix);
    reload();
  }

  /** Every chunk on a disk, in order. For disks that fit in memory. */
  public static List<Chunk> chunksIn(Storage storage) {
    List<Chunk> chunks = new ArrayList<>();
    for (Entry entry : new Ledger(storage, 0, "").page(Layout.CHUNKS, Integer.MAX_VALUE, true)) {
      chunks.add((Chunk) entry);
    }
    return chunks;
  }

  /** Forgets whatever a failed write took with it. */
  public void reload() {
    byte[] stated = storage.get(Layout.FORMAT_KEY);
    format = stated == null ? Layout.FIRST_FORMAT : ByteBuffer.wrap(stated).getInt();
    if (format < Layout.FIRST_FORMAT || format > Layout.SHELF_FORMAT) {
      throw new BadInputException(
          "these traces are in disk format %d, and this version reads only formats 1 to %d"
              .formatted(format, Layout.SHELF_FORMAT));
    }
    held.reload();
    heads.clear();
    storage.scan(
        Layout.HEADS,
        Layout.HEADS,
        (key, value) -> {
          heads.put(ByteBuffer.wrap(key).getLong(1), ByteBuffer.wrap(value).getLong());
          return true;
        });
    deletes = new Deletes();
    storage.forEach(
        Layout.TOMBSTONES, (key, value) -> deletes.learn((Tombstone) Layout.entry(key, value)));
    storage.forEach(
        Layout.ERASED,
        (key, _) -> {
          ByteBuffer row = ByteBuffer.wrap(key).position(Layout.ERASED.length);
          deletes.learnErased(Digest.read(row), row.getInt());
        });
    lastOwnTombstone = Math.min(lastOwnTombstone, head(ownStream));
    byte[] purged = storage.get(Layout.PURGED_KEY);
    purgedDeletes = purged == null ? 0 : ByteBuffer.wrap(purged).getInt();
    lineage = storage.getLong(Layout.LINEAGE_KEY);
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
    Position lasting = lastingPosition(entry, keyed.key());
    if (lasting != null) {
      return lasting;
    }
    noteSettingBefore(entry);
    Position position = new Position(ownStream, head(ownStream) + 1);
    write(position, keyed);
    return position;
  }

  /**
   * While this holds, no peer's word erases a show here. Stores of release 0.7 count on that word,
   * and so do disks that the control log does not own.
   */
  public void letOnlyLogErase(boolean only) {
    onlyLogErases = only;
  }

  /** What a peer's entry is worth here. A log's delete of a show may be one that a restore lost. */
  public Entry fromPeer(Entry entry) {
    return ShowDelete.in(entry)
        .filter(it -> isLeftToLog(it) && it.generation() > deletes.generation(it.show()))
        .<Entry>map(
            it ->
                new ClosedGeneration(
                        it.show(),
                        Generations.nameOf(deletes.generation(it.show())),
                        it.generation())
                    .note())
        .orElse(entry);
  }

  private boolean isLeftToLog(ShowDelete delete) {
    return onlyLogErases && delete.isFromALog();
  }

  /**
   * The tombstone that a peer must send in place of this chunk, since the head would otherwise
   * confirm a copy that is not here. A generation that the log has erased needs none: a peer learns
   * that it is closed before it counts on this store, and then confirms nothing in it.
   */
  public @Nullable Tombstone objectionTo(Entry entry) {
    Tombstone delete = deletes.eraserOf(entry);
    return delete == null
            || Deletes.isGroupNote(delete)
            || ShowDelete.in(delete).filter(this::isLeftToLog).isPresent()
        ? null
        : delete;
  }

  /** Takes an entry from a peer, if it is the next of its stream and meets no objection. */
  public void copy(Position position, Entry sent) {
    deletes.namelessBanOf(sent).ifPresent(this::add);
    if (position.number() != head(position.stream()) + 1 || objectionTo(sent) != null) {
      return;
    }
    Entry entry = fromPeer(sent);
    if (entry instanceof Tombstone tombstone && !deletes.has(tombstone)) {
      // It may stand in for an erased chunk (see read), at a position that the third store has
      // already passed. In this store's own stream it reaches everyone.
      add(tombstone);
    } else if (entry instanceof Chunk chunk
        && !Generations.isDrawn(chunk.generation())
        && chunk.generation() > deletes.generation(chunk.show())) {
      // The chunk is proof of a delete that has not arrived yet.
      add(fromPeer(new ShowDelete(chunk.show(), chunk.generation()).tombstone()));
    }
    Tombstone expiry = entry instanceof Chunk ? expiryOf(position) : null;
    write(position, Keyed.of(expiry == null ? entry : expiry));
  }

  /**
   * Notes this store's setting for a stream that an earlier release may have written, up to a
   * number. A note is for good, so it writes none if the stream's last chunks show that it had
   * another setting.
   */
  public void noteLeftOut(long stream, long through) {
    if (lacksMapNote(stream, through)
        && read(
                stream,
                Math.max(0, through - SETTING_WITNESSES),
                SETTING_WITNESSES,
                Integer.MAX_VALUE)
            .stream()
            .noneMatch(
                it ->
                    it instanceof Chunk chunk
                        && !chunk.viewer().startsWith(mapViewerPrefix)
                        && index.has(chunk))) {
      add(new LeftOutOfMaps(stream, through, mapViewerPrefix).note());
    }
  }

  /** Keeps those of the chunks that are new here out of crowd maps. They must be added next. */
  public void leaveOutNext(List<? extends Entry> chunks) {
    long added =
        chunks.stream().filter(chunk -> lastingPosition(chunk, Layout.key(chunk)) == null).count();
    if (added > 0) {
      chunks.forEach(this::noteSettingBefore);
      long noteNumber = head(ownStream) + 1;
      add(new LeftOutRun(ownStream, noteNumber + 1, noteNumber + added).note());
    }
  }

  /** Whether a chunk that is here would stay out of crowd maps under any setting. */
  public boolean isLeftOut(Chunk chunk) {
    byte[] value = Objects.requireNonNull(held.get(Layout.key(chunk)));
    return !index.notesAllow(chunk.viewer(), Position.read(value)) || !index.has(chunk);
  }

  private @Nullable Position lastingPosition(Entry entry, byte[] key) {
    byte[] value = held.get(key);
    return value == null || isDoomed(entry, Position.read(value)) ? null : Position.read(value);
  }

  private void noteSettingBefore(Entry entry) {
    if (entry instanceof Chunk
        && !entry.viewer().startsWith(mapViewerPrefix)
        && lacksMapNote(ownStream, Long.MAX_VALUE)) {
      add(new LeftOutOfMaps(ownStream, Long.MAX_VALUE, mapViewerPrefix).note());
    }
  }

  private boolean lacksMapNote(long stream, long through) {
    return !mapViewerPrefix.isEmpty() && deletes.mapPrefixes(stream, through).findAny().isEmpty();
  }

  public boolean holds(Entry entry) {
    return held.get(Layout.key(entry)) != null;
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
        (row, named) -> {
          Position position = new Position(stream, number + 1 + page.entries.size());
          if (!Arrays.equals(row, Layout.log(stream, position.number()))) {
            throw new IllegalStateException(
                "entries are missing from its disk. Start it with an empty folder");
          }
          byte[] key = Layout.startsWith(named, Layout.SLOTS) ? held.slots().keyOf(named) : named;
          byte[] value = key == null ? null : held.get(key);
          if (key != null && value != null) {
            return page.add(Layout.entry(key, value), key);
          }
          Tombstone standIn = standInFor(key, position);
          return page.add(standIn, Layout.key(standIn));
        });
    return page.entries;
  }

  /**
   * The entries that follow a {@link Layout#key}, in key order; none at the end.
   *
   * @param withNotes whether to include the stores' {@link Deletes#holdsNotes notes}
   */
  public List<Entry> page(byte @Nullable [] afterKey, int maxBytes, boolean withNotes) {
    byte[] from = afterKey == null ? Layout.ENTRIES : Layout.after(afterKey);
    SortedMap<byte[], Entry> merged = new TreeMap<>(Arrays::compareUnsigned);
    storage.scan(Layout.ENTRIES, from, onePageInto(merged, maxBytes, withNotes));
    byte[] fromChunk = Arrays.compareUnsigned(from, Layout.CHUNKS) < 0 ? Layout.CHUNKS : from;
    if (Layout.startsWith(from, Layout.ENTRIES) && Layout.startsWith(fromChunk, Layout.CHUNKS)) {
      held.slots().scan(Layout.CHUNKS, fromChunk, onePageInto(merged, maxBytes, withNotes));
    }
    Page page = new Page(Long.MAX_VALUE, maxBytes);
    for (Map.Entry<byte[], Entry> next : merged.entrySet()) {
      if (!page.add(next.getValue(), next.getKey())) {
        break;
      }
    }
    return page.entries;
  }

  private static BiPredicate<byte[], byte[]> onePageInto(
      Map<byte[], Entry> byKey, int maxBytes, boolean withNotes) {
    Page page = new Page(Long.MAX_VALUE, maxBytes);
    return (key, value) -> {
      Entry entry = Layout.entry(key, value);
      if (!withNotes && Deletes.holdsNotes(entry.show())) {
        return true;
      }
      byKey.put(key, entry);
      return page.add(entry, key);
    };
  }

  /** Those that a viewer's tombstone would erase. */
  public ChunkCount chunksUnder(Tombstone viewer) {
    return new ChunkCount(held, held.prefixesUnder(viewer));
  }

  public ChunkCount chunksOf(Digest show) {
    return new ChunkCount(held, List.of(Layout.chunksOf(show)));
  }

  /** Those in which it may hold chunks of the show. */
  public Set<Integer> generationsOf(Digest show) {
    Set<Integer> all = new TreeSet<>(held.slots().directory().shelvesOf(show));
    all.add(deletes.generation(show));
    all.removeIf(generation -> deletes.eraserOf(show, generation) != null);
    return all;
  }

  /** Changes whenever {@link #generationsOf} any show may have. */
  public int generationsVersion() {
    return held.slots().directory().changes() + deletes.count();
  }

  /** Erases a generation that is closed on this disk. No peer hears of that. */
  public void eraseGeneration(Digest show, int name) {
    upgrade();
    List<Change> changes = new ArrayList<>();
    changes.add(new Change(Layout.erased(show, name), new byte[0]));
    turnToShelfFormat(changes);
    keptMaps.erase(show, changes);
    if (eraser.eraseShow(
        show, deletes.generation(show), it -> Generations.nameOf(it) == name, changes)) {
      changes.add(Change.setLong(Layout.LOOSE_DELETE_KEY, deletes.count() + 1L));
    }
    apply(changes);
    deletes.learnErased(show, name);
  }

  /** The runs of the control log that this disk has seen, in the order of their first sight. */
  public List<Integer> runs() {
    IntBuffer runs = ByteBuffer.wrap(runBytes()).asIntBuffer();
    return IntStream.range(0, runs.limit()).mapToObj(runs::get).toList();
  }

  public void recordRun(int run) {
    apply(List.of(new Change(Layout.RUNS_KEY, Layout.join(runBytes(), Layout.number(run)))));
  }

  private byte[] runBytes() {
    return Objects.requireNonNullElse(storage.get(Layout.RUNS_KEY), new byte[0]);
  }

  /** Those of which it holds chunks. */
  public List<Digest> shows() {
    return held.shows();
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
    return storage.getLong(Layout.DISK_KEY);
  }

  public void recordDiskId(long id) {
    writeLong(Layout.DISK_KEY, id);
  }

  /** Deletes whose chunks may still have bytes on this disk. */
  public int unpurgedDeletes() {
    return missedShowDeletes() ? deletes.count() : deletes.count() - purgedDeletes;
  }

  public KeptMaps keptMaps() {
    return keptMaps;
  }

  /** The caller has seen that none of these viewers is deleted. */
  public void keepMaps(MapWindow window, KeptMaps.WindowMaps built, List<String> viewers) {
    apply(keptMaps.put(window, built, viewers));
  }

  public void dropKeptMaps() {
    List<Change> changes = new ArrayList<>();
    keptMaps.eraseAll(changes);
    apply(changes);
  }

  /** Whether chunks may have expired since the last purge. */
  boolean hasUnpurgedExpiry() {
    return storage.getLong(Layout.EXPIRY_VOTE_KEY) > purgedDeletes;
  }

  /** An earlier version keeps the delete of a whole show as a tombstone that erases nothing. */
  private boolean missedShowDeletes() {
    return format == Layout.FIRST_FORMAT && !deletes.wholeShows().isEmpty();
  }

  /** Turns the disk to today's format, in one write. */
  void upgrade() {
    if (format >= Layout.FORMAT) {
      return;
    }
    List<Change> changes = new ArrayList<>();
    int purged = deletes.count() - unpurgedDeletes();
    if (missedShowDeletes()) {
      deletes.wholeShows().forEach(show -> eraser.eraseShow(show, 0, _ -> true, changes));
    }
    if (unpurgedDeletes() > 0) {
      // Earlier versions did not note where they erased.
      List.of(Layout.CHUNKS, Layout.LOOSE_INDEX, Layout.LOGS)
          .forEach(prefix -> eraser.notes().add(prefix, changes));
      changes.add(Change.setLong(Layout.LOOSE_DELETE_KEY, deletes.count()));
      changes.add(new Change(Layout.PURGED_KEY, Layout.number(purged)));
    }
    changes.add(new Change(Layout.FORMAT_KEY, Layout.number(Layout.FORMAT)));
    apply(changes);
    purgedDeletes = purged;
    format = Layout.FORMAT;
  }

  /** Whether a delete that is not yet purged has erased loose chunks. */
  boolean streamsHoldDeletedKeys() {
    return storage.getLong(Layout.LOOSE_DELETE_KEY) > purgedDeletes;
  }

  Eraser eraser() {
    return eraser;
  }

  void recordPurged(int count) {
    apply(List.of(new Change(Layout.PURGED_KEY, Layout.number(count))));
    purgedDeletes = count;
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

  @Nullable Tombstone expiryOf(Position position) {
    return deletes.expiries().eraserOf(position.stream(), position.number());
  }

  void writeLong(byte[] key, long value) {
    apply(List.of(Change.setLong(key, value)));
  }

  private void write(Position position, Keyed keyed) {
    upgrade();
    List<Change> changes = new ArrayList<>();
    if (heads.isEmpty()) {
      changes.add(new Change(Layout.GROUP_KEY, new byte[0]));
    }
    changes.add(Change.setLong(Layout.head(position.stream()), position.number()));
    Entry entry = keyed.entry();
    byte[] named = keyed.key();
    if (entry instanceof Tombstone tombstone) {
      changes.add(new Change(keyed.key(), Layout.value(position, entry)));
      if (!deletes.has(tombstone)) {
        eraseKeptMaps(tombstone, changes);
      }
      if (erase(tombstone, changes)) {
        changes.add(Change.setLong(Layout.LOOSE_DELETE_KEY, deletes.count() + 1L));
      }
    } else {
      Tombstone delete = deletes.eraserOf(entry);
      named = delete == null ? putChunk(position, keyed, changes) : Layout.key(delete);
    }
    changes.add(new Change(Layout.log(position.stream(), position.number()), named));
    apply(changes);
    heads.put(position.stream(), position.number());
    if (entry instanceof Tombstone tombstone) {
      deletes.learn(tombstone);
      if (position.stream() == ownStream) {
        lastOwnTombstone = position.number();
      }
    }
  }

  /** Returns how its stream names it. A chunk that is here already stays where it is. */
  private byte[] putChunk(Position position, Keyed chunk, List<Change> changes) {
    byte[] key = chunk.key();
    byte[] value = Layout.value(position, chunk.entry());
    byte[] before = held.get(key);
    if (before != null) {
      changes.add(ChunkPositions.link(before, position));
      if (storage.get(key) != null) {
        changes.add(new Change(key, value));
        return key;
      }
    }
    boolean shelved = Layout.generation(key) != deletes.generation(chunk.entry().show());
    if (shelved) {
      turnToShelfFormat(changes);
    }
    Slot slot = held.slots().ofOrNew(key, shelved, changes);
    slot.highestChunk = Math.max(slot.highestChunk, slot.chunkNumberOf(key));
    changes.add(new Change(slot.chunkRow(key), value));
    index.add(slot, key, position, Objects.requireNonNull(chunk.decoded()), changes);
    return slot.reference(key);
  }

  private void turnToShelfFormat(List<Change> changes) {
    if (format != Layout.SHELF_FORMAT) {
      changes.add(new Change(Layout.FORMAT_KEY, Layout.number(Layout.SHELF_FORMAT)));
      format = Layout.SHELF_FORMAT;
    }
  }

  /** Expired chunks stay until the next purge, and so do the maps that they are in. */
  private void eraseKeptMaps(Tombstone tombstone, List<Change> changes) {
    BanNote.banIn(tombstone).ifPresent(ban -> keptMaps.erase(ban, changes));
    ShowDelete.in(tombstone).ifPresent(delete -> keptMaps.erase(delete.show(), changes));
    if (ExpiryVote.in(tombstone).isPresent()) {
      changes.add(Change.setLong(Layout.EXPIRY_VOTE_KEY, deletes.count() + 1L));
    }
  }

  /** Says whether it erases any loose chunk. */
  private boolean erase(Tombstone tombstone, List<Change> changes) {
    ShowDelete whole = ShowDelete.in(tombstone).orElse(null);
    return whole == null
        ? !deletes.has(tombstone) && eraser.eraseViewer(tombstone, changes)
        : whole.generation() > deletes.generation(whole.show())
            && eraser.eraseShow(
                whole.show(),
                deletes.generation(whole.show()),
                it -> it < whole.generation(),
                changes);
  }

  void apply(List<Change> changes) {
    if (!changes.isEmpty()) {
      storage.write(changes);
      unsynced = true;
    }
  }

  @Nullable Tombstone eraserOf(byte[] chunkKey) {
    return deletes.eraserOf(
        Layout.show(chunkKey), Layout.viewer(chunkKey), Layout.generation(chunkKey));
  }

  private Tombstone standInFor(byte @Nullable [] chunkKey, Position position) {
    return Optional.ofNullable(chunkKey)
        .map(this::eraserOf)
        .or(() -> Optional.ofNullable(expiryOf(position)))
        .or(() -> Optional.ofNullable(deletes.expiries().anyEraser()))
        .orElseThrow(
            () ->
                new IllegalStateException(
                    "the trace log names a chunk that is neither here nor deleted"));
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
