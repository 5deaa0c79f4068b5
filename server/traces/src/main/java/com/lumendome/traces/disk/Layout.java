package com.lumendome.traces.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.media.Digest;
import com.lumendome.media.TraceChunk;
import com.lumendome.traces.StoreGroups;
import com.lumendome.traces.wire.Entry;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Disk formats 1 to 4: the keys and values of a trace store. Numbers are big-endian.
 *
 * <pre>
 * key                                              value
 * 'v'                                              format u32
 * 'u' commit u64                                   nothing; see CommitChain
 * 'g'                                              the group's name; empty until the store has joined
 * 'o'                                              the lineage that the group's disks share u64
 * 'd'                                              this disk's id u64
 * 'p'                                              how many deletes are purged u32
 * 'b'                                              the bans that BanSweep has looked for, a hash u64
 * 'h' stream u64                                   the stream's last number u64
 * 't'                                              measured ms | wall ms | (boot | uptime ms) ..., each i64
 * 'm' measured ms i64                              each stream's last position at that time
 * 'l' stream u64 | number u64                      a reference, or the 'e' key of the entry or its tombstone
 * 'j' stream u64                                   the number up to which its expiry is carried out u64
 * 'x' position                                     the position that the same chunk had before
 * 'e' 0 | show 32 | viewer                         position                  (a tombstone)
 * 'z' show 32 | name u32                           nothing; the control log has erased that generation
 * 'Z'                                              the runs of the log that this disk has seen, each u32
 * 'q' prefix                                       nothing; see PurgeNotes
 *
 * Chunks in slots:
 * 'i'                                              the last slot u64
 * 'c' slot u64 | 0 | number u32 | SHA-256          position | chunk
 * 'c' slot u64 | 1 | window u32 | number u32 | SHA-256    first ms u32 | last ms u32
 * 'c' slot u64 | 2                                 owner, or the 'e' key of the tombstone that erased it
 * 'n' 1 | show 32 | viewer | viewing u64           owner
 * 'y' 'e' 1 | show 32 | viewer                     nothing; a deleted viewer has slots left
 * 's' show 32 | generation u32 | slot u64          nothing
 * 'r' show 32 | stretch u32 | hash u64 | viewer | viewing u64    a bit for each window u32
 *
 * Those rows list a show's counted generation. Any other has a shelf, which one write can empty:
 * 'N' 1 | show 32 | generation u32 | viewer | viewing u64        owner | 1
 * 'R' show 32 | generation u32 | stretch u32 | ...               as 'r'
 *
 * Crowd maps, which earlier versions pass over:
 * 'a' 1 | show 32 | 0 | window u32                 setting u64 | version u64 | settled u8 | (length u16 | map) ...
 * 'a' 1 | show 32 | 1 | hash u64                   nothing; that viewer is in a sample
 * 'f'                                              the count of deletes at the last vote on expiry u64
 *
 * Loose chunks, which formats 1 and 2 wrote:
 * 'e' 1 | show 32 | viewer | tail | generation     position | chunk
 * 'w' show 32 | window u32 | hash u64 | viewer | tail    first ms u32 | last ms u32
 * 'k'                                              the count of deletes when one last erased some u64
 *
 * owner: 'e' 1 | show 32 | viewer | viewing u64 | secret 16 | slot u64 | generation u32
 * reference: 'c' slot u64 | number u32 | SHA-256 xor SHA-256(secret | number)
 * viewer: length u16 | UTF-8      tail: viewing u64 | number u32 | SHA-256 of the chunk
 * position: stream u64 | number u64        generation: u32, or nothing if it is 0
 * </pre>
 *
 * <p>Version 0.2.0 neither writes nor reads 'g' and 'p', and versions up to 0.4.0 pass over 'u',
 * 'o', 'd', 't' and 'x'. A disk turns to format 2, which earlier versions refuse, as it first
 * erases a whole show or an expired chunk. Version 0.5.0 refuses format 3, to which any disk turns
 * with its next entry or purge. No chunk is moved for that. Release 0.7 refuses format 4, to which
 * a disk turns with its first shelf or its first named erasure.
 */
public final class Layout {
  static final int FIRST_FORMAT = 1;
  static final int FORMAT = 3;
  static final int SHELF_FORMAT = 4;
  static final byte[] FORMAT_KEY = {'v'};
  static final byte[] GROUP_KEY = {'g'};
  static final byte[] PURGED_KEY = {'p'};
  static final byte[] LINEAGE_KEY = {'o'};
  static final byte[] DISK_KEY = {'d'};

  static final byte[] LAST_SLOT_KEY = {'i'};
  static final byte[] LOOSE_DELETE_KEY = {'k'};
  static final byte[] SWEPT_BANS_KEY = {'b'};
  static final byte[] EXPIRY_VOTE_KEY = {'f'};
  static final byte[] TIME_KEY = {'t'};
  static final byte[] COMMIT_LINKS = {'u'};

  static final byte[] LOGS = {'l'};
  static final byte[] MARKS = {'m'};
  static final byte[] HEADS = {'h'};
  static final byte[] ENTRIES = {'e'};
  static final byte[] TOMBSTONES = {'e', 0};
  static final byte[] CHUNKS = {'e', 1};
  static final byte[] LOOSE_INDEX = {'w'};
  static final byte[] SLOTS = {'c'};
  static final byte[] DIRECTORY = {'n', 1};
  static final byte[] SHELVES = {'N', 1};
  static final byte[] ERASED = {'z'};
  static final byte[] RUNS_KEY = {'Z'};
  static final byte[] PURGE_NOTES = {'q'};
  static final byte[] ABANDONED = {'y'};
  static final byte[] KEPT_MAPS = {'a', 1};
  static final int SHOW_END = CHUNKS.length + Digest.BYTES;
  static final int VIEWING_BYTES = 8;
  static final int TAIL_BYTES = VIEWING_BYTES + Slot.CHUNK_ID_BYTES;

  private Layout() {}

  /** Entries are read in the unsigned order of these: tombstones, then chunks by viewing. */
  public static byte[] key(Entry entry) {
    return switch (entry) {
      case Entry.Tombstone tombstone -> owner(TOMBSTONES, tombstone.show(), tombstone.viewer());
      case Entry.Chunk chunk -> chunkKey(chunk);
    };
  }

  private static byte[] chunkKey(Entry.Chunk chunk) {
    TraceChunk.Head head = TraceChunk.Head.decode(chunk.bytes());
    ByteBuffer tail = ByteBuffer.allocate(TAIL_BYTES).putLong(head.viewing()).putInt(head.number());
    return chunkKey(
        chunk.show(),
        chunk.viewer(),
        Digest.of(chunk.bytes()).write(tail).array(),
        chunk.generation());
  }

  static byte[] chunkKey(Digest show, String viewer, byte[] tail, int generation) {
    return inGeneration(join(chunksOf(show, viewer), tail), generation);
  }

  static byte[] inGeneration(byte[] key, int generation) {
    return generation == 0 ? key : join(key, number(generation));
  }

  /** A chunk's key up to the end of its viewing, or all of one that ends sooner. */
  static byte[] viewingOf(byte[] key) {
    return key.length < CHUNKS.length + Digest.BYTES + 2
        ? key
        : Arrays.copyOf(key, Math.min(key.length, tailOffset(key) + VIEWING_BYTES));
  }

  /** The directory has the same order as the chunks' keys. Takes the beginning of such a key. */
  static byte[] inDirectory(byte[] prefix) {
    return ByteBuffer.wrap(prefix.clone()).put(DIRECTORY).array();
  }

  /** As {@link #inDirectory}, for a beginning that has the whole show. */
  static byte[] onShelf(byte[] prefix, int generation) {
    return ByteBuffer.allocate(prefix.length + Integer.BYTES)
        .put(SHELVES)
        .put(prefix, CHUNKS.length, Digest.BYTES)
        .putInt(generation)
        .put(prefix, SHOW_END, prefix.length - SHOW_END)
        .array();
  }

  static byte[] erased(Digest show, int name) {
    return join(join(ERASED, show.toBytes()), number(name));
  }

  /** The same for one chunk in all generations. Takes an entry's whole key. */
  public static byte[] withoutGeneration(byte[] key) {
    return startsWith(key, CHUNKS) ? Arrays.copyOf(key, tailOffset(key) + TAIL_BYTES) : key;
  }

  /** A key that is past this chunk in all generations, and before the next. */
  static byte[] afterChunk(byte[] key) {
    return inLastGeneration(withoutGeneration(key));
  }

  static byte[] slotsOf(Digest show) {
    return join(new byte[] {'s'}, show.toBytes());
  }

  static byte[] slotOfShow(Slot slot) {
    ByteBuffer rest = ByteBuffer.allocate(12).putInt(slot.generation).putLong(slot.number);
    return join(slotsOf(slot.show()), rest.array());
  }

  static byte[] swept(long stream) {
    return ByteBuffer.allocate(9).put((byte) 'j').putLong(stream).array();
  }

  /** For a reader that knows no generations: a key that is past this one in all of them. */
  public static byte[] inLastGeneration(byte[] key) {
    return startsWith(key, CHUNKS) ? join(key, number(-1)) : key;
  }

  static int generation(byte[] chunkKey) {
    int at = tailOffset(chunkKey) + TAIL_BYTES;
    return at == chunkKey.length ? 0 : ByteBuffer.wrap(chunkKey).getInt(at);
  }

  static byte[] chunkTail(byte[] chunkKey) {
    return Arrays.copyOfRange(chunkKey, tailOffset(chunkKey), tailOffset(chunkKey) + TAIL_BYTES);
  }

  private static int tailOffset(byte[] chunkKey) {
    int nameAt = CHUNKS.length + Digest.BYTES;
    return nameAt + 2 + ByteBuffer.wrap(chunkKey).getChar(nameAt);
  }

  static byte[] number(int value) {
    return ByteBuffer.allocate(4).putInt(value).array();
  }

  static byte[] value(Position position, Entry entry) {
    byte[] body = entry instanceof Entry.Chunk chunk ? chunk.bytes() : new byte[0];
    return ByteBuffer.allocate(Position.BYTES + body.length)
        .putLong(position.stream())
        .putLong(position.number())
        .put(body)
        .array();
  }

  static Entry entry(byte[] key, byte[] value) {
    return startsWith(key, TOMBSTONES)
        ? new Entry.Tombstone(show(key), viewer(key))
        : new Entry.Chunk(
            show(key),
            viewer(key),
            Arrays.copyOfRange(value, Position.BYTES, value.length),
            generation(key));
  }

  static Digest show(byte[] entryKey) {
    return Digest.read(ByteBuffer.wrap(entryKey).position(CHUNKS.length));
  }

  static String viewer(byte[] entryKey) {
    return nameAt(entryKey, CHUNKS.length + Digest.BYTES);
  }

  public static byte[] chunksOf(Digest show) {
    return join(CHUNKS, show.toBytes());
  }

  public static byte[] chunksOf(Digest show, String viewer) {
    return owner(CHUNKS, show, viewer);
  }

  static byte[] head(long stream) {
    return ByteBuffer.allocate(9).put(HEADS).putLong(stream).array();
  }

  static byte[] log(long stream) {
    return ByteBuffer.allocate(9).put(LOGS).putLong(stream).array();
  }

  static byte[] log(long stream, long number) {
    return ByteBuffer.allocate(17).put(log(stream)).putLong(number).array();
  }

  static byte[] earlier(Position position) {
    return join(new byte[] {'x'}, position.toBytes());
  }

  static byte[] index(Digest show) {
    return join(LOOSE_INDEX, show.toBytes());
  }

  static byte[] stretches(Digest show) {
    return join(new byte[] {'r'}, show.toBytes());
  }

  static byte[] stretchesOnShelf(Digest show, int generation) {
    return join(join(new byte[] {'R'}, show.toBytes()), number(generation));
  }

  /**
   * How 'w' and 'r' rows name a viewer. The hash puts viewers in an order that owes nothing to
   * their names, for a fair sample.
   */
  static byte[] shuffled(String viewer) {
    return join(ByteBuffer.allocate(8).putLong(StoreGroups.hash(viewer)).array(), name(viewer));
  }

  static String unshuffled(byte[] shuffled) {
    return nameAt(shuffled, 8);
  }

  /** The first key after this one. */
  static byte[] after(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }

  /** The first key after all that have this prefix. Every prefix starts with a letter. */
  static byte[] afterAll(byte[] prefix) {
    int last = prefix.length - 1;
    while (prefix[last] == (byte) 0xff) {
      last--;
    }
    byte[] next = Arrays.copyOf(prefix, last + 1);
    next[last]++;
    return next;
  }

  public static boolean startsWith(byte[] key, byte[] prefix) {
    return key.length >= prefix.length
        && Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length);
  }

  static byte[] join(byte[] first, byte[] second) {
    return ByteBuffer.allocate(first.length + second.length).put(first).put(second).array();
  }

  private static byte[] owner(byte[] kind, Digest show, String viewer) {
    return join(join(kind, show.toBytes()), name(viewer));
  }

  private static byte[] name(String viewer) {
    byte[] text = viewer.getBytes(UTF_8);
    return ByteBuffer.allocate(2 + text.length).putChar((char) text.length).put(text).array();
  }

  private static String nameAt(byte[] key, int offset) {
    return new String(key, offset + 2, ByteBuffer.wrap(key).getChar(offset), UTF_8);
  }
}
