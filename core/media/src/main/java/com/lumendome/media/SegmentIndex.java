package com.lumendome.media;

import static com.lumendome.media.Grid.LEVELS;
import static com.lumendome.media.Grid.TILES;

import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The size, distortion and SHA-256 of every tile of one segment. Immutable. Stored as 432 entries,
 * level by level and tile by tile:
 *
 * <pre>
 * size u32 | PSNR in 0.01 dB, u16 | SHA-256 32
 * </pre>
 *
 * A level's <em>pack</em> is its 72 tiles, end to end. A cache keeps an index <em>flat</em>, as it
 * is used, so that reading it back takes neither parsing nor hashing:
 *
 * <pre>
 * where each tile ends in its pack, u32 | each PSNR, u16 | 7 seals | each level's tree nodes
 * </pre>
 */
public final class SegmentIndex {
  /** No tile is larger than the whole sphere at the top level. */
  public static final int MAX_TILE_BYTES = 10_000_000;

  private static final int COARSE_STEP_CENTI_DB = 25;
  public static final double COARSE_STEP_DB = COARSE_STEP_CENTI_DB / 100.0;

  private static final int ENTRIES = LEVELS * TILES;
  private static final int TERMS_BYTES = 4 + 2;
  public static final int BYTES = ENTRIES * (TERMS_BYTES + Digest.BYTES);
  public static final int LEVEL_BYTES = BYTES / LEVELS;

  private static final int TREE_BYTES = HashTree.bytes(TILES);

  /** Of all levels' hash trees, which are nine tenths of a flat index. */
  public static final int TREES_BYTES = LEVELS * TREE_BYTES;

  public static final int FLAT_BYTES =
      ENTRIES * TERMS_BYTES + (LEVELS + 1) * Digest.BYTES + TREES_BYTES;

  private final int[] ends;
  private final char[] psnrsCentiDb;
  private final List<Digest> seals;

  /** Only its absolute methods are used. */
  private final ByteBuffer trees;

  /** The MSE at each PSNR in 0.01 dB. A player never needs it, so it is made at its first use. */
  private static final class Distortions {
    static final float[] MSES = new float[Character.MAX_VALUE + 1];

    static {
      for (int centiDb = 0; centiDb < MSES.length; centiDb++) {
        MSES[centiDb] = (float) Grid.mse(centiDb / 100.0);
      }
    }
  }

  /** One tile at one level. */
  public record Entry(int size, double psnrDb, Digest digest) {}

  /** Takes the entries level by level, and within a level tile by tile. */
  public SegmentIndex(List<Entry> entries) {
    this(encode(entries));
  }

  private SegmentIndex(ByteBuffer in) {
    ends = new int[ENTRIES];
    psnrsCentiDb = new char[ENTRIES];
    byte[] nodes = new byte[TREES_BYTES];
    ByteBuffer terms = ByteBuffer.allocate(ENTRIES * TERMS_BYTES);
    for (int i = 0; i < ENTRIES; i++) {
      int size = in.getInt();
      if (size < 1 || size > MAX_TILE_BYTES) {
        throw new BadInputException("an index names a tile of " + size + " bytes");
      }
      ends[i] = size + (i % TILES == 0 ? 0 : ends[i - 1]);
      psnrsCentiDb[i] = in.getChar();
      terms.putInt(size).putChar(psnrsCentiDb[i]);
      in.get(nodes, i / TILES * TREE_BYTES + i % TILES * Digest.BYTES, Digest.BYTES);
    }
    trees = ByteBuffer.wrap(nodes);
    List<Digest> roots = new ArrayList<>();
    for (int level = 0; level < LEVELS; level++) {
      HashTree.hashRows(nodes, level * TREE_BYTES, TILES);
      roots.add(tree(level).root());
    }
    roots.add(Digest.of(terms.array()));
    seals = List.copyOf(roots);
  }

  private SegmentIndex(int[] ends, char[] psnrsCentiDb, List<Digest> seals, ByteBuffer trees) {
    this.ends = ends;
    this.psnrsCentiDb = psnrsCentiDb;
    this.seals = seals;
    this.trees = trees;
  }

  /** Reads an index. The caller compares {@link #digest()} with the catalog's. */
  public static SegmentIndex decode(ByteBuffer in) {
    requireLength(in, BYTES);
    return new SegmentIndex(in);
  }

  /** The length of the base layer's pack, from the first {@link #LEVEL_BYTES} of an index. */
  public static long baseBytes(ByteBuffer start) {
    long bytes = 0;
    for (int tile = 0; tile < TILES; tile++) {
      bytes += start.getInt(tile * (TERMS_BYTES + Digest.BYTES));
    }
    return bytes;
  }

  /**
   * Takes what {@link #writeFlat} wrote, and keeps the buffer. Nothing ties the seals to the rest,
   * so the caller must have a checksum of its own over these bytes.
   */
  public static SegmentIndex ofFlat(ByteBuffer flat) {
    requireLength(flat, FLAT_BYTES);
    ByteBuffer in = flat.slice();
    int[] ends = new int[ENTRIES];
    char[] psnrsCentiDb = new char[ENTRIES];
    in.asIntBuffer().get(ends);
    ((Buffer) in).position(ENTRIES * Integer.BYTES); // Android has only Buffer's methods.
    in.asCharBuffer().get(psnrsCentiDb);
    ((Buffer) in).position(ENTRIES * TERMS_BYTES);
    Digest[] seals = new Digest[LEVELS + 1];
    for (int i = 0; i < seals.length; i++) {
      seals[i] = Digest.read(in);
    }
    return new SegmentIndex(ends, psnrsCentiDb, List.of(seals), in.slice());
  }

  /** Puts {@link #FLAT_BYTES}, and returns the buffer. */
  public ByteBuffer writeFlat(ByteBuffer out) {
    for (int end : ends) {
      out.putInt(end);
    }
    for (char psnr : psnrsCentiDb) {
      out.putChar(psnr);
    }
    seals.forEach(seal -> seal.write(out));
    return out.put(trees.duplicate());
  }

  /**
   * The same index, with its hash trees copied to the {@link #TREES_BYTES} that remain in a buffer.
   * If the buffer is later overwritten, its sizes, PSNRs and seals still stay right.
   */
  public SegmentIndex withTreesIn(ByteBuffer place) {
    requireLength(place, TREES_BYTES);
    place.duplicate().put(trees.duplicate());
    return new SegmentIndex(ends, psnrsCentiDb, seals, place.slice());
  }

  /** The same segment with another base layer, given tile by tile. */
  public SegmentIndex withBase(List<Entry> base) {
    ByteBuffer bytes = ByteBuffer.wrap(encode());
    base.forEach(entry -> put(entry, bytes));
    return decode(ByteBuffer.wrap(bytes.array()));
  }

  public byte[] encode() {
    ByteBuffer out = ByteBuffer.allocate(BYTES);
    for (int i = 0; i < ENTRIES; i++) {
      out.putInt(size(i % TILES, i / TILES)).putChar(psnrsCentiDb[i]);
      tileDigest(i % TILES, i / TILES).write(out);
    }
    return out.array();
  }

  private static ByteBuffer encode(List<Entry> entries) {
    if (entries.size() != ENTRIES) {
      throw new BadInputException("an index has " + ENTRIES + " entries, not " + entries.size());
    }
    ByteBuffer out = ByteBuffer.allocate(BYTES);
    for (Entry entry : entries) {
      put(entry, out);
    }
    return ByteBuffer.wrap(out.array());
  }

  private static void put(Entry entry, ByteBuffer out) {
    entry.digest().write(out.putInt(entry.size()).putChar((char) Math.round(entry.psnrDb() * 100)));
  }

  public int size(int tile, int level) {
    return ends[level * TILES + tile] - offset(tile, level);
  }

  /** Where a tile starts in its level's pack. */
  public int offset(int tile, int level) {
    return tile == 0 ? 0 : ends[level * TILES + tile - 1];
  }

  public int packBytes(int level) {
    return ends[level * TILES + TILES - 1];
  }

  /** Each entry's PSNR in steps of {@link #COARSE_STEP_DB}, for players. */
  public byte[] coarsePsnrs() {
    byte[] steps = new byte[ENTRIES];
    for (int i = 0; i < ENTRIES; i++) {
      steps[i] =
          (byte) Math.min((psnrsCentiDb[i] + COARSE_STEP_CENTI_DB / 2) / COARSE_STEP_CENTI_DB, 255);
    }
    return steps;
  }

  public float mse(int tile, int level) {
    return Distortions.MSES[psnrsCentiDb[level * TILES + tile]];
  }

  public Digest tileDigest(int tile, int level) {
    return tree(level).leaves().get(tile);
  }

  /** Ties a tile's digest to its level's seal. */
  public List<Digest> proof(int tile, int level) {
    return tree(level).proof(tile);
  }

  /** Each level's hash-tree root, then the SHA-256 of all sizes and PSNRs. */
  public List<Digest> seals() {
    return seals;
  }

  /** What the catalog holds for this segment: the SHA-256 of its seals. */
  public Digest digest() {
    return Digest.of(seals);
  }

  private HashTree tree(int level) {
    return new HashTree(trees, level * TREE_BYTES, TILES);
  }

  private static void requireLength(ByteBuffer buffer, int bytes) {
    if (buffer.remaining() != bytes) {
      throw new BadInputException("an index takes " + bytes + " bytes, not " + buffer.remaining());
    }
  }
}
